# A machine's name, given to another box, made two voters

**Found by** a review of the manual's caveats. It had been left, since it could not be told from renumbering a machine.

**Cause.** A peer took the new address from its own file and welcomed the empty replica, while another peer still accepted the old box.

**Fix.** The two can be told apart: a renumbered machine has its directory, and the other box has a new one. A new directory starts a replica only if no peer has another address for it.
A silent peer is the hard case, since `recover` needs a wiped machine to start beside a dead one. So each machine keeps in `host.json` which of its peers have changed address, until it has
seen that all the others know. A silent peer is passed over only if another peer's machine answers, and none lists the replica. `apply` finishes such a change.

**Test.** `TestANameGivenToAnotherBoxWaitsForEveryPeer`.

**Cost.** If a peer dies before the command that moved a replica has ended, and the moved replica's machine then loses its disk, that replica waits for the peer or its replacement.

**Dropped on paper.** Always needing every peer: one dead machine would block every rebuild. Needing a majority: that is not safe for five, as [the first design](changing-a-running-cluster.md) shows.

**Still possible.** A clone of a machine's whole directory at a new address looks exactly like renumbering. If the original runs on too, while a peer has the old file, there are two selves.
