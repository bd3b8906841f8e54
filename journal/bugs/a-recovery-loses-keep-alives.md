# A recovery lost keep-alives, and their leases ended early

**Found by** reading, after [the same bug in ordering groups](directive-numbers-are-given-out-twice.md) had been fixed.

**How it showed.** With real processes, a replica was killed when a lease was 6 s old. A keep-alive was confirmed, and the shard was then recovered from that replica. The lease had less time left than the keep-alive had promised.
Its holder is not told, so a lock could get a second one.

**Cause.** Deadlines are in the state, and the survivor's were those from before the keep-alives that it had missed. Only ordering groups renewed their leases.

**Fix.** The entry that begins a recovery's epoch has one more byte, and starts every lease's TTL anew. Entries without it replay as they ran.
A restore begins an epoch too, and its leases still resume with the time that they had left, as the manual says. The leader tells the two apart by its term, which only a recovery raises by 2^20.

**Cost.** After a recovery a lease may end up to one TTL late, so events stay for up to twice their time. Leases with one TTL that nobody renews fall due together, and end at the usual pace.

**[What stays](recover-runs-a-deposed-leaders-expiry.md).** Every entry of the chosen log runs first. A lease that expires in a deposed leader's last, uncommitted entries is therefore gone, even if the next leader renewed it.

**Tests.** `TestKeepAlivesThatARecoveryLosesEndNoLeaseEarly`, with real processes, and `TestOnlyARecoverysEpochRenewsLeases`.

**Two bugs in this fix** were found by an independent test of recoveries, with real processes. The ordering groups' renewal had the same code.

| How it showed | Cause | Fix |
|---|---|---|
| A lease of 10 s had 69 s left after an import, and 9 s after a recovery | The renewal set the deadline even if that was sooner | It keeps the later one |
| A lease of 10 s had 50 s left after an export, a recovery 40 s later, and `reopen` | The TTL counted from the recovery, and the thaw then added the whole freeze | In a freeze it counts from the freeze's start, also for a lease that only the stripes remembered |

A stripe's claim has one more byte that asks for these rules, so that those in 1b3e25a's logs replay as they ran.
The tests are `TestARecoveryShortensNoLease` and `TestARecoveryAddsNoFreezeToLeases`.
