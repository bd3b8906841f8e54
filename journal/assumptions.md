# What we assume of others' code

The method: read the source that we depend on beside the code that depends on it, and list each behaviour that a promise
rests on. Versions: Raft 3.7.0, clientv3 3.7.4, grpc-go 1.85.0, k8s.io/apiserver 0.37.2. It was done by reading, so it shows
agreement and proves nothing; the last column names what would notice a change in a later version.

## Raft

| We assume | In the source | Noticed by |
|---|---|---|
| A node that is never ticked is safe, and refuses votes until it forgets its leader | Its lease lasts while `electionElapsed` is below the timeout, which is always. A transfer's votes pass | Simulation |
| We may feed it its own local messages (beat, check quorum, time out now), and raise its term with a heartbeat reply | `RawNode.Step` takes them from a storage thread's id. This is not a documented use | Simulation: no leader would be elected |
| Each `ReadIndex` gives one answer, in order, and none after a new term | Rounds are counted inside the library, so our empty context is enough | Simulation, with the barrier removed |
| A heartbeat's reply needs no sync, and every vote and append reply waits for one | The latter are attached to the storage message, which we answer in order | Simulation, with a sync removed |
| It never lowers what it thinks a follower holds, within a term | A heartbeat would then commit past a wiped log's end, and panic | The new term before a welcome |
| A membership change that comes too early is blanked, with no error | So `ChangeMembers` is repeated until the members are right | `TestShardGrowsToFiveReplicasAndSurvivesLosingTwo` |

## grpc-go and clientv3

| We assume | In the source | So |
|---|---|---|
| A write is sent again only if we say that it was never read | grpc-go repeats a call after `REFUSED_STREAM`, or above a `GOAWAY`'s id | Both are sent only before a call's headers are admitted |
| clientv3 repeats a write on `Canceled` or `DeadlineExceeded` while its own context lives | Its interceptor does, ahead of its rule for writes. `RST_STREAM(CANCEL)` becomes `Canceled` | No unary call ends with either, or with that reset |
| A watch resumes after the last notice's revision, even backwards | `serveSubstream` | A notice names the watcher's own cursor |
| Nothing comes between a response's fragments | A response for another watch is dropped while one is being joined | One sender for each stream sends all fragments at once |
| Creations are answered in order | The client matches them by position | Requests of a stream are handled one at a time |

One thing that we cannot mend: a clientv3 watch with no start revision that reconnects before its first event resumes at the
revision of its creation, not the next. It can then see the one write that came just before it. It does the same with etcd.

## kube-apiserver

| We assume | In the source |
|---|---|
| `compact_rev_key` never vanishes under a running apiserver | Its compactor indexes the key's value without a check. Each shard keeps its own, and a split leaves it. Only a restore from a backup older than the key removes it, as with etcd |
| A refused grant is as bad as a refused write, and worse | One mutex is held across the grant for all of a resource's writes, so grants keep a share in admission |
| A watch from the revision after a list's needs no notice until the shard moves | The cache is already at the list's revision |
| Progress requests are used if `Status` gives 3.5.13 or later | We give 3.7 |

## The kernel

| We assume | So |
|---|---|
| After a failed `fdatasync` the pages count as clean, and a read still returns them | Opening a log writes its last write again, and syncs |
| A new name, a rename and a removal are durable only after the directory's sync | `publish`, `MakeDir` and `removeUnused` sync it |
| `/dev/shm` may be emptied at any time, as systemd does at a logout | A missing witness counts as a reboot |
| On macOS only `F_FULLFSYNC` reaches the disk | Go's `File.Sync` uses it |

## What the reading found

No mismatch with these libraries. Rereading the manual's caveats beside it found three that were wrong answers with a warning
attached: a restore on one machine and a backup that missed grants ([code-review.md](code-review.md)), and a split that showed a wider
watcher its keys as deleted ([a-new-shard-later.md](a-new-shard-later.md)).
