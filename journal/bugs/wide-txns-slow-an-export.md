# Repeated wide Txns slow an export

**Found by** an independent test of exports.

**How it showed.** 100 Txns of 64 new keys, each made 34 times, took an export 18 to 21 s in three runs on a busy machine. Before version puts shared the ordered turns, it took 6 to 8 s. No order, value or version was wrong.

**Cause.** `asTurns` did not bound a turn's width, so puts that had run side by side became commits in a row.

**Fix** (`export_versions.go`). Version puts become turns only if about two batches of turns hold them: 32 for a Txn of up to 8 keys, and 4 for one of 64. The others run side by side again.
On three cores of a busy machine, that load's export went from 14 and 16 s to 5.2 and 5.3 s, with the same order and versions.

**Rejected.** Undoing `asTurns`: without it, 170 new keys a second that were each put three times had an export refused.

**Test.** `TestWideTxnsThatAreRepeatedShareTheirWaitsForEtcd` counts the waits in a row. Without the fix, ten such Txns take 340, and it allows 30.
