# Five minutes of history

**Problem.** Kubernetes' clients count on a paged list's revision lasting five minutes. With 100 renewals and 3,000 event updates a second, a list of Leases was told "compacted" after 60 s, and one of Events after 33 s, with most of both budgets unused.

Leases had [one minute, for a quick restart](coming-back-from-a-power-cut.md). Events took spare memory only for [24 s, so that a flood's snapshots stay lean](bugs/flood-outruns-a-routers-restart.md).

| Option | Verdict |
|---|---|
| Every shard's history takes all its spare budget | A flood would save whole snapshots of many gigabytes |
| Up to a fixed size | Floods of a middle size would lose lean snapshots, and still not have five minutes |
| **Spare budget for five minutes, while a replica replaces under 4 MiB/s** | Kept. That is the rate below which snapshots already count the disk as calm. Floods behave as before |

Both lists then lasted their 100 s, in three runs of three.

**Cost.** A critical shard's default is five minutes, not one. We ran 6,000 renewals a second over 60,000 keys for six minutes, once, with three replicas and the load on three cores of a very busy machine.
A snapshot grew from 16 MB after 40 s to 95 MB, and took 0.9 s to save. Restarting all three replicas then took 2.7 s. No renewal failed. The p99 of each minute was 11, 9, 12, 10, 11 and 20 ms,
and we cannot tell whether the last is the history's doing or the machine's.
