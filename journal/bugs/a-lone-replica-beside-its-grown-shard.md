# After a growth from one replica, the first machine served a shard of its own

**Found by** an independent test of changes, in two ways: `--init` again on a lost disk, and a copy of the directory from before the growth, put back across a reboot.
The machine's router lacked all 200 acknowledged writes, and acknowledged 50 that nobody else saw.

**Cause.** `--init` asked only the machines with replicas in its own file, which was itself. The copy's file named no other machine at all.

**Fix.** `--init` asks other machines too, and is refused if one runs a later generation. Machines with replicas offer their file to any of their number that runs an older one,
and after a reboot a lone replica sits out three rounds of that. If its peers in the later file hold data, its directory must be an old copy, and is set aside.
Restarting it in place was dropped on paper: if it had served alone, its log would have forked under the same history.

That fix was incomplete, as a second independent test showed with the others in reach. The first machine served alone for all 25 s watched if its replica had since moved away, or if it was founded again with one peer down,
and for 2 to 3 s if it was founded again with all peers up. So the file is offered to machines without replicas too, a founding sits out as well,
and a replica whose later peers hold data is stopped even if too few machines answer for their file to be taken.

Four more cases were closed after that:

| Case | Fix |
|---|---|
| The first machine has left `machines` | The `apply` that grows a shard notes that machine's address, which goes with the file in `host.json`. Machines with replicas ask it every round, and only ever tell it |
| Among many machines, its turn for an offer came late | The same |
| An earlier release founded the directory, so it might have been a restored one | It takes an offer if its log has the history of the offered file's replicas |
| `--init` with a file whose other machines are all out of reach | The lone replica waits until one answers, through restarts too |

Then two more:

| Case | Fix |
|---|---|
| The other machines' supervisors are dead or hung, and their replicas run | Each replica asks its own supervisor every 2 s. While that is silent, the replica offers the machine's file in its place. The first machine treats that as any offer |
| An earlier release grew the shard, and this one takes the first machine out | At its first start in such a directory, a machine notes up to 32 others of its file, those with replicas first, as possible first machines. Not if the file was never changed |

Having the copy listen for its peers' Raft connections was dropped on paper. It needs a second way of sitting out, and nobody dials a first machine whose replica has moved.

A last reading found that the writes which such a replica had confirmed were then destroyed. Its files were set aside with those of replicas that had moved, and the next change deleted them.
They now go to `data/ID.*.old/`, which nothing deletes. The row `copy cut off` writes to the lone replica, lets it be set aside, runs `apply`, and reads the key back from those files.
Merging the writes into the shard was dropped on paper: both sides have issued the same revisions, and may each have granted one lock.

**Tests.** `TestALoneReplicaDoesNotServeBesideItsGrownShard`, `TestAFirstMachineThatKnowsNoOtherDoesNotServeAlone`, `TestALoneReplicaIsFoundedOnlyOnceAnotherMachineAnswers`.

**Cost.** A shard of one replica serves 6 s later after a reboot or `--init`. `keyspace up` does not wait. The first machine's address is asked every 2 s for ever, and so are those noted at an upgrade. Each replica makes one small request to its supervisor every 2 s.

**What no fix can do.** If no other machine is heard, the copy's disk, memory and network are exactly those of the cluster before its growth, after a power cut that the other machines have not come back from.
That cluster has all its replicas and must serve, and a program cannot act in two ways on one input. Likewise `--init` with a file of one machine sees just what it saw at the first founding.
Such a replica serves alone until a supervisor or replica of the grown shard reaches it, and the row `copy cut off` shows that as a known bug.
If an earlier release grew the shard and also took the first machine out, the copy's file names no other machine, and no file of the others names it. Neither can send the other anything, so this is the same case.
A mark on the machine's disk, outside the directory, would catch a copy of the directory alone. It was not built, since a snapshot of the whole disk takes the mark back with it, and a container loses it.

## How it ended

The argument above assumed that a cluster must come back from a power cut unattended. For a shard of one replica we gave that up, because the harm was worse than we had thought.
The copy elects itself in the same lineage and term as the grown shard. If it then heard the other supervisors before their replicas, it took silence for "no data there", and joined
with its forked log. Raft cannot see such a fork, since the terms match. `status` said healthy, and with one peer paused clients read old values and lost acknowledged writes.

| Option | Verdict |
|---|---|
| Refuse to grow a shard of one replica | Dropped: a lone replica could then never leave its machine |
| Draw a new lineage ID at each unproven start of a lone replica | Dropped on paper. It makes the fork visible, but the copy still serves old values first |
| **Keep the replica down until it is proven or vouched for** | Chosen. A command reserves its generation on machines with most replicas, so others with half of them can prove that the file is current. A cluster of one machine has only `vouch` |
| **Count a silent peer as one that may hold data** | Chosen too, for the operator who vouches wrongly. The copy stops until its peers answer, and is then set aside |

The rows `copy cut off` and `copy vouched for` test the two, and `TestOtherMachinesProveARebootedLoneReplica` the proof. A second `--init` by a file of one machine remains the operator's error.
