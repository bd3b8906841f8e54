# Bounding a flood's replay

**Problem.** A bulk shard saved a snapshot only to free disk, or [when asked](a-snapshot-just-in-time.md). After a power cut it replayed a whole flood.
The aim was a replay of at most 5 s beyond loading the snapshot, at no cost to leases.
**That holds while a Raft group saves its state in about 3 s, which is a few million Events. Beyond that the replay takes about as long as a save.** [The last section](#the-second-try) has the rule that is in the product.
[A later entry](a-floods-history-stays-in-memory.md) made these snapshots fewer and smaller. The sections before the last describe a first try with 30 s, which was taken out again since its cost to the lease gate had not been measured.

## What each step costs

One run, with 4.6 million new Events of 750 bytes written in 60 s. Three replicas shared four cores of a busy machine, and their files were in memory.

| | In all | For one Event | At a full budget of 10 GiB, or 31 million, by arithmetic |
|---|--:|--:|--:|
| Replay | 12.5 s | 2.7 µs | 83 s |
| Load a snapshot | 4.8 s | 1.05 µs | 32 s |
| Save one | 4.2 s | 0.9 µs | 28 s |
| Log | 1,064 MB | 231 B | 7.1 GB |
| Snapshot | 604 MB | 131 B | 4.0 GB |

From snapshots that were saved after the last write, the shard was back in 6.8 s, against 12.9 s. So no rule for saving brings it back in 5 s in all on those cores.

## Options

The flood above writes 18 MB of log a second, and adds 0.21 s of replay. The rest is arithmetic, for one replica at a full budget. Twice the flood doubles the middle columns.

| Save when a replay would take | Every | Snapshots write | Share of the time spent saving | Longest return |
|---|--:|--:|--:|--:|
| 5 s | 24 s | 170 MB/s | Over 100%, so it cannot be done | |
| 15 s | 72 s | 56 MB/s | 39% | 53 s |
| **30 s, or as long as the last save took** | 145 s | 28 MB/s | 19% | 68 s |
| As before, only to free disk, with no history | 200 s | 20 MB/s | 14% | 80 s |
| As before, with 2 GB of history | 250 s | 20 MB/s | 14% | 100 s |

A return is the load, the replay, and what was written during an unfinished save. Loading is a third of a whole replay, so each further gain is small and its price steep.
While the budget first fills, the old rule saved nothing and the return reached 83 s. The new one makes that about 58 s. All this leaves out the stagger below.

A build with 4 s was run once, beside other clusters on the same cores, so its times say nothing. It wrote 388 MB of snapshots for the first 1.9 million Events, whose log is 440 MB.
We kept 30 s. A flood of under a minute or so is then unchanged, and a longer one gets snapshots of the kind that a full budget always brought. **The lease p99 was not measured with it.**

Each replica's limit is up to three eighths higher, by its ID, so that they do not save at once. The leader saves too. Were it left out, it could be elected again after a power cut, with the longest replay of all.
The limit rises to the last save's duration, so that a paced disk or a huge state is not saved without a pause. A disk that is short of room is left to its own rules.

## What would reach 5 s

Not built: snapshots that hold only the keys changed since the last. They would cost about 131 B for each write at any size, but still load at 1.05 µs a key, and need a new format and merging.
Stripes already divide both the load and the replay.

## The second try

**A quicker replay?** We profiled the restart of one replica with 2.4 million Events, which took 7.9 s on four cores of a busy machine. Its applier ran for 6.1 s, and decoding is on other threads already.

| Part of the applier | Share |
|---|--:|
| Finding each key in the index, with its misses overlapped | 33% |
| Inserting it | 15% |
| Copying the version, and its checksums | 11% |
| Tenants and the digest | 11% |
| Compares, sessions and the rest | 30% |

To move all that could go to other threads would gain under a half. Several times needs the keys divided among several stores, which is what stripes do.

**Snapshots of only the changes?** We designed them as a cache beside the log, to be merged at a restart, so that no format or transfer need change. But opening the log reads and checks all of it,
and a full budget's 7 GB take 28 s from a disk of 250 MB/s. So they would have to replace the log, and be sent to peers, verified and backed up. They must also hold history back, to see the deletions. Not built.

**The rule.** A bulk replica saves a whole snapshot once its applier has run for 3 s since the last, or for as long as that save took. So saving at most doubles the applier's CPU.
A snapshot without history that has been written already still waits for its compaction, and the replay grows meanwhile.
It does not while its disk is short of room, or at its limit: on a disk of 40 MB/s, snapshots [take the lease p99 to 58 ms](tests-that-fail-now-and-then.md#the-lease-promise-on-a-disk-that-is-short-of-room).

One replica, killed after 3.4 million Events, served again in 3.9 s, of which 1.3 loaded a snapshot of 2.7 million. That is one run on those cores, with files in memory. Its four saves took 2.4, 2.4, 3.8 and 6.3 s.
Compression was half of their CPU, and the walk over the keys two fifths.

**Test.** `TestABulkReplicaShortensALongReplayUnasked` stops all replicas under load, and was a known bug's. It adds to the applier's clock, since a real flood takes 10 s and a gigabyte.

### Beside the lease gate

The whole rollout on a quiet machine of 32 cores, with 20 s of flood and seed 1. The builds differ only in this rule, and took turns. No answer was wrong, and every run held the gate.

| | Without | With |
|---|---|---|
| Lease p99, ms | 18.8, 13.5, 14.3 | 10.8, 14.5, 11.6 |
| Thousands of Events stored and delivered a second | 117, 142, 141 | 139, 127, 143 |
| µs of CPU for an Event | 77, 67, 66 | 70, 74, 70 |
| An Event's median and p99, ms | 169 / 522, 134 / 385, 115 / 420 | 157 / 367, 171 / 365, 161 / 371 |
| Snapshots, and the longest save in s | None | 8, 4.6; 7, 6.6; 8, 4.6 |
| Cores withheld | 0.7, 0.7, 0.4 | 0.3, 1.2, 0 |

So leases pay nothing that these runs can show. An Event costs about 4 µs more, and its median is probably some 30 ms longer. **A save took over 3 s within 20 s of this flood,** so an unstriped shard at the full rate soon passes the 5 s.
[Restarts were timed later](the-outages-checked.md#the-replay), with up to 10 million keys.
