# Sealing every Revoke broke six other things

**Found by** an independent test of [that fix](a-revoke-is-finished-later.md). Five are fixed, and one is the price of a right answer.

## A read's revision did not settle a canceled Revoke

**How it showed.** With no fault: cancel a Revoke, get another pod for a revision, and read the leased pod at it. 72 of 733 were found, and deleted afterwards.

**Cause.** Only a read that covered a sealed key waited, and not if it named a revision.

**Fix.** A replica holds every linearizable read of keys until the copies' seals that it met have gone or are 0.5 s old. A read at a revision waits for its own keys' seals like any other.
The same case then gave 0 wrong of 651. The two reads that settle only their own key do not wait.

| Option | Verdict |
|---|---|
| Make only the second read wait | No use once the lender has committed: the deletion gets a later revision whenever it comes |
| Wait without limit | Right, but one Revoke in doubt would stop all reads of the shard, node leases too, for a whole outage of the default shard. Not built at first |
| Have the router wait | Each read would carry and poll every seal, and a router cannot tell a seal's age. Not built |

That left the wrong answer for a seal that lasts over 0.5 s. [A later fix](a-revision-passes-an-old-seal.md) waits without limit after all.

**Cost.** While such Revokes run, the shard's linearizable reads wait for them: the slowest of those 651 took 82 ms, on a busy machine.

**Test.** `TestTheRevisionOfAnyListSettlesACanceledRevoke`.

## An outage of the default shard stops lists of Events

**How it showed.** The default shard stopped during Revokes, and every linearizable list of Events failed until it was back. It also did so 20 s after a router had been killed in a Revoke.

**Cause.** Only the lender can settle a seal, and only a call that met one asked it.

**Fix, for the dead router.** Between audits the holder's leader lists its seals every 3.5 s, and lifts those that it sees twice, first at the lender. `TestADeadRoutersSealsGoByThemselves`.

**No fix for a Revoke in doubt.** The holder sees the same whether the lender committed or not. If it lists the key, that is wrong in the first case, and if it omits it, in the second.
`TestEventsAreListedThoughTheDefaultShardStopsInARevoke` is marked.

## One dead stripe refused Revokes

**Cause.** An ordering group refused a seal while a stripe was away, which only restricted clients used to meet.

**Fix.** The seal is queued for that stripe, which takes its directives before it answers a linearizable read. A lease that it has not heard of yet is sealed when it is told.
A stripe that is rejoining after a recovery drops its seals, so that still refuses one. `TestADeadStripeStopsNoRevoke` and `TestAStripeThatWasAwayHearsOfSeals`.

## A far client's Revoke outlasted 7 s, and readers starved it

**How it showed.** `too many requests` after 21.7 s, at a ping of 1.2 s.

**Cause.** Each step had 7 s of its own. Six writes each waited for the client, up to two pings among readers, and those lifted the seal after 1 s.

**Fix.** The call has one limit. Only the holders' seals and the revoke wait for the client: no read depends on the other steps. Unless the client is known to be near, a read replaces the first try.
A seal is left alone for 3.5 s. The same case then succeeded in 4.8 s. `TestReadersDoNotStarveAFarClientsRevoke`.

**Cost.** A call that meets a dead router's seal waits up to 3.5 s, not 1 s. Lists waited up to 2.4 s for that far client.

## Under CORRUPT one Revoke stopped the shard's lists

**Cause.** The alarm let the seal pass and refused the end of the copy.

**Fix.** It refuses the seal, so the Revoke is not applied. An alarm that is raised between the two steps still leaves the seal until it is disarmed.
Earlier logs have seals, so an entry says by one more byte that this rule and the stripes' apply. `TestARevokeUnderTheCorruptAlarmIsRefusedAndStopsNoRead`.

**Later.** The seals are gone. [Each shard now times its own part of a lease](../timing-leases-in-parts.md). `TestEventsAreListedThoughTheDefaultShardStopsInARevoke` has lost its marker.
