# Checking changes of stripes, the archive and leaps

**Problem.** Nobody but its author had called off a change of stripes, recovered in one, or compared an archive with a record of writes.
The last check's power cuts needed a rig that was not kept, and [one of its records](checking-the-catalog-and-the-floor.md#one-record-that-was-not-clean) was never explained.

## The method

The tests of whole machines now have two more flags. Both are off by default, since the first needs root and the second changes the load of existing tests.

| Flag | What it adds |
|---|---|
| `-real-cuts` | Each machine has an ext4 disk in a file, and a power cut keeps only what has reached that file. The machine returns in a new network namespace, so no connection is closed |
| `-impatient` | A client of each router seeks the deadline that half its puts miss, follows each with a get through any router, and asks for the whole watch's progress |

The checker now holds a write in doubt to every later linearizable read, where it used to look only at reads of that key.
Everything ran with TLS on three crowded cores, so no time here is a benchmark. A build with no syncs failed at its first power cut: its shards stayed down, and advised `recover`.

## The record that was not clean

The fault was the client's. Three idle watches stood through a power cut of all machines, and a key was then written.

| Watcher | It got the write |
|---|---|
| Of Keyspace, with keep-alives every 10 s | After 7 s |
| Of Keyspace, with none | Not in 65 s, and then as soon as its client sent a get |
| Of etcd on the same machine, with none | The same |

Meanwhile `ss` showed both connections as established at the client, with a first probe due in 118 minutes, and neither at the server. The recorder now sends keep-alives, as kube-apiserver does.
