# After a growth from one replica, the first machine served a shard of its own

**Found by** an independent test of changes, in two ways: `--init` again on a lost disk, and a copy of the directory from before the growth, put back across a reboot.
The machine's router lacked all 200 acknowledged writes, and acknowledged 50 that nobody else saw.

**Cause.** `--init` asked only the machines with replicas in its own file, which was itself. The copy's file named no other machine at all.

**Fix.** `--init` asks other machines too, and is refused if one runs a later generation. Machines with replicas offer their file to any of their number that runs an older one,
and after a reboot a lone replica sits out three rounds of that. If its peers in the later file hold data, its directory must be an old copy, and is set aside.
Restarting it in place was dropped on paper: if it had served alone, its log would have forked under the same history.

**Test.** `TestALoneReplicaDoesNotServeBesideItsGrownShard`.

**Cost.** A shard of one replica is back 6 s later after a reboot. `keyspace up` does not wait.

**What no fix can do.** If every other machine is out of reach, the copy's disk, memory and network are exactly those of a one-machine cluster after a power cut, which must serve.
Likewise `--init` then sees just what it saw at the first founding. Such a replica serves alone until it hears of the others, and the row `copy alone` shows that as a known bug.
