# Moving in and out with a short freeze

**Problem.** An operator must be able to swap etcd for Keyspace under a live control plane, and swap back. Resource
versions may not go back, two stores may never both take writes, and nodes are declared dead after 40 s.

| Question | Choice | Rejected |
|---|---|---|
| Source of the copy | etcd's API | Its snapshot file: one request, but it needs etcd's storage code in our program, and a watch to catch up anyway |
| Changes during the copy | One watch of all keys from the start, keeping the latest change of each key in memory | A watch opened afterwards races compaction, and etcd feeds a lagging one in small batches. A watch for each range cannot tell that it has caught up without progress notices, which older etcds get wrong. Over all keys, every revision has an event |
| Resuming | No record of progress: compare both stores, write what differs | A checkpoint. The comparison is needed for verification anyway, and cannot be stale |
| When to verify | Every key before the freeze; counts and the source's revision during it | Every key in the freeze: 7 s for a million small objects, and minutes for 10 GB |
| Fencing etcd | The CORRUPT alarm, under our cluster's ID | NOSPACE lets deletes and expiry through. Stopping etcd needs access to its machines, and the last changes could not be read |
| Loaded revisions | A loaded key is written at a revision of the shard's own, and carries the one that clients see | Writing versions in place with their own revisions: a snapshot taken meanwhile would see later data |
| Revisions on the way back | The target must start a billion ahead, made with etcdutl | Writing etcd's database file puts its restore inside the freeze. Raising the revision by writes takes 18 minutes for each hour of 6,000 writes/s, at etcd's 20,000 a second |

**Result.** A million objects with 32 clients writing: the freeze was 183 ms in and 167 ms out, against an aim of 10 s.
Under real apiservers, their restart is nearly all of the 1.7 s that a node goes without a renewal.

**Faults.** The test sends SIGINT and SIGKILL at rising delays after "Fencing" until a run gets through, about 20 runs
each way, and checks after each that at most one store takes writes. About nine kills each way left both frozen until
the next run. That is the price of never having two, and is why a run begins by lifting a fence that guards nothing.

The test once found an interrupt that left no store in service, with the words "the source is as it was". We read two ways to that in the code, and the
output cannot tell them apart. A kill inside the handover leaves the cluster fenced for good; the next run's interrupt then called off a cutover that had nothing
to go back to. And an export's fence, cut short by the interrupt, could land after the call that lifted it, which only the import guarded against. Now no fence
is cut short, and a run with no way back finishes its freeze.

**Caught on rereading, before any test.**

- Etcds were first told apart by cluster ID. Two with the same peer URLs and token have the same ID, and an override's
  keys would have been skipped without a word.
- A resumed import rewrote only the keys that differed, and so would have missed the leases of the others.
- An import pointed at a cluster in use would have closed its empty shards before it found a full one. All are checked first.
- An export renewed leases every third of their TTL, so one could have ended before the deadline that Keyspace had confirmed.
