# A machine with a new disk waits if its file names no living peer

**Open. Found by** an independent test of the operator's tools. Two machines of three were replaced, and the third then lost its disk and started with its first file. It waited until an `apply`, as in the last release. Nothing was lost.

**Cause.** It has nobody to ask, and a new directory takes no offer.

**Not fixed.** Letting it take offers was dropped on paper. With no log and no epoch, it cannot tell its cluster from machines that a restore left behind, which have the same ID and still name it.
If its real peers were down, it would join those, and its router would send clients to the abandoned data. That would trade a wait for wrong answers.

`status` used to advise only `--init` here, and now names `keyspace apply` first.

**Test.** `TestAWipedMachineWhoseFileNamesNoLivingPeer`, marked as a known bug.
