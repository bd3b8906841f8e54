# A Campaign won with the value of one that was given up

**Found by** [a recorder of elections](../a-suspected-wrong-proclaimed-value.md), three times, and at first judged to be allowed.

**Cause.** Calls with one lease share a key. A call that found its key first, and written by another since, wrote it again so that the other could not withdraw it. That write kept the other's value.

**Fix.** It puts the caller's value. That costs no further call. Of two Campaigns that both win on one lease, the later one's value stands.

**A wrong guess.** We listed as a known issue that a Campaign which was given up could still land after its retry had won. It cannot: a retry wins only after a linearizable read of the line, which [settles](../../docs/guarantees.md#how-a-timeout-is-settled) each write of the earlier call.
`TestACampaignThatWasGivenUpReplacesNoWinnersValue` holds back the request, or only its cancel, until the retry has won. It passed with no change.

**Test.** `TestACampaignWinsWithItsOwnValue`, which reads the abandoned value without the fix.
