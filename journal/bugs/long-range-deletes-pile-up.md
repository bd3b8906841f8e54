# Range deletes with long bounds filled every replica's memory

**Found by** independent tests of stripes and of guards.

**How it showed.** 1,000 deletes of nothing, with bounds of 500 KiB, took each replica of an empty striped shard past 1 GiB. None was refused.

**Cause.** The ordering group keeps a directive until the stripe has logged it. An entry carries a page of them, and an idle stripe made four entries a second.

**Fix.** A stripe with a quarter of a page to log proposes at once. The ordering group refuses range deletes, before its log, while it keeps 4 MiB for any stripe.

**Test.** `TestLongRangeDeletesDoNotPileUp` in `internal/replica/state`.

**Cost.** Such deletes can get `too many requests`.
