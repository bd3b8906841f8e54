# A machine's name, given to another box, made two voters

**Found by** a review of the manual's caveats. It had been left, since it could not be told from renumbering a machine.

**Cause.** A peer took the new address from its own file and welcomed the empty replica, while another peer still accepted the old box.

**Fix.** The two can be told apart: a renumbered machine has its directory, and the other box has a new one. A new directory starts a replica only if no peer has another address for it.
A silent peer is the hard case, since `recover` needs a wiped machine to start beside a dead one. So each machine keeps in `host.json` which of its peers have changed address, until it has
seen that all the others know. A silent peer is passed over only if another peer's machine answers, and none lists the replica. `apply` finishes such a change.

**Test.** `TestANameGivenToAnotherBoxWaitsForEveryPeer`.

**Cost.** If a peer dies before the command that moved a replica has ended, and the moved replica's machine then loses its disk, that replica waits for the peer or its replacement.

**Dropped on paper.** Always needing every peer: one dead machine would block every rebuild. Needing a majority: that is not safe for five, as [the first design](../changing-a-running-cluster.md) shows.

## With a copy of the directory

A copy on another box does look like renumbering, if the machine has rebooted. So a replica whose address changes without its witness waits until all its peers' machines have that address.
It goes by their files, so a cluster can still be renumbered while it is down. The tests are the row `copy` of the one above, and `TestAClusterIsRenumberedWhileItIsDown`.
The cost is up to 2 s at such a start, and that a dead peer needs an empty stand-in under its name.
