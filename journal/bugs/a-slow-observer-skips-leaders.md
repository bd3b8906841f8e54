# An Observe that was read late skipped leaders

**Found by** an independent test of the rewritten Election service. clientv3's recipe has the same fault, and we had written into the manual that ours does not.

**How it showed.** Of four leaders in turn, a slow observer heard of the first and the last, with no error.

**Cause.** After a leader's key was deleted, the call looked for the next at the latest revision.

**Fix.** It looks at the revision of that deletion.

**Cost.** An observer that is behind a compaction there ends with that error.

**Test.** `TestAnObserverThatReadsLateSkipsNoLeader`.
