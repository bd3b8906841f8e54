# A Campaign won with the value of one that was given up

**Found by** [a recorder of elections](../a-suspected-wrong-proclaimed-value.md), three times, and at first judged to be allowed.

**Cause.** Calls with one lease share a key. A call that found its key first, and written by another since, wrote it again so that the other could not withdraw it. That write kept the other's value.

**Fix.** It puts the caller's value. That costs no further call. Of two Campaigns that both win on one lease, the later one's value stands.

**Limit.** A Campaign that was given up can still land after its retry has won, like any write that [no read has settled](../../docs/guarantees.md#how-a-timeout-is-settled).

**Test.** `TestACampaignWinsWithItsOwnValue`, which reads the abandoned value without the fix.
