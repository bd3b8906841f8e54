# A window for a flood

## The problem

On six cores, offered 600,000 events a second, the store kept 38,000 to 47,000, and a quiet tenant's p99 was 154 to 268 ms. We thought that refusals cost too much.
But in a profile on two cores the screen was 4% of all samples, and all reading of clients' sockets another 4%. Idle time was 16%.

Timing each stage showed about 9,000 of the flood's calls in the store. They moved in waves: one poll of a router took 41 to 58 ms at the p99, and a get waited 41 to 53 ms for its round at the median.
Twice, on a disturbed machine, the rate also collapsed to under 10,000 a second. In the run that was traced, pings took 600 ms to pass the full sockets, so only four rounds a second ended.

## The options

The store had two cores of a busy machine, and was offered 200,000 a second. Each row is one run, unless it gives a range.

| | Stored a second | The flood's median, ms | Quiet p99, ms |
|---|---|---|---|
| Before, four runs | 16,000 to 27,000 | 180 to 251 | 204 to 1,933 |
| A router has 250 calls at most, from the first moment | 15,000 | 48 | 82 |
| 500 | 23,000 | 61 | 61 |
| 1,000 | 31,000 | 84 | 87 |

A fixed limit cannot be kept. It would refuse a bulk load of thousands of callers, and throttle a shard with slow disks. So the window:

- holds only greedy flows of an overloaded bulk level, each of which may always have an equal share of it;
- exists only once the router has read something late, and grows while it does not;
- is 512 calls, and what is served in 12 ms or five of the quickest round trips. Two *usual* round trips fed on themselves, since the window makes those longer.

[An earlier try](screening-a-flood.md) limited only the gets' turns, and gained nothing. Our guess is that the flood's creates then filled the cores by themselves.

## On six cores

These are single runs of 6 s in one quiet sitting. That machine stored only 74,000 to 87,000 when offered 100,000. "Later" is the range of each second's 98th percentile after the first.

| A router's window | Stored a second | The flood's median, ms | Quiet median, ms | Quiet, first second | Later |
|---|--:|--:|--:|--:|---|
| About 600 | 40,000 | 55 | 20 | 172 | 38 to 52 |
| 780 | 42,000 | 67 | 27 | 166 | 41 to 67 |
| 2,050 | 48,000 | 139 | 44 | 212 | 76 to 144 |
| 720, without the extra rounds below | 49,000 | 46 | 18 | 125 | 27 to 34 |

Without a window, another machine gave 49,000 and 61,000, with medians of 135 and 153 ms, and 34 and 39 for the quiet tenant.

**A run's p99 is now set by its first second.** Until 16,384 requests wait, a flood cannot be told from a burst that must not be refused. The shard also has no dictionary yet, and touches fresh memory.

## A mistake

The first version held a flood from the moment of overload. On a disturbed rig, the rollout's cold start overloaded one router. Its window of 1,100 then made it refuse most events, which kept the window small, and 74,000 of 150,000 were stored.
Now the window begins a second later. And it is up to 16 times as long unless the cost refused is four times the most that was lately served.

The table above is of the first version. The final one was timed only while the host withheld 1.7 to 4.2 cores, in four runs with various settings. It stored 14,000 to 36,000 of 600,000, and the rate rose during each run but one.

## Not kept

"Begin rounds of reads before a busy router has answered the last" doubled the rounds on two cores, and took a get from 58 to 45 ms there. On six cores it stored 40,000 against 49,000, and on the rig 131,000 (disturbed) against 150,000.
Each round costs a ping on every connection.
