# Machines that a restore left behind claimed an empty one, and a write was lost

**Found by** an independent test of the catalog, before its release.

1. A cluster on A, B and C replaces B and C by D and E, which then crash.
2. The operator restores an earlier backup on A, B and C, and on a machine of routers.
3. B and C crash, A loses its disk, and D and E return and claim it.
4. The restored routers restart. They serve the abandoned keys from A, and acknowledge a write that is gone once B and C return.

**Cause.** An empty machine [cannot tell](a-new-disk-knows-no-peer.md) who has the right to claim it. We held back its routers, and wrongly took a replica to be harmless.
But other machines' routers call that replica's address. A test forbade this, and we had weakened it to fit the new design.

**First fix, since replaced.** Such a machine started nothing until one machine with replicas in its own file answered for the same lineage, or an `apply` ran.
Both could be true of the abandoned machines, and no process checked whom it served.

**Fix.** Each connection to a replica, and each call of a controller, names its catalog's lineage. A replica refuses any other, and hangs up when its own changes.
So an empty machine's replicas start at once for whoever claims them. Routers' names no longer carry a lineage.

That leaves the machine's own routers, which clients reach with no lineage at all. A restore needs most of the catalog's founders. The routers therefore start once most founders in the machine's
own file are sure of its lineage, or all are in it. Otherwise they wait for an `apply` whose command has seen this directory, and passes on the random number that it drew.

| Other option | Why not |
|---|---|
| Write the lineage into the operator's file | A restore runs on each machine and writes no such file, so the old one would be used again |
| Accept any `apply` that began after the machine joined | Another machine's `--join` is one too, and an operator's may begin a moment before the claim |
| Trust a peer that has run since the machine fell silent | It may have been cut off from the restore |

**Cost.** Replicas are rebuilt unasked, where they could wait. But routers now wait in more cases: among three machines, if one has been replaced since the emptied machine's file was written.
A machine whose supervisor is dead cannot follow a restore, so its replicas are shut out until that runs.

**Tests.** `TestAWipedMachineDoesNotServeForThoseThatARestoreLeftBehind` has both cases that were left. It no longer forbids the replica to start. It requires that a restored router is refused there, and serves nothing.
`TestOldFilesServeForAWipedMachineAndForARestore` now runs `apply` before its last wait, since its machine sees just what one of those does.

**Limit.** Machines that a restore left behind, and that no restored machine has reached, are a working cluster for any client that is given their own routers' addresses.

**An independent review.** [The proof of that limit](a-trial-restore-took-the-live-routers.md) is sound. Those machines see just what they would after a power cut of the whole cluster, from which they must return with no help.
Only something outside them could tell the two apart, such as a permit that each start must fetch, or a new certificate authority for each restore. The first makes every start depend on it, and the second does not stop a client that was forgotten too.
