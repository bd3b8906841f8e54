# A flood's log goes past the page cache

**Problem.** A create cost 44 µs of CPU against an aim of 25. This is a profile of the three event replicas, at 70,000 creates a second on four shared cores. They took a little over half of the shard's CPU.

| | Share | |
|---|--:|---|
| Applying | 31% | No function has 2% but the prefetch |
| Fresh memory for the state | 16% | The host of this virtual machine takes free pages back |
| The log | 15% | A third of it was fresh pages for the cache, though the log gives its own back |
| Go's monitor thread | 5 to 7% | See [loose timers](what-a-renewal-costs.md#the-monitor-thread-and-the-time-that-is-spare) |

| Option | Verdict |
|---|---|
| Reuse segments, and write them directly | Recovery would have to tell stale sectors from torn ones. Not built |
| Write every sector directly | It fails on disks whose sectors are 4 KiB. Not built |
| **Pad writes of over 32 KiB to whole pages, and write those directly** | The padding is more of the zeros that already end a write, so the format is the same. Small writes stay in the cache |

The log's share fell from 15% to 8%, in one profile each. That is about 1 µs an event.

Only bulk shards do it. Their logs left the cache after each sync anyway. A replica of pods restarts from a log that is still cached, and on a cloud's disk that saves many seconds.

**What is left** is spread thin. Parsing is 6%, hashing for the comparison of replicas 1 to 3%, and building entries 2%. Halving any of them would save under half a microsecond of the whole.
