# A test could end before its feed had fallen behind

**Found by** CI. `TestQuietWatcherOutlastsAFloodedFeed` failed with "the feed never fell behind the history". Its quiet watcher had got every change.

**Cause.** That last check is of the test's own fault, which comes only a few times in its 20 s. In 15 runs each, the flood's watcher was compacted one to three times, both in this build and in 22ef8551. So it can also be none.

**The test** now goes on past its 20 s, for up to a minute, if the fault has not come yet. Its load and assertions are the same, and it still fails if the fault never comes.
