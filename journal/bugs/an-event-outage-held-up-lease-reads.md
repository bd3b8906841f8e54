# An outage of events held up the reads of node leases

**Found by** an independent test of [the wait for young seals](seals-broke-other-things.md), which caused it.

**How it showed.** Leases with a key in the lease shard and one in events were revoked twice a second, in the first 3 s of an outage of events.
At 1,000 gets a second of other keys in the lease shard, the p99 was 1.1 to 1.2 s, and 1.0 to 1.1 s for serializable gets.

**Cause.** The router sealed all holders at once, and the sound one kept its seal while the router waited for the other. Each seal held up reads for 0.5 s.
Those kept their turns in the router, so other gets queued behind them.

**Fix.** The router seals class by class, the most important last, and stops at the first failure. The same case then gave a p99 of 6 ms, and 4 ms for serializable gets.

| Option | Verdict |
|---|---|
| Ask every holder first whether it is up | One that is slow, or stops just afterwards, still holds up the others. Not built |
| Keep the order for far clients too | Each further step can take two pings, and the call has 7 s. So from a ping of 0.5 s, which holds up reads as long as a seal can, all are sealed at once |

**Cost.** Up to two more commits, one after another, for a lease that has been used in shards of several classes.

**What remains.** A seal still holds up its shard's reads while the Revoke waits for the default shard, or for a holder of the same class or a higher one. Those reads keep their turns, but [other kinds have their own](held-gets-take-all-turns.md).

**Test.** `TestARevokeThatWaitsForEventsSealsNoMoreImportantShard`, in `router`, with fake shards and a fixed ping. It first ran on real processes, where a stalled ping can make the client seem far.
That version passed if one of three tries did, and took a shard that did not answer for one with no seal.

## Two more things from the same test

`TestAWriteLiftsTheSealOfARevokeWhoseRouterDied` passed even if no write lifted a seal, since the holder's leader does so too.
Writes must still do it: no leader lifts an owner's seal that has no sealed copy, and a leader may not reach the lender. The test now stops the leader with the fault switch `keep-seals`.

Health checks waited 0.4 s beside the Revokes of a client with a ping of 0.4 s, and the README said that they do not wait. A Revoke can change any key, so they give way once they have kept overtaking it. They are [ordinary reads now](a-health-gets-revision.md).
