# `recover` passed some doubtful keys off as settled

**Found by** reading, against the promise that a recovery says which keys are in doubt.

**How it showed.** A range delete timed out, a read found its key, and a recovery [ran it](recover-runs-a-settled-write.md). The command said nothing of any doubt. For a stripe it never did.

**Cause.** It told only of the live keys that had got [new revisions](recover-gives-a-revision-two-values.md). A deleted key has none, and a stripe's keys get none, nor do any before `finalize`.

**Fix.** The entry that begins the epoch notes the deletes after the last sure revision, before their history is freed. The command names up to 256 KiB of those keys, and counts the rest.
For a stripe, or if the chosen replica cannot tell, it prints the revision after which all changes are in doubt. That covers [writes that get later revisions](a-recovered-stripe-redates-writes.md).

**Left.** A stripe's deleted keys are not named. Its last entries run only once it has rejoined, among its clients' new writes. A command that was interrupted [printed none of this](an-interrupted-recover-names-no-doubt.md).

**Tests.** `TestARecoveryNamesTheKeysWhoseDeletesItIsUnsureOf`. With real processes, `TestRecoverRunsNoWriteThatAReadHasSettled`, `TestRecoverGivesNoCreateRevisionASecondCreator` and `TestRecoverOfAStripeKeepsTheRevisionOfItsLastWrite` now check the output.

**Cost.** One pass over the unsure history, not timed. The note is kept only in memory, so no format changes.
