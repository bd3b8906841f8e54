# A Revoke that timed out stayed partial

**Fixed,** from `finalize` on.

**Found by** the author of the two phases, who listed it as a known issue.

**How it showed.** The home committed a Revoke, and a holder then heard from neither home nor router for about 4 s. It kept the lease's keys, and took puts on it, until the TTL ended.

**Cause.** A holder's intent lapsed by a timer. That guessed that the Revoke had failed.

**Fix.** A holder [keeps its intent](../revoking-in-every-shard.md) until the home has answered. Meanwhile it serves all but the lease and its keys.

**Tests.** `TestARevokeIsWholeThoughItsRouterAndItsHomeStop` found the key by a get, a list and a compare without the fix, and put another on the lease. `TestAHolderNeverGuessesWhatItsHomeHasDecided` replaces two expected failures.

**A failure.** We first told stripes of a doubt by a negative seal. A directive cannot encode that, so the stripes stopped. Only the test with real processes showed it.

**Cost.** The lease's keys, and lists that cover one, are unavailable while the holder is in doubt. Speed was not measured.
