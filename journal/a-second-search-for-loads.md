# A second search for loads that stop renewals

[One account](one-account.md) answered the loads that we knew. This search began from the API instead: each call, in bulk, as a careless client would make it.
Each figure is one run of 3 to 5 s beside 6,000 renewals a second, with the store and the generator on 16 cores and other work on the same disk. Differences under about 15 ms are noise.

## The drill could not see the worst kind

Its node controller watched the nodes' own leases, and every offender wrote just outside that range. kube-apiserver watches all of `/registry/leases/` on one stream, with previous
values. So whatever the shard stores, renewals are delivered behind it. The `costly-` scenarios now watch every Lease. With the narrow watch the packed load below looked harmless.

## What did harm

| Load on the lease shard | Write / delivery p99, ms | Cause | Afterwards |
|---|---|---|---|
| 50 callers `put --ignore-value` on 1.4 MB of repeated text | 12 / **33,000**; 72% never delivered; a router at 1.4 GB | Quoted at its packed size, so 20,000 a second passed, and each was 2.8 MB to the watcher | 7 / 14 |
| 500 callers put 15 KB (60 KB) | 38 / **3,686** (28 / **3,293**); a replica at 1.3 GB | Under the ration, which began at 64 KiB | 8 / 8 for 15 KB, and 7 / 7 over 5,000 namespaces |
| 500 callers send Txns of 30 empty puts | 65 / 67 | Under the 16 KiB from which a write was sent back with a price | 7 / 7 |
| 2,000 callers of Lock on one name | 123 / 121 | Probably each one's Txn, whose sorted range was just under the ration | 16 / 17 |
| 200 callers compare the value of that packed key | 28 / 28 | Unpacking had no price | 5 / 5 |
| 5,000 callers of Status | 116 / 109 | A goroutine and a linearizable read each, outside every bound | 17 / 17 |

The first four are one fault: a ration with a threshold invites a load just under it. The threshold had already been lowered once.

| Option | Verdict |
|---|---|
| Lower it again | A cliff, and a tenant with one 5 KB Lease would wait seconds behind a flood |
| Ration every write that is not a renewal | Not built. It would hold a cold start, and a lease shard's plain throughput, to 18,000 writes a second |
| **Ration what a write costs beyond an ordinary Lease** | Built. There is no size to sit under, except that of a Lease |

Two guards came with it. Flows that ask for little have a ration of their own, so they pass a flood, and thousands of them together are still bounded. And a critical key's one swap a second is never rationed
up to 16 KiB, or a cluster whose node Leases had grown to 5 KB would lose its nodes to the ration. The burst went from a second to an eighth, since the watcher gets a burst twice over.

For Status we first used the queue of small reads. That can wait 3 s without a leader, and kube-apiserver allows one. Now 64 calls read, and the rest answer from what the router knows, as etcd's always do.

## Stripes and TTL leases

100,000 grants a second on three stripes left a bystander 0 of 40 creates. Every stripe holds every lease and counts it, but grants were judged by the ordering group against its own fixed 256 MiB.
Reading that showed the opposite fault too. The ordering group has no keys, so all its leases look empty, and a busy connection was refused at 335,000 however large the stripes.
At 150,000 events a second, apiservers hold about 550,000. Grants are now judged against one stripe's budget, up to 1 GiB. Not counting leases in the stripes was the other choice, but their memory is real.

## What still misses the 25 ms

No renewal failed in any of these.

| Load on the lease shard | Write / delivery p99, ms | Why it stays |
|---|---|---|
| Revoking a TTL lease with 200,000 keys | 74 / 549, once | It is one revision by etcd's contract. A range delete of as many keys stalled writes for a p99 of 43 |
| 5,000 callers put 900 bytes, 84,000 a second | 54 / 64 | It is the size of a Lease. The generator took 7 cores, and was itself 12 ms late |
| 200 keep-alive streams that never wait for an answer | 35 / 33; a router at 534 MiB | The same; Kubernetes sends none |
| 10,000 callers swap 200,000 keys in `kube-node-lease`, 106,000 a second | 28 / 25 | The same. All were served |

## What did no harm

| Load | Worse p99, ms |
|---|--:|
| 100 callers of HashKV | 9 |
| 1,000 callers of Compact | 11 |
| 500 callers ask for a TTL lease's 3,000 keys | 12 |
| 2,000 callers grant and revoke | 14 |
| 100 callers put 1.4 MB with gzip | 14 (34 with the old burst) |
| 1,000 watchers of all node leases | 18 |
| 500 callers open a watch and drop it; the same from a past revision | 21; 16 (152 in a run that stalled before its load) |
| Watches created without end, of one key each; of all leases | 10; 10 |
| 200 streams of progress requests | 29, with the generator 6 late |
| 2,000 new connections a second, never closed | 14 |
| 1,000 callers read pages of 500; count at a past revision | 8; 15 |
| 20 callers list all leases ten times in one Txn | 8 |

On other shards we looked only at the bystander and at memory. Creates and lists of well packed 1.4 MB values, keys of 500 KB put and deleted, and `--ignore-value` on a striped shard
refused no bystander. Copies of a packed value with eight watchers took a router to 1.3 GB, on a machine where it may keep 512 MiB of changes. Clients that never answer pings were not tried.

## All twenty scenarios, twice

Each ran for 6 s at full size on 450a509 and again on a9c61e9, with a load average of 120 to 340 on the machine. No renewal or bystander's request failed. Fourteen held 25 ms both times.
Four missed once: `large-gets` (143, 18), `middling-puts` (16, 76), `neighbour` (64, 13) and `updates` (26, 11). Some of those stalls fell in the second after the flood, and we did not find their cause.
`lease-rewrites` (153, 35) missed twice; each of its writes is 3 MB to the watcher. So did `deleted-keys` (114, 198), whose 200,000 deletions now reach the watcher as the run begins.
