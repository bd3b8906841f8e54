# Some refusals had no `retry-after-ms`

**Found by** an independent tester's recorded check: three runs each had one `too many requests` without the trailer, for a Txn with a get near its deadline. The tester could not repeat it.

**Cause,** by reading. A Txn that meets a key of a Revoke in doubt is repeated until its time is short, and then gets the shard's answer. That reads as "too many requests", and has no hint.

**Fix.** The one place that fails an admitted call gives any such refusal the usual hint if it has none. **Test.** `TestARefusalHasAHintThoughItsShardGaveNone`. The tester's runs were not repeated. **Cost.** None.

Streams that are refused still end with no such trailer.
