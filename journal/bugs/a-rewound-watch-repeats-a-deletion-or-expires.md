# A rewound watch repeats a deletion, or expires

**Found by** an independent tester, in [the fix for resumed watches](a-resumed-watch-loses-deletions.md). It was never released.

**How it showed.** A watch of a Table brought one deletion twice after its apiserver was killed. And a node whose last event was a pod's deletion, in a quiet shard, got 410 after a rolling restart.

**Cause.** After a deletion, every watch went on from the version before. A Table has no name, so its events were known by their bytes, which differ in each answer. And an apiserver that began at the deletion does not have the version before.

**Fix** (`watchstream/place.go`). A watch rewinds only if it can: its events have names, and an apiserver has that version. Otherwise a watch of Events gets 410, and any other goes on after the deletion, as its client would. Feeds had the second fault too.

| Option | Verdict |
|---|---|
| Rewind only for Events | Simpler, but every watch that breaks within an operator's range delete would lose the rest again |
| Read the name from a Table's row | A caller may ask for rows with no object |

**Tests.** `TestAWatchThatCannotRewindGoesOnAfterItsDeletionUnlessItIsOfEvents` and `TestAFeedGoesOnAtAPIServersThatBeganAtItsLastDeletion`. Both failed before.

**Cost.** A Table of Events lists again if its apiserver dies just after a deletion.

**Left.** A watch of another resource that breaks within an operator's range delete, and cannot rewind, loses the rest, as it would with no gateway.
