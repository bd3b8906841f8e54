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

**Tests.** `TestALoneReplicaDoesNotServeBesideItsGrownShard`, `TestAFirstMachineThatKnowsNoOtherDoesNotServeAlone`.

**Cost.** A shard of one replica serves 6 s later after a reboot or `--init`. `keyspace up` does not wait.

**What no fix can do.** If the file names one machine and every other is out of reach, the copy's disk, memory and network are exactly those of a one-machine cluster after a power cut, which must serve.
Likewise `--init` with that file sees just what it saw at the first founding. Such a replica serves alone until a machine of the grown shard reaches it, and the row `copy alone` shows that as a known bug.
A machine that the cluster's file no longer names is never reached. A directory that an earlier release founded takes no offer, since it may be a restored one.

**What is a choice.** This journal once claimed the same of every second founding, wrongly. With a file that names other machines, `--init` could wait until they answer, or ask for a flag.
It does not, so that machines can be founded in any order, and with all of them out of reach it serves alone too. Machines without replicas get their offers in turns, three a round,
so among more than about ten machines a former first machine may serve for some seconds before its turn.
