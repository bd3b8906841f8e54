# Coming back from a power cut

**Problem.** After all machines lost power, leases took 2.8 to 4.0 s and a million or two events 5.8 s, against targets of 1 s and 5 s. Full size had never been run.

**Where the time went.** One machine's share of a full cluster (1.2 million pods, 1.8 million events, 2.7 million other objects, and all three lease replicas) was started on 8 cores, with its files dropped from the cache and its witnesses removed.

| Step | Leases | Pods |
|---|---|---|
| Supervisor and process start | 0.1 s | 0.1 s |
| Reading and checking the log | 0.8 s | 2.5 s |
| Proving and electing, beside the replay | 0.2 to 0.7 s | 0.2 s |
| Replay | 0.8 s | 6 to 7 s |
| Routers' redial | Not visible | Not visible |

No shard had ever saved a snapshot, since one was due only when it would free disk, or after 2 GiB of log. We had expected the timers to matter. Two elections in a row are usual, because the last replica to join takes a term above the first
leader's, but the replay hides them, and the cure would touch the safety argument. They are unchanged.

| Change | Leases | Events | Pods |
|---|---|---|---|
| None, from the log alone (four runs) | 2.1 to 2.6 s | 7.6 to 9.1 s | 8.7 to 10.0 s |
| Read the replay's next 16 MiB beside the applier. **Removed** | 2.4 | 9.0 | 9.2 |
| From snapshots | 1.7 | 5.6 | 8.8 |
| Check a snapshot while loading it, not before | 1.1 | 4.8 | 8.6 |
| Give its pages of the cache back, with a quicker restore (three runs, busy cores) | 0.7 to 1.3 | 3.5 to 3.9 | 6.1 to 6.4 |
| The restore quicker again (two runs; a third took 1.5, 4.1 and 6.7, and we do not know why) | 0.8 to 0.9 | 2.1 to 2.5 | 3.6 to 3.9 |
| Read its next 4 MiB on another goroutine (two runs, in turn with the last row) | 0.7 to 0.9 | 2.3 to 2.4 | 3.0 to 3.3 |

Rows are single runs unless marked. The replay's read-ahead was also tried on pods alone: 2.9 to 3.6 s with it, 3.0 to 4.2 s without, which is noise.

**The surprise** was that dropping a whole pass over the pods' 1.9 GB gained nothing. A cold read of that file took 3.3 and 6.5 s, nearly all of it CPU, and 1.1 and 1.3 s when the pages behind it were given back. The disk was never the limit:
a page that is new to a virtual machine is. The log's pages are kept, since the replay reads them again and a real disk may be slow.

**Is it safe to vote with an unchecked snapshot?** A vote rests on the log. Damage that the load finds a moment later is handled as damage that happens a moment later: the log fails, is opened again with the full check, and is set aside as lost.

## When to save a snapshot

| Option | Verdict |
|---|---|
| After a fixed number of writes | A flood would rewrite its growing state every few seconds |
| Up to a fixed number of bytes a second | A shard of 2 GB that takes 1 MB/s would write sixteen times its log |
| **When the log is over a quarter of the last snapshot, and only while it grows by under 4 MiB/s** | Chosen. Replay and load then take about as long, and the extra writing is about 16 MiB/s at most |

A first version took a capped disk for calm, since its log grew slowly, and began a snapshot on the one replica that could least afford it. A saturated disk now counts as a flood.

**Leases needed less history.** The drill is short, but in service ten minutes of renewals are 3.6 million versions, about 950 MB, to load before one more is taken. A critical shard's default is now one minute. The price is that a watcher of
Leases which is away for longer must list them again. Serving before the history is loaded would avoid that, and needs a state that grows backwards; it was not built.

## On separate machines

Three 8-core stores held 1.2 million pods, 2.1 million events, 2.7 million other objects and 60,000 nodes, under 6,000 renewals and 1,000 pod writes a second. Power was cut three times, 55 s apart. Times run from the last
supervisor's start until a router on another machine reported the shard healthy.

| Cut | Leases | Events | Pods | The pods' files, less their snapshot of 1,745 MiB |
|---|---|---|---|---|
| 1 | 0.75 s | 2.1 s | 3.2 s | 268 MiB |
| 2 | 0.94 s | 2.7 s | 4.9 s | 361 MiB |
| 3 | 0.80 s | 2.7 s | **5.6 s** | 451 MiB |

The drill found no wrong answer, lost pod or dead node. The third is near the most log that the rule allows: 1.1 s to check it, 2.8 s for the snapshot and 1.5 s of replay. That build lacked the sixth row above, and we did not cut the power again with it.
The drill also had 5,105 pod writes refused for space. The disks had about 4 GiB free, and busy writers need room for twice the next snapshot.

**Still slow.** A shard in a flood saves no snapshot for a restart's sake, so a cut then replays all its log at about 350,000 events a second. Pods that had been written at that rate for ten minutes would have half as much again to load, as history.
Loading the snapshot while the log is checked would save up to 1 s, and was not built.

## Millions of objects, from a snapshot or a backup

`BenchmarkScale` with 8 million keys of 306 bytes, on four shared cores, found nothing that grows faster than the keys. Each took 402 bytes of memory, and a whole collection 5 ms.
While they were created, the slowest entry took 5 ms to apply and the p99 was 0.5 ms. The snapshot took 4.9 s to write and 2.6 s to load. Of the load, 0.8 s was one thread checking the order of history, which four now share.

A restore was the worst. Of 3.4 s until three replicas of a million objects were healthy, loading took 0.5 s. Copying the backup took 2.6 s: one core read, checked, decompressed, hashed, compressed and wrote it, for one replica after another.
Those steps now overlap, four replicas are founded at once, and the hash that founders compare is xxHash in place of CRC-64. Three runs each, in turn: 3.7, 4.0 and 3.2 s before, and 2.0, 1.6 and 1.8 s after.

Reading the backup once takes 0.4 s, so the aim of twice that is missed. Each replica still writes the state and then loads it, and all three shared four cores and a disk.
A stripe or an old backup is rebuilt in memory, so those still take turns.
