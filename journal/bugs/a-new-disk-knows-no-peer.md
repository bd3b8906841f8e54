# A machine with a new disk waits if its file names no living peer

**Found by** an independent test of the operator's tools. Two machines of three were replaced, and the third then lost its disk and started with its first file. It waited until an `apply`, as in the last release. Nothing was lost.

**Cause.** It has nobody to ask, and a new directory takes no offer.

**Why no fix is possible.** Take two runs. In both, a cluster on A, B and C replaces B and C by D and E. At the end B and C are silent, A starts with its first file and no data, and D and E commit and call it.
In the first run nothing else has happened, and A should join them. In the second, D and E were down for a while, and the operator restored a backup on A, B and C with the first file. That is now the cluster, and D and E hold abandoned data.
They never heard of the restore, and A has lost all record of it, so A has the same file, disk and messages in both runs. If it joins in the first, it joins in the second,
and its router gives the restored cluster's clients old values and takes writes that will be dropped. So it must wait in both, for the operator's word: an `apply`, or the current file.

| Option | Verdict |
|---|---|
| Take an offer whose shards commit, and that most of its machines back | D and E pass in both runs |
| Take one from a cluster that once ran A's own file | The same |
| Have D and E remember that they heard of a later epoch | They were down for all of it |

`status` used to advise only `--init` here, and now names `keyspace apply` first.

**Test.** `TestAWipedMachineWhoseFileNamesNoLivingPeer` is the first run. `TestAWipedMachineDoesNotServeForThoseThatARestoreLeftBehind` is the second.

**The wait stays.** [The catalog](../the-catalog.md) first let the machine's replicas start, which [lost a write](an-abandoned-cluster-claims-an-empty-machine.md).
