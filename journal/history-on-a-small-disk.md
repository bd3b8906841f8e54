# History on a small disk

**Problem.** [At full size](the-largest-cluster.md), the pods' history fell from 7 GiB to about 1 while memory had room, and lists began again 153 times. Nothing said why.

**Cause.** A disk was tight once its spare room was less than all that a snapshot could free, and all history counted as that, twice. The shard then cut a quarter of its history each second, down to 2 s, until a snapshot had been saved.
With files at twice a snapshot's size, that begins on a disk smaller than five times the keys and eight times the history. A stripe had 2.7 GB of keys on 24 GB, which left about a minute of the job, and none where healing had put two stripes on one disk.
We had this by arithmetic, since that run's logs did not say.

| Option | Verdict |
|---|---|
| Snapshots that never have history | A restarted replica would differ from its peers in what it can read. Not built |
| A smaller margin before a disk is tight | Five times the history in place of eight, and still a fall to 2 s. Not built |
| **History that fits in a fifth of the disk, with the keys, is not counted as freeable** | Kept, for normal shards. A tight disk saves a snapshot, and cuts only to that. It cuts further once writers have no room |

By the same arithmetic that stripe now keeps 65 s throughout. A list that takes longer needs a larger disk, or more stripes.
Replicas log a cut once a minute, with what was short, and count it in `history_cuts_total`.
