# A Revoke that timed out stayed partial

**Fixed,** from `finalize` on.

**Found by** the author of the two phases, who listed it as a known issue.

**How it showed.** The home committed a Revoke, and a holder then heard from neither home nor router for about 4 s. It kept the lease's keys, and took puts on it, until the TTL ended.

**Cause.** A holder's intent lapsed by a timer. That guessed that the Revoke had failed.

**Fix.** A holder [keeps its intent](../revoking-in-every-shard.md) until the home has answered. Meanwhile it serves all but the lease and its keys.

**Tests.** `TestARevokeIsWholeThoughItsRouterAndItsHomeStop` found the key by a get, a list and a compare without the fix, and put another on the lease. `TestAHolderNeverGuessesWhatItsHomeHasDecided` replaces two expected failures.

**A failure.** We first told stripes of a doubt by a negative seal. A directive cannot encode that, so the stripes stopped. Only the test with real processes showed it.

**Two more,** which an independent tester found in the fix within half an hour.

- A striped list chose its revision and only then waited, so it showed keys that the Revoke deleted meanwhile. It now waits first, and so does a list across shards: `TestAListTakesItsRevisionAfterItsKeysAreSettled`.
- Overlapping Revokes starved every range with their keys, with no fault. A range now waits only for the intents that came before it: `TestARangeIsHeldBackOnlyByAnOverdueIntent`. A critical shard with stripes still waits for later ones.

**Cost.** The lease's keys, and lists that cover one, are unavailable while the holder is in doubt. Speed was not measured.
