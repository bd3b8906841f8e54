# Before `finalize`, a lease was renewed across a recovery

**Found by** an independent tester, with the real programs.

**How it showed.** In an upgrade that was not finalized, `recover --shard pods` lost a leased key. After one more put on that lease, its keep-alives succeeded.

**Cause.** The put replaced the lost part, which was the only sign of the loss. A home marks the lease then only from version 11, and `recover` raises only its own shard.

**Fix.** The router has the home mark the lease before it replaces the part, by a step that version 10 obeys. Having `recover` raise every shard would have missed one that is down.

**Test.** `TestAHomeOfVersion10RenewsNoLeaseWhoseLostPartIsReplaced`. **Cost.** One write for each lease with a lost part.
