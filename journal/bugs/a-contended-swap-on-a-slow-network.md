# A contended swap can time out on a slow network

**Fixed for a swap that fails. [One that succeeds](#what-is-left) can still come close.** `TestSlowNetworkKeepsItsLeader` failed about one run in thirty. It failed in the whole suite on fc4a5772. The test is unchanged.

**How it shows.** Every message takes 300 to 600 ms. One write in the five seconds that must be free of errors gets `request timed out`, after 7 s. In both logs that we have, it is a swap of a key that several clients fight over.

**It is not new.** Runs side by side, on busy cores:

| Build | Runs | Failed |
|---|--:|---|
| b198b54d | 41 | 1, with `too many requests` |
| 47aa449c | 6 | 0 |
| fc4a5772, with the run in the whole suite | 54 | 2, timed out |

Those counts cannot tell the builds apart, and their slowest puts are spread alike, from 3 to 7 s. Another 36 runs never began, since my script had removed their directories.

**Two wrong guesses.** First the stamps that a machine's routers had just begun to share. Then lists, since a write counts as starving only after ten of those have overtaken it, which is 10 s here.
Eight runs with a write starving after half a second looked little better. A trace of each attempt then showed that no list had overtaken any write.

**Cause, by that trace and the code.** No attempt took over 2.1 s, so the rest of the time is a read's. Such a swap can be overtaken by a get of its key, for 1.1 s. It is sent again and fails its comparison, for 2.1 s.
[A read must then answer it](failed-swap-does-not-settle.md), for 2 s, and that read may first wait up to 2 s for another contender's reservation. The sum is just over the 7 s that a router gives a call. No single failed call was traced from end to end.

## The leader reads again

On a shard without stripes, the leader holds a failed swap's answer back, and makes the read itself: `proposer/failedswaps.go`.

1. Writes get a stamp as they arrive. If a swap then fails, the leader marks its keys with that stamp.
2. It waits until the writes of those keys that it has taken so far have run, and evaluates the Txn again without its success branch.
3. The answer carries the stamp, so the client's next swap has its probe already.

**Why it is safe.** Let W be given up before the swap S began. S began before its stamp was issued, so W cannot carry that stamp, and is turned away after the mark. If W was taken before the mark, the read waits for it.
S's own commit shows that no later leader was elected before S began, so no further round of the followers is needed. Nothing in the log or the state changes.
If the reign ends, the value is over 64 KiB, the key's lease is in doubt or the compares now hold, the router gets the first answer and reads as before.

| Option | Verdict |
|---|---|
| Mark the key of every swap as it arrives | Each renewal would pay, and swaps of one key would overtake each other. Not built |
| Answer at once if no write is behind, and otherwise leave it to the router | It misses the contended case, which is the slow one. Not built |
| Mark with a stamp from the time of the failure | It would overtake the writes that came meanwhile, or wait for their reservations. With the arrival's stamp only older reservations matter |
| Wait for those as a get does, up to 2 s | A held answer keeps its router's credit, so one far client could stall others' writes. It waits twice as long as it has taken, and then leaves it to the router |
| Wait for the writes behind as a get does, which is for the whole queue | Built first |
| **Wait only for the last batch with a write of its keys** | Kept. A bulk shard tracks no keys, and still waits as a get does |
| Stripes too | Their read must also ask the ordering group, so only the router's trip would be saved. Not built |

**The simulation** now swaps. At first it passed with the mark removed, since a swap followed the given-up put on the same connection, and gets had marked all four keys anyway.
Now the put is held up, and another router swaps a key that nobody reads. `sabotage.sh` removes the mark and the wait, which seeds 23 and 670 caught.

## Measured

The unchanged test, with each run's whole cluster on one core, and four runs at a time. Times are in seconds, of the writes in the five seconds that must be free of errors.

| | Runs | Failed | A run's slowest write: median; p90; most | Runs with one over 5 s | Failed swaps: median; p90; most | Puts: median; p90; most |
|---|--:|--:|---|--:|---|---|
| fa530fa4 | 63 | 0 | 4.2; 5.6; 6.7 | 14 | 4.1; 5.3; 6.7 | 1.9; 2.7; 4.7 |
| Waiting for the whole queue | 45 | 0 | 3.3; 4.5; 6.2 | 1 | 2.5; 3.7; 6.2 | 2.1; 3.0; 4.6 |
| **Waiting for its keys** | 79 | 0 | 3.0; 4.4; 6.8 | 5 | 2.0; 3.1; 6.1 | 2.0; 3.0; 4.6 |

The old build did not fail here either, so the counts prove nothing, and the times are the evidence. Puts may be a tenth slower, perhaps since more marks overtake them.
With two runs on each core and compilers beside them, 8 of 42 old runs failed, and 4 of 41 with the first form. With three on a core nearly all failed, in both builds.

On four busy cores with no added delay, three runs of each took turns, the new ones with the first form. These are medians in ms:

| | fa530fa4 | After |
|---|---|---|
| One client: a swap that fails | 23, 26, 23 | 13, 16, 11 |
| Its swaps that succeed | 13, 15, 14 | 13, 16, 10 |
| Eight clients on one key: a swap that fails | 81, 100, 65 | 60, 58, 66 |

At 9ff0908c the unchanged test passed 100 runs of 100, with two cores for each and 14 at a time.

## What is left

In four of those five slowest runs the slow write was a swap that **succeeded,** in 5.3 to 6.8 s. The old build had one of 6.4 s. So the test can still fail, though we expect that to be rarer.
We suppose that it is a create which fails, and whose key is deleted before the read. The router then reads once more, and sends the write again: three trips with a commit or a round each. That was not traced.
The leader could say that it has read and the compares now hold, which would save the middle one. That answer must not look like a success to a caller that does not know of it.
