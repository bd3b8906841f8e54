# After a restore, stripes were audited as if they were shards

**Found by** an independent test of [the audits of leases' copies](copies-outlive-a-recovery.md), which had brought it in. No release had it.

**How it showed.** After a plain restore with striped events, and any one Revoke:

- TimeToLive with keys, and a restricted client's Revoke, got FailedPrecondition for restored leases.
- A watch saw 3 to 15 of 100 leases end in several revisions, in 8 of 8 runs.
- One stripe that was down stopped every Revoke.

**Cause.** The router's list of the shards that may hold copies included the stripes. A stripe mirrors its ordering group's copies, so the audit took each for a lost one and recorded it under the stripe's name.
A Revoke then ended it in the stripe itself, outside the order.

**Fix.** The list has only the shards that serve clients.

**Test.** `TestAnAuditTakesNoStripeForAShard`.
