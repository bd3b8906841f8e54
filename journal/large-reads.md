# Lists, and the memory of large replies

**Problem.** A full list of pods was no faster than etcd's, and the target is five times. Replies that cannot be paged took
a router to 3.3 GB. Today's figures are in [docs/performance-calls.md](../conformance/measuring.md#every-call-beside-etcd).

## First, the floor

Nobody knew how much of a list's time was the client's. `make compare` now also lists from a server that has its answers ready
in memory, and repeats each list without decoding. These are 120,000 pods of 7 KB, in ms, on an 8-core virtual machine, with the
store on four cores. Each is the median of three lists in one run.

| Through clientv3 | etcd | Keyspace before | Floor | Not decoded: etcd | Keyspace before | Floor |
|---|--:|--:|--:|--:|--:|--:|
| RangeStream | 1,903 | **10,625** | **10,393** | 569 | 1,309 | 411 |
| Pages of 10,000 | 2,702 | 1,907 | 953 | 1,522 | 1,422 | 507 |
| Pages of 500 | 4,625 | 2,211 | 2,197 | 4,139 | 1,447 | 546 |
| Unpaged | 7,443 | 2,962 | 1,331 | 6,390 | 1,446 | 492 |

## A message of just over 1 MiB

A floor five times slower than etcd had to be the client's doing. grpc-go copies a message into a pooled buffer before it decodes it.
Its largest fixed size is 1 MiB. Above that there is one pool for all sizes, and it clears a buffer's **whole capacity** on reuse. After one
reply of 70 MB, a chunk of 1 MiB and 3 KB can cost the clearing of 70 MB. Pages ended with the key-value that crossed 1 MiB, so every chunk did.
A kube-apiserver that has read one large page is in that state.

Pages now end before the key-value that would cross it. `compare` also empties those pools between measurements, since they made each row
depend on the one before. That helps etcd, whose chunks are about 1.5 MB, more than it helps Keyspace.

## Several pages at once

Without decoding, a list took three times the floor: each page was asked for only when the last had come.

| Option | Verdict |
|---|---|
| Fetch the client's next page before it asks | Not built. clientv3 sends that request to the next router in turn, so the work would be wasted |
| Measure the reply first, and send a unary Range while it is still being read | Not built. A failure inside a message cannot carry etcd's compaction error |
| Fetch one page ahead | Enough for a stream, but a unary reply is sent only when it is whole |
| **A page names where the next 32 will be cut, and the router fetches six at a time from the followers** | Built |

The replica finds the cuts from sizes alone, in at most 8,192 keys. They are only a hint: the router checks each against the page when it comes.
It reads ahead only while the lists' memory is under half full, so a storm of lists behaves as before.

Three copies of each byte went too. A large reply goes to the socket from the buffer that it was built in, arrives in a pooled buffer of its own, and has
the page's fields after its key-values, not before. With all this the stream took 552 ms against a floor of 596, and pages of 10,000 took 1,267 against 1,235.

## Five times etcd's speed is past the client

The floor uses our own gRPC server, so it could have hidden a cost of ours. Two more measurements took that out.

- **Decoding alone**, with no server or socket, takes 3.5 s for a stream of 1.2 million pods. Five times etcd's speed would be 2.0 s, so no server can reach it through clientv3.
- **Smaller messages do not help.** With 4, 16, 36, 146 and 500 pods in each, decoding 120,000 took 387, 401, 432, 434 and 477 ms, and the floor 1,137, 848, 979, 760 and 1,091 (one run each, on a busy machine).

For pages of 10,000 the decoding (4.2 s) would fit in the 6.2 s allowed, but only if 8.6 GB crossed one connection in the other two seconds, since the two cannot overlap.
What is left to gain is the distance to the floor: a tenth for a stream, and a fifth for large pages. On 32 cores etcd is faster than it was on 8, so our ratios fell from 1.7 and 3.0 to 1.5 and 2.0.

## The count at a past revision

A list's first page at a past revision counted, key by key, every leaf that had changed since. Most writes to pods are updates, which change no count, so
each subtree now also keeps the revision of its last create or delete. With 1.2 million keys and 25,000 updates since, that page went from 37 ms to 0.2 ms
(`BenchmarkScale`, two runs each). Creates and deletes since the revision still cost a leaf each, once.

## Replies of unknown size

A read-only Txn, a sorted Range and a get come in one piece, so the router cannot wait for room first.

| Option | Verdict |
|---|---|
| Reserve the largest possible reply, 128 MiB | Four at a time |
| Send an allowance with each read, and have the replica answer "larger" | A second round trip for every large get |
| **Count the reply when it comes. If the memory is full, drop it, wait for that much, and read again** | Built. It costs nothing until the memory is full, and a read can be repeated |

`TestManyBigReplies` asks for 2.4 to 3 GB at once through a stalled connection. The router's peak:

| | Before | First attempt | Now |
|---|--:|--:|--:|
| 600 Txns of 4 MB | 2.3 GB, and 48 replies lost | 3.0 GB | 0.6 GB |
| 150 sorted lists of 20 MB | 3.3 GB | 3.3 GB | 0.7 GB |

The first attempt kept each dropped reply in a named result while it waited. With that fixed the peaks were 1.3 and 1.5 GB, since dropped replies were
garbage; buffers of every size are now recycled. A sorted list across shards still makes garbage, and peaked at 1.5 GB.

**Left.** A write's reply cannot be read again, so it is bounded only by the port's limit on unread replies.

## HTTP/1 for a client that offers both versions

The port preferred `http/1.1`, so that curl could fetch `/health`. A gRPC client that offers both then got a protocol that cannot carry gRPC.
The handshake cannot tell the two apart. The port now prefers `h2`, and `rpc` hands a request that is not a POST to the same pages.
