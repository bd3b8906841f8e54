# The first second of a job

**Problem.** The rig's `pod-job` had a pod watch p99 of 30 to 283 ms, where 5fccd61 has 24 to 30. On separate machines, 32 apiservers got only 1,000 to 3,000 of 18,700 changes a second for the job's first five seconds.

**Wrong guesses.** We suspected the feed's held values, and the governor of threads. Printing each second showed that all but the first had a p99 of 20 to 43 ms. We then blamed the learner, whose quick sample holds too few pods of 10 KB.
But a full sample takes only 64 ms to learn from. The drill stores its pods in about a second, so a good part of them precede any dictionary.

**Causes.**

1. Those pods are stored plain, and each comes once as a previous value, of 10 KB. 5fccd61 sent previous values as edits to the new one. [The brief form](values-that-a-router-holds.md) sends them whole unless the router holds them, and that filled the leader's link.
2. On stripes, each read of history began a tail that fetched up to 60 MB ahead. A late feed makes many small reads for its quiet watchers, and most of those tails were thrown away. So lateness filled the links further.
   By the replicas' counters, we estimate that they sent 30 KB for each change that was delivered in those seconds.

**Changes.** A replica packs such a previous value on its way to another machine, and makes edits from it. A tail begins one page ahead, and doubles that with each page that is taken.
Edits in the old direction would have saved a little more, with a second form to decode.

| | Before | After |
|---|---|---|
| `pod-job` with three seeds: pod watch p99, ms | 183, 185, 189 | 26, 37, 27 |
| In its first second | 206, 220, 218 | 33, 82, 44 |
| 18,700 writes a second on three stripes, with four routers and links of 2.5 Gbit/s, in one run of 6 s | 1,761, with 2.6 cores withheld | 561 |

The first two rows are the packing's alone, since that rig has no stripes and too few feeds for edits.

**What is left.** The first write to each pod still takes 3.6 KB for each router, and a later one about 1. A job that begins at its full rate fills the target's links for most of a second.
