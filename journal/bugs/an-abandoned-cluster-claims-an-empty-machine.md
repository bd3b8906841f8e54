# Machines that a restore left behind claimed an empty one, and a write was lost

**Found by** an independent test of the catalog, before its release.

1. A cluster on A, B and C replaces B and C by D and E, which then crash.
2. The operator restores an earlier backup on A, B and C, and on a machine of routers.
3. B and C crash, A loses its disk, and D and E return and claim it.
4. The restored routers restart. They serve the abandoned keys from A, and acknowledge a write that is gone once B and C return.

**Cause.** An empty machine [cannot tell](a-new-disk-knows-no-peer.md) who has the right to claim it. We held back its routers, and wrongly took a replica to be harmless.
But other machines' routers call that replica's address. A test forbade this, and we had weakened it to fit the new design.

**Fix.** Such a machine starts nothing until a machine with replicas in its own file answers for the same lineage, or an operator runs `apply`.

**Cost.** A rightly claimed machine whose file names no living peer waits for an `apply` before it is rebuilt, as in the last release.

**Tests.** `TestAWipedMachineDoesNotServeForThoseThatARestoreLeftBehind` watches the replica's address again. `TestAWipedMachineWhoseFileNamesNoLivingPeer` applies before it waits.

**What is left,** by reading and with no test. The wait also ends if the abandoned machines still have an `apply` under way, or if one of them has replicas in the empty machine's file.
To remove the cause, a router would have to refuse any replica whose catalog is of another lineage than its own.
