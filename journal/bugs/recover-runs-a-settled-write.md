# Recovering any shard can run a write that a read had settled

**Found by** an independent recorded check. A limit in the manual, since [its proof holds](../nine-limits-checked.md): `recover` cannot tell. The manual had said this of striped shards only.

**How it shows.** A leader loses its peers, logs a range delete that times out, and dies. The peers serve a list with all 30 keys, and then lose their disks. After `recover --accept-data-loss` from the old leader, no key is left: 3 of 3.

**Cause.** `Force` commits the survivor's whole log, with the end that it does not know to be committed.

**Proof that no rule for `recover` mends it.** Take a leader that syncs entry *e*, and dies a moment later with nothing more on its disk. Its peers' disks are lost later.

1. A peer had synced *e* too, so it was committed, and the leader answered just before it died.
2. No peer got *e*. They elected a leader, and a read settled it.

The one disk that is left has the same bytes in both. Routers store nothing, and may have restarted. To keep *e* runs a settled write in the second history.
To drop it loses, in the first, an acknowledged write that a surviving disk holds, which the manual says that `recover` keeps. The read could not have told the survivor: it must be served while any one replica is down.

A second reader checked this, and mended one step: the leader first died at the instant of its sync, too soon to have answered.

So this is the loss that the operator accepts. The peers' first entry of their term replaced *e*, and only they held it.

**The two histories, played.** `TestAnAcknowledgedWriteAndASettledOneLeaveTheSameDisk` runs both on the product's consensus, log and sessions, in the simulation.
The leader syncs a put and loses power. Its last messages arrive, and the next leader acknowledges the put. Or they are lost, and a read settles it. Every file of the survivor has the same bytes in both.

**Tried, and failed: dropping the end of the log.** A prototype replaced all that follows the commit index on the survivor's disk, before the recovery. It kept the settled put out, and lost the acknowledged one in every seed that had kept it.
Then one client wrote without pause, all three replicas lost power, and the leader's disk alone was left. In 96 of 200 seeds the prototype kept fewer acknowledged writes than `recover` does. So it would trade a rare wrong answer for a common loss.

| Other option, none built | Why not |
|---|---|
| Ask the other replicas that answer | One that holds the next leader's first entry has the more current log, and is chosen already. Any other knows no more than the survivor |
| Drop a write whose caller's deadline has passed | By the time of a recovery every write's has |
| Also sync the commit index on a majority before each answer, and then drop the rest | Two rounds of syncs for every write, renewals too. And the survivor need not be in that majority, so it would still drop acknowledged writes that it holds |
| Let the operator choose | They know no more than the disk does |

**Test.** `TestRecoverRunsNoWriteThatAReadHasSettled`, marked as a known bug. An ordering group's survivor has [the same limit](order-recovery-runs-a-settled-write.md).
