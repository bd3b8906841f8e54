# `recover` gave one revision of a key a second value

**Found by** an independent tester.

**How it showed.** A leader logged a swap that timed out, and died. Its peers gave the same revision to another client's swap, and later lost their disks.
After a recovery from the old leader, the second client's next swap passed, over a value that it had never read.

**Cause.** A recovery runs the survivor's whole log, and only then jumps the revision. The end of that log may never have been committed, and [no rule can tell](recover-runs-a-settled-write.md).

**Fix.** A replica that is forced notes its revision, which covers only what it knows to be committed. The entry that begins the epoch carries that, and every live key written since gets a revision of the new epoch, in the same order.
At first its `create_revision` did too, which [broke locks](recover-gives-a-mutex-two-holders.md). `recover` prints the range, so an operator can list those keys. The rule belongs to cluster version 10.

| Other option | Why not |
|---|---|
| Redate every key | It holds all keys twice for a moment, and fails every client's next swap for no reason. It is still what happens if the forced replica restarts before its epoch begins, since it then cannot be sure of anything |
| Jump the revision before the unsure entries | Their comparisons name the old revisions, so an acknowledged swap could fail |
| Leave `create_revision` | Two clients that each created one key would both pass a lock's comparison. We later chose this after all, as the lesser harm |

`recover` also said nothing of the writes that a survivor holds after a gap, which it drops. It now does.

**Test.** `TestRecoverGivesNoRevisionASecondValue` failed in three runs of three on 22ef8551.

**Cost.** One pass over the keys in a recovery, not timed. A client whose last write was acknowledged just before the loss must read its key again.
