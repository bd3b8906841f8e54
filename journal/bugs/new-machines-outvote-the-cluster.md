# New machines outvoted the cluster, and `apply` stopped every replica

**Found by** an independent test of changes. A cluster's first change moved it to three new machines. The dry run showed no move, and `apply` set all replicas aside at once.

**Cause.** All machines said generation 0, and the commonest file passed for the one that runs.

**Fix.** The file of an [unconfirmed](an-edit-that-was-not-applied.md) machine does not count in the survey. Every change sends such a machine the file, and treats all its replicas as arriving.

**Test.** `TestNewMachinesDoNotOutvoteTheCluster`.
