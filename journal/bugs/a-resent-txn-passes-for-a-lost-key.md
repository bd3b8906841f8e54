# A resent Txn, or wider bounds, passed for a lost key

**Found by** an independent tester, with the real programs, in [the fix for a pair of compares](a-pair-of-compares-passes-for-a-lost-key.md).

**How it showed.** After `recover`, "over r-1 and under r+1" was refused only on a first attempt. Sent as the leader was paused, it deleted another client's key. "Over r-2 and under r+2" passed with no fault.

**Cause.** The leader refuses before the log, and lets every write in doubt through, since only the log knows whether it has run. And the rule looked only at the nearest revision that passes a bound.

**Fix.** The leader logs such an attempt as `Unaffordable`, which the last release also runs as "an earlier attempt's outcome, or nothing". It then answers "compacted" in place of "no space". So no entry runs differently, and no cluster version is needed.
Any bound on a key with an unsure `create_revision` is refused, unless it only asks whether the key exists. No width is safe: its client may know that every other create of that name lies outside it.

A refusal before the log would not do. A leader of the last release may have run the first attempt.

**Cost.** Harmless bounds on such a key, or on a range with one, are refused too until it is deleted. Kubernetes sends none.

**What stays.** A leader of the last release lets all bounds pass.

**Tests.** `TestRecoverGivesNoCreateRevisionASecondCreator` pauses the leader, and `TestABoundAtAnUnsureCreateRevisionIsRefusedWhileItsKeyLives` has the wider bounds. Both failed before.
