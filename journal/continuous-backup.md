# A restore to any moment

## The problem

A backup was one copy, so a wrong `kubectl delete` cost everything since the last. Those who come from etcd may save its changes by one watch of all keys, which we refuse, since it spans shards.

## What to follow

| Option | For | Against |
|---|---|---|
| The Raft log | It is exact, leases and all, and costs a replica only a read of its files | A log is kept for about 10 s past a snapshot, so a restart of the backup would need a full copy. A backup's dictionaries are trimmed, so no logged entry may run on it. Every old rule of replay would have to stay for as long as any archive. A stripe's log lacks its last directives. Node Leases cannot be left out of a shard that has other keys |
| Watches, through a router | No new code in the store | Values come unpacked. Restored like that, pods would take about three times their budget. A watch tells nothing of TTL leases |
| **Each key's changes as replicas hold them, and the table of leases** | History lasts for minutes. Values stay packed. Ranges can be left out. The format does not depend on how writes run | A second way to build a state: 170 lines. The whole table of leases crosses the network each second |

Only the last was built. It goes over the admin port, so an administrator's certificate is enough, as for any backup.

The first sketch sent only the leases that a second's puts named. That brings a revoked lease back without its keys, and a lock's holder would then renew it. So the replica sends all, and the follower stores the difference.
For a revision inside a second, the leases are those of its end, and any earlier one that still has keys.

## What a time means

A shard's clock leaves outages out, so it cannot date a revision. Stamping entries with the wall clock would change the log, and trust each leader's clock.
So the follower stamps a moment *after* the replica has answered. A restore to a time then never has a later write, which is what matters after a mistake. It may lack the second before.
Moments are taken on the second, so shards are a few milliseconds apart: 2 to 14 in the runs that were looked at.

## The chain

| Option | Why not, or why |
|---|---|
| An index file | It is rewritten each second, and is one more thing that can disagree with the files |
| Numbered files | Two followers on one bucket would write different files under one number. A lock in a bucket needs timeouts, and delays a restart |
| **Each name holds its time, its revision and the time before** | A listing is the index. A missing file is named by its successor. Two followers make two sound chains |

Full copies are taken beside the segments, which do not wait for them. A replay also checks that each change follows its key's last version.

## Extract, then restore

`--restore ARCHIVE --time T` on each machine would be one step fewer. But replicas agree on a restore by a checksum of their founding state, and "the latest" differs from one machine's start to the next. Each would also replay the same changes.
`extract` does it once, shows the operator what each shard got before anything is stopped, and leaves the restore's code as it was.

## Object storage

gocloud.dev would serve directories and buckets alike, but brings all of AWS's SDK into every replica's program, and a directory needs our paced and synced writes. minio-go added 4.0 MB to a program of 38.5. It is tested against SeaweedFS.
Credentials from an instance's metadata service are left out, since there was nothing to test them against.

## What it costs

These are three pairs of `scripts/time-archive.sh cost` at b22370c6, with the store on 12 cores.

| Events/s with no backup | With one | Lease p99 |
|--:|--:|---|
| 8,061 | 30,388 | 122 and 25 ms. The host withheld about six cores, so this pair says nothing |
| 85,251 | 85,361 | 11.2 and 12.7 ms |
| 122,295 | 118,200 | 11.1 and 10.8 ms |

The pairs differ from each other far more than their halves do, so a cost under 5% is likely but not shown. No run met the gate of 10 ms.

A million objects, on two busy cores, took 0.5 s to read, 1.0 s to extract, and 5.9 s more until three restored replicas were healthy. That misses twice the reading by far.
Three runs with ten million were stopped at 110 s, before their first figure. I do not know whether they were still storing the objects.

## Wrong guesses

- Any moment within 10 s before the wanted one was at first accepted. With one file missing, `extract` then gave an earlier state and exited 0. The test of damage found that. Now a later segment that cannot be reached is an error.
- The event shard was followed in spite of being left out, because a prefix also owns the key without its slash. Every test passed, since the keys were dropped at the end. A look at the archive showed it.
- An empty prefix listed nothing: etcd's convention reads an empty end as one key.
- A request named its replica, but not its cluster. Left running across `up --restore`, the backup saved the new cluster's changes under the old one's settings. It now exits.
