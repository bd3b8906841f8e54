# A stripe never ended its exclusion

**Found by** an independent check, after a power cut that followed two compactions, and after five disks had filled.

**How it showed.** Every process was up. Puts to one stripe failed, and so did linearizable gets of all keys, also after a restart.

**Cause.** A circle. The stripe's leader had started from a snapshot without some history, so it was incomplete. Only running entries completes a state.
An excluded stripe runs none until it has settled. And settling went through the readers' door, which turns an incomplete replica away.
A comment had said that a serving leader is always complete.

**Fix.** Settling reads no state, so it asks the proposer directly, and needs only leadership.

| Other option | Why not |
|---|---|
| An incomplete leader hands over | All replicas can be incomplete |
| End a compaction's grace by the replica's own clock | The grace is part of the replicated state |

**Tests.** `TestAStripeEndsItsExclusionThoughItsSnapshotsLackHistory`. The simulation's stripes had reported "settled" without settling, were never asked on a router's behalf,
and never started from the snapshot of a full disk. They now do all three, and half of the runs cut one stripe's power for long enough to exclude it.
In 500 seeds, 386 stripes were excluded, and an incomplete one settled 90 times. With the old condition put into the simulation, 4 of the 50 default seeds hang.

**A wrong alarm on the way.** The simulation first reported lost writes. An incomplete leader acknowledges writes that the history cannot read from it yet.
Those checks now wait until some replica shows that revision, which every run requires before it ends.

The simulation still plays no forced recovery of a striped shard, so most of `rejoin.go` has only its own tests.
