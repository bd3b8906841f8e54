# In a split's cutover, a key was reported deleted and then listed again

**Found by** the recorded test of a split on five machines. It was then documented, and the test stopped recording the keys that move.

**How it showed.** A lease ended behind the fence. A watcher heard the key's deletion from the old shard, got its compaction error, and found the key in its new list for up to 0.5 s.

**Cause.** A lease's end passed the fence, so both shards deleted the key, each in its own time.

**Fix.** A split's fence has a level of its own, `Leaving`, inside which a lease's end deletes nothing. The new shard alone deletes the key. If the fence is lifted or lapses, the old shard does it then.

| Option | |
|---|---|
| Hold back the whole lease's end | Its other keys would outlive it for as long as the fence stands |
| Hide the event from watches | A gap, if the fence is lifted |
| **Spare the fenced keys** | A snapshot may now have keys whose lease is gone, while such a fence stands |

**Tests.** `TestKeysThatAreLeavingOutlastTheirLease`. `TestMachinesAreSplit` records the moving keys again, and so does `TestKeysKeepEveryPromiseWhileASplitMovesThem`, which runs in CI.
Their whole watches take the changes that they missed before the compaction error from the old shard's history, so the checker is unchanged.
