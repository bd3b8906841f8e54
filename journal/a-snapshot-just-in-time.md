# A snapshot just in time

**Problem.** At the full load, [three deaths](healing.md#at-the-full-load) took the lease p99 to 196 ms, the event leader's heal ended only after the flood, and a rolling upgrade had not ended after 190 s.
We merged every process's log with the drill's lines and the machine's idle time. All runs are `scripts/drill-changes.sh --scale 1`, with ten machines and the drill on 32 cores and one disk.

## What the heal and the upgrade waited for

Both waited for a replay. A bulk shard saves a snapshot only when that frees disk, and in 80 s of flood it had saved none. So a new member was sent the snapshot of an empty shard, and then the whole flood.
It ran about 260,000 writes a second while 150,000 more arrived. At that rate, catching up takes 1.4 times as long as the flood has lasted. A restarted replica did the same from its own disk.

| Option | Verdict |
|---|---|
| Save snapshots often enough to bound a replay | Not built. 600 MB took 2.9 s of a core, and every flood would pay that each 20 s for a rare event |
| Save one when told to stop | Not built. The process has 4 s, and serves nobody meanwhile |
| Send the state straight from memory | Not built. It would save the leader's write, but hold its history for as long as the slowest link takes |
| **Save one when a replay is about to be needed** | Kept. A replica does so before it sends its snapshot, and when the controller is about to restart it |

Bytes say little of a replay's cost, since packed Events are small and pods large. So the applier times itself, and a snapshot is saved if the time since the last is over 1 s plus 1 s for each 100 MiB of state.
Nobody waits for it longer than the replay would take. The controller asks in its rounds, so its evidence that the group can spare the replica is as fresh as before.

| | Before | After |
|---|---|---|
| The event leader dies 20 s into the flood: whole, after `heal_after` | 38 and 41 s; 28 s with the data in memory | 24, 25 and 25 s |
| Rebuilding a machine with 1 GB after the flood; healing it | Up to 2.1 times the copy, with less data | 4.8 s; 3.1 s |
| A rolling upgrade, with [its other changes](an-upgrade-in-one-command.md) | Not ended after 125 and 190 s | 50 s, within the flood. Lease p99 24 ms |

**Read the first row with care.** The floods lasted 60 and 50 s before, and 45 s after, and each heal ended after its flood. Saving took 6.3 s, sending 2 and loading 2.7, and the writes of that time took the rest.
One more run, with a flood of 80 s, healed **within the flood, in 43 s**: 14 s for the snapshot, and 28 s to catch up. Its lease p99 was 15 ms. The old build had no such run, so the gain at this size is not measured.
In a flood, healing thus still takes three times the copy. In the second row the heal used the snapshot that the rebuild had saved in 2.3 s, so the fair ratio is 1.2.

On three idle cores and no disk, a replica replays 670,000 writes a second, follows a leader's log at 500,000, and saves 240 MB/s. In the drill both the save and the catching up ran at about 70 MB/s, on a disk that all replicas shared.

## The lease p99

| Build | Data on | The host withheld | Lease p99 |
|---|---|--:|--:|
| Before | The disk | 30 core-seconds | 176 ms |
| Before | Memory | 2 | 8.6 ms |
| After, three seeds | The disk | 170, 88 and 60 | 29, 15 and 15 ms |

Both bad runs had been the first on a fresh virtual machine, so we blamed its host. **That was wrong:** the later runs were disturbed more, the first of them on a fresh machine too, and kept the promise.
The likelier cause was found on separate machines: at each change of the file, every supervisor read all the logs on its disk. That fits the second row. We did not run either fix without the other.

With 15 stores held to one core each, four stripes and 120,000 Events a second, three deaths healed in 1.9, 4.4 and 3.9 s. No sample of the flood fell below 118,000, and the lease p99 was 8.3 ms. That is one run.

## A stripe of pods, on separate machines

In the largest cluster, stripes of Events healed in 20 s and one of pods in 214 s. A zone that was cut off meanwhile took the pods down. Two changes followed from the logs, and **neither has been measured there.**

| Seen | Now |
|---|---|
| Its snapshot of 3.3 GB went at 28 MB/s, on links of 375 that jitter by milliseconds. It gave way at 2 ms of queue, as a list does | The snapshot of any but a bulk shard gives way at 6 ms. In the pacer's model, that takes a full link's queue from 3.2 to 6.8 ms at the p99. It gains 12% on a link that stalls, and the model has no steady jitter |
| The new member saved five snapshots of about 4 GB in 80 s. Log that it had yet to apply made each next one due | A replica puts a snapshot off while over a quarter of its log, and over 64 MiB, is unapplied, if its disk is ample |

## What is left

- A replica that crashes replays its own log. That was later [bounded](bounding-a-floods-replay.md).
- A transfer that breaks, or whose sender loses the lead, begins again. A new leader has another file, so only a broken connection could be resumed. No run here had one.
