# A pair of compares passed for a lost key

**Found by** reading, and then shown with the real programs.

**How it showed.** After `recover`, a compare with [a `create_revision` r that a lost key had too](a-create-that-timed-out-passes-for-a-lost-one.md) is refused. A Txn with "over r-1" and "under r+1" passed, and deleted a key that was not its client's.

**Cause.** The rule looked only at a compare's operand, and neither was in doubt.

**Fix.** A compare by order is judged by the nearest revision that passes it too. Entries must replay as they ran, so the leader refuses such a write before it is logged. That is sound since no write gives a key an unsure `create_revision`.
To refuse every compare on such a key would also refuse "does it exist", which is sure, and with which every mutex begins.

That left [a resent Txn and wider bounds](a-resent-txn-passes-for-a-lost-key.md).

**Cost.** A Txn with such a compare takes the store's lock once more. It is refused even if the compare is in a branch that is not taken. Kubernetes sends none.

**What stays.** A client that reads the key and compares in its own memory sends only a get. The refusal is still "compacted", since clients know no other error for a revision that the store cannot answer for.

**Tests.** `TestRecoverGivesNoCreateRevisionASecondCreator` and `TestABoundAtAnUnsureCreateRevisionIsRefusedWhileItsKeyLives`.
