# Bounding a flood's replay

**Problem.** A bulk shard saved a snapshot only to free disk, or [when asked](a-snapshot-just-in-time.md). After a power cut it replayed a whole flood.
The aim was a replay of at most 5 s beyond loading the snapshot, at no cost to leases. **That aim is missed.** A snapshot is the whole state, so the best trade is a bound of 30 to 45 s.
That was built, and taken out again until its cost to the lease gate has been measured. It is [a patch](trials/snapshot-after-30-s-of-replay.patch), which the rest of this file describes.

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

**Test.** `TestABulkReplicaShortensALongReplayUnasked` was a known bug's. No fault test reaches the limit, since that takes minutes of flood.

## What would reach 5 s

Not built: snapshots that hold only the keys changed since the last. They would cost about 131 B for each write at any size, but still load at 1.05 µs a key, and need a new format and merging.
Stripes already divide both the load and the replay.
