# An edit that was never applied gave a replica two voters

**Found by** an independent test of changes. On a cluster with no change yet, an edit that moved `default-1` reached a new machine and a wiped one before `apply` ran.
Both followed it, which made two majorities. 100 of 210 acknowledged writes were lost.

**Cause.** Generation 0 meant both "founded" and "never told". An empty directory ran its own file, and learnt only a later generation.

**Fix.** A directory that starts empty without `--init` or `--restore` is marked `unconfirmed`. It starts routers but no replica, until it is sent a file or learns one
from a confirmed machine, of any generation. It keeps its own file only if that has every replica where the cluster's does. A file with one machine has nobody to ask, and runs as before.
A used directory no longer takes added replicas from its own file either.

**Test.** `TestANewDirectoryDoesNotFollowAnEditThatWasNotApplied`. `TestAWipedMachineRebuildsWhileAnotherIsDead` guards what must still work.

**Cost.** A wiped machine's replicas wait until a supervisor that has run the cluster answers. Before, the peers' replicas were enough.
A spare directory that an earlier release made has no mark, and counts as confirmed.

**Dropped on paper.** Letting new directories confirm each other: three new machines would then found a layout of their own.
