# Removing partitions

Partitions made one resource into many shards, each with its own revisions, TTL leases and port. One namespace's flood went to one of
them, and Kubernetes could not page or watch them together. [Stripes](stripes.md) do the same job without those limits, so two ways
to spread a shard would only have been two ways to test.

## What went

In 14a6bc3 and f8bff32, the product lost 489 lines of Go and gained 270, in 53 files. Most of the gain is lines that were only rewritten; about 80 are the step below.

| Where | What |
|---|---|
| Cluster file | `partitions`, `partition_by`, the two hashes, a port for each partition, and `Shard.Resource`. A range's piece has one shard, not a list |
| Routers | Interleaving several shards within one piece; refusing kube-apiserver's probe of a revision; connecting to a partition only when asked |
| Import, export | Routes from every holder to every holder, and the copier's filter of each key by its owner |
| `kube-flags`, purge | The exception for Events, and deletes that had to stop at each namespace |
| The drill | `--partition`, `--partitioned`, a watch for each namespace, and names chosen to hash to one partition |

What stayed, since whole shards need it: merged ranges on the unified port, copies of TTL leases, and the shard client that rests
(a shard with no copies keeps no connection to its lenders).

## Why the step is a backup and a restore

| Option | Verdict |
|---|---|
| Keep partitions running until users move | Keeps all the code |
| Turn each partition into a stripe where it lies | By namespace, the keys are in the wrong groups. By key they are right, but each log has revisions of its own, and a stripe's log must replay in the shard's |
| Copy live, from the old cluster to a new one | The two builds speak different protocols, and there is no one revision to follow from |
| Back up with the old build, restore with the new | Chosen. A restore already deals keys to any number of stripes, and makes clients relist. It costs an outage |

A partition's file is a plain state, so the restore treats it as one more part. Four things are special, and the first draft missed the last three:

- The default shard records who has copies of its leases by name. Those names change from `events-p0` to `events`.
- A namespace could be split off one partition. Its shard's `from` names that partition, so the backup fitted no cluster file that this build accepts.
- One ID can be a lease in several partitions: `import` gave an override's lease to each partition that had its keys. The draft kept the last one read,
  so keys with a month left could go in two seconds. They now become one lease with the longest time, since a late end is the lesser harm.
- One ID can be a partition's own lease, and in another a copy of the default shard's. Whichever was kept, the other's keys could go while their lease lived.
  The restore refuses that, and the old cluster is still there to put it right.

The refusal is in the one place that parses a cluster file. So it covers a machine's directory, and `restart --together`, which parses
what each supervisor runs before it takes a lock. `partitions: 1` is accepted: it never divided a shard, and those directories must open as they are.

## The check with the released build

`conformance/operate/partitions_test.go` restores a small backup that 640632b wrote. Beside it, by hand, on one busy machine:

1. 640632b ran events in four partitions of three replicas, under the drill at 10,000 events/s. The new program was put in its place. `restart --together` refused,
   from the directory and from an edited file, and no pid changed.
2. After a backup and a stop, `up` refused the directory, and no file's checksum changed.
3. The backup went into three stripes. All 118,326 keys had the same values, revisions, versions and leases. A replica of events took about 0.6 s to found.
4. The drill ran on it at 5,000 events/s while the leaders of a stripe, the ordering group and the default shard were killed. All 100,000 events
   were stored and delivered, with no wrong answer, and the restored keys were unchanged.

The first drill of the restored cluster reported 104,310 wrong answers. The store was right. The drill's ledger kept a revision in 61 bits, and
a restore takes revisions past 2^60. Nobody had drilled a restored cluster before. The ledger now keeps all 63.
