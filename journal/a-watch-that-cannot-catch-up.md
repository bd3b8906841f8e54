# A watch that cannot catch up

## The problem

With [120,000 nodes](where-the-time-goes.md#120000-nodes-and-32-apiservers), pod watches ran 2 to 365 s late. That entry blames one thread, which "merges a shard's changes at 55 µs each".
**That was wrong.** 55 µs is the whole router's CPU for a change, on a dozen goroutines. Each stripe's connection already unpacks its own pages, with up to three helpers.

These are the profiles of eight routers in a later run at that size, of fa530fa4. The job was 330 MB/s for each, with previous values.

| | Share of the router's 1.2 cores | On one goroutine? |
|---|--:|---|
| The client's connection: the system call 19, the cipher 10, copies 8 | 36% | **Yes** |
| Unpacking, and applying edits | 24% | No |
| The merge, nearly all of it one copy of each event | 6% | Yes |
| The apiserver's own writes and gets, the scheduler, the links | The rest | No |

Their metrics said more. Over 20 s, ten of 32 routers were on the feed throughout. Seventeen were catching up throughout, at 55 to 334 MB/s, which is **no faster than the job.**
A router holds 1.5 s of this job. So one hiccup sent a watcher to catch-up, and it never came back. In a quarter of those routers, at one look, the watcher was waiting for a read.

Catch-up asked each stripe for one page at a time, 32 MB in all, which is 1,600 changes. A get took 50 ms there, and the merge waits for the slowest stripe. So it could not pass about 25,000 a second, with no time left for anything else.

## Options

| For the merge's copy | Verdict |
|---|---|
| Share the copy among cores | The same CPU, and each page waits for the slowest of them, on hosts that withhold cores |
| Merge the changes while they are still brief, and expand them into the merged page | Saves the same copy, and sources would hold ten times the changes. But each page then forks and joins, held values must outlive their slabs, and a failed checksum comes after the merge. Not built |
| **A merged page is a list of pieces of the stripes' pages** | Kept. The ordered step touches no value. History counts each block once, for as long as any of its pages has it, so its bound still is of real memory |

Pages that are asked for are still copied. They are up to ten times as large as pushed ones, and a piece would keep all of one.

| For the round trips | Verdict |
|---|---|
| Ask for more | 128 MB for each catch-up, in buffers of 25 MB, and still bound by round trips |
| Several reads at once, of different revisions | A new field in the request, and edits need their pages in order |
| **Stripes push to a catch-up that stands in for the feed** | Kept. It is the feed's own mechanism. What is on its way waits in the sockets, still brief, at a twentieth of its size. Each such read takes one of four connections to its replica, since a full source holds its connection up |

A catch-up stands in for the feed once the feed has [left its range out](a-watcher-that-begins-behind.md), which takes 1.5 s of this job. One beside a current watcher of the same range still asks.

## What it gains

[The rig](trials/round-trip-rig.patch) has one router catch up on 126,000 changes of five stripes, with previous values, edits and TLS. It has 8 cores of an idle machine, beside one other rig, and checks every value.
Builds ran in turn, three times each, and each run caught up three or four times. The first run of fa530fa4 was stopped at its time limit, with four cores withheld, and left no figures.
The kernel cannot delay packets, so the rig delays each request. That leaves out what a long round trip does to TCP.

| | fa530fa4, two runs | f57efedf, three runs |
|---|---|---|
| **Changes a second, with 40 to 80 ms added to each request** | 21,400 to 23,900 | **38,100 to 47,300** |
| With nothing added | 45,700 to 51,100 | 44,800 to 55,000 |
| The router's CPU for a change then: the median; all | 46 µs; 43 to 50 | 43 µs; 40 to 50 |
| The goroutine that merges, in one profile on busy cores | 26% of the router | Under 7%, or 3 µs |

The first row is the push's gain, and the last two are the pieces'. By the first row, a router that is a minute behind the job needs about 45 s, where it needed four minutes.
**The aim of halving the CPU is missed,** and the pieces' gain in all is within the noise. The client's connection takes about 17 µs a change, so the ordered work in all misses its aim of 8.

### On separate machines

This is one run with 120,000 nodes for each build, on different hosts. The first three rows are of a window before the faults, of 20 s and of 60.

| Of 32 routers | fa530fa4 | 7b1d0380 |
|---|---|---|
| Had nine tenths of the job or more from the feed | 10 | 20 |
| Were catching up throughout | 17 | 6 |
| Had their watcher waiting for a read, at one look | 5 | 0 |
| [A pod watch's p99 in ten minutes with faults](where-the-time-goes.md#120000-nodes-beside-it): the best; half; the last | 1.6; 44; 365 s, on d5cdae5e | **3.6; 17; 133 s** |

**The target of 1 s is missed.** The wait for round trips has gone, and what is left is below. The eight that were slower than the job had lost 0.8 to 4.2 of their 8 cores to their hosts.

## What failed

- **The socket.** A client's socket has BBR, and at most 64 KiB unsent, so we expected its writer to sleep at every write. Reno, 2 MiB unsent, and both made no difference, on four cores, three runs each:
  33,000 to 43,000 changes a second as it is, and 29,000 to 40,000 otherwise. Beside three busy processes it was 21,000 to 25,000, against 19,000 to 25,000.
- **A leaner unpacker** ([the trial](trials/leaner-unpacking.patch)), with fewer instructions for each pair of symbols and no branch in a short varint: 4.90 µs a pod against 4.92, the best of 40 runs each.
  Each lookup waits for the one before, and a stored value has only two streams.
- The first check of the rig failed on a missing revision. Writes that are tried again take one on stripes, and make no event. It now checks each key's chain of revisions instead.

## What stands in the way

**One TLS connection, at both ends.** A watch is one ordered stream. Its writer takes 0.45 cores for this job on those machines, and by the rig the drill's reader takes about as much.
Their threads also wait for cores. We expected catch-up at 1.3 to 1.5 times the job there, but three routers that had lost about one core made only 315 to 320 MB/s, against the job's 330. Encrypting on one goroutine and writing on another would only move the limit to the client, and a real apiserver decodes far more slowly than the drill.
Only fewer bytes help: Kubernetes 1.38 asks for no previous values, which halves them.

**Hosts that withhold a third of their cores or more.** In the first run, the five slowest routers had lost 3 to 5 of 8, and had about one idle. No spreading helps those.

**The first second of a job,** for the aim of 40 ms on one machine. This is `keyspace drill rig --scenario pod-job --pod-rate 6667 --duration 11s --clientv3 --shard pods:stripes=3` on 32 cores, in turn, in ms:

| | p99 to watchers of all | That of the first second | Of a later second, the median of 14 | Cores withheld |
|---|---|---|---|---|
| fa530fa4 | 293; 40; 154 | 346; 99; 233 | 56; 27; 32 | 4.0; 0.2; 1.4 |
| f57efedf | **48; 68; 78** | 75; 86; 138 | 33; 59; 30 | 0.6; 4.7; 0.2 |

**The aim is missed, and the builds cannot be told apart.** In a later second, watchers have a change 5 to 7 ms after its writer has the answer, at the p99. In the first, the writes' own p99 was 54 to 296 ms.
So most of the delay is the write's. We did not take [that second](waiting-only-when-short.md#what-stands-in-the-way) apart.

## Tests

The simulation's routers have their own merge. `internal/router/stripes/model_test.go` stands in for it here: its reader now keeps pages, lets go of them in any order, and checks each again just before, while recycled blocks are overwritten.
The hub's model gets half its replies in pieces.
