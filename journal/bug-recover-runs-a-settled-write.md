# Recovering any shard can run a write that a read had settled

**Found by** an independent recorded check. **Open**: `recover` cannot tell. The manual had said this of striped shards only.

**How it shows.** A leader loses its peers, logs a range delete that times out, and dies. The peers serve a list with all 30 keys, and then lose their disks. After `recover --accept-data-loss` from the old leader, no key is left: 3 of 3.

**Cause.** `Force` commits the survivor's whole log, with the end that it does not know to be committed.

**Proof that no rule for `recover` mends it.** Take a leader that syncs entry *e*, and dies a moment later with nothing more on its disk. Its peers' disks are lost later.

1. A peer had synced *e* too, so it was committed, and the leader answered just before it died.
2. No peer got *e*. They elected a leader, and a read settled it.

The one disk that is left has the same bytes in both. Routers store nothing, and may have restarted. To keep *e* runs a settled write in the second history.
To drop it loses, in the first, an acknowledged write that a surviving disk holds, which the manual says that `recover` keeps. The read could not have told the survivor: it must be served while any one replica is down.

A second reader checked this, and mended one step: the leader first died at the instant of its sync, too soon to have answered.

So this is the loss that the operator accepts. The peers' first entry of their term replaced *e*, and only they held it.

| Option, none built | Why not |
|---|---|
| Drop what the survivor does not know to be committed | Loses acknowledged writes: any that were in flight when it died, and all after the last commit index that reached its disk |
| Also sync the commit index on a majority before each answer, and then drop the rest | Two rounds of syncs for every write, renewals too. And the survivor need not be in that majority, so it would still drop acknowledged writes that it holds |
| Let the operator choose | They know no more than the disk does |

**Test.** `TestRecoverRunsNoWriteThatAReadHasSettled`, marked as a known bug.
