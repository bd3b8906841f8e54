# Taking the whole flood at the gateway

## The problem

15,000 nodes offer 37,500 Events a second. [The first direct gateway](gateway-direct.md#speed) stored 29,000 to 36,000, of which a watcher got 15,000. An Event cost it 200 to 270 µs, and the lease p99 was 257 to 346 ms.
The targets were all of the Events, 100 µs for each, and p99s of 25 ms for Leases and 100 ms for a quiet namespace.

## The roofline

| For each Event | µs | How we know |
|---|--:|---|
| The kernel: one or two reads and one write, on a socket that nothing else shares | 23 | 23% of a profile at about 100 µs. On loopback that includes the delivery to the node |
| TLS | 7 | 7% of it |
| **The floor, with a connection for each node** | **30** | 1.1 cores for this flood, and 4.5 for 150,000 a second |
| client-go, at the node | 310 | 11.7 cores for this flood |

So the drill's nodes need three times what the gateway does, and 32 cores can only just hold the run.

## What each change gains

One run each, in turn, of `keyspace-gateway drill --nodes 2000 --flood 10s --direct events,leases`, with two cores of a busy machine for the gateway and apiserver. Runs of like builds there gave 96 to 123 µs, so only the first step is beyond the noise.

| | µs for each Event | Memory |
|---|--:|--:|
| Goroutines for each connection, request and watch | 168 | 596 MiB |
| A few loops read all sockets, and requests go on by callbacks | 117 | 417 MiB |
| A repeat is patched on the stored bytes | 100 | 352 MiB |
| Answers are finished on several goroutines | 108 | 348 MiB |

The loops were built for the collector, which visited five stacks for each node. At 15,000 nodes a collection now visits 400 MB, and lasts 0.1 to 0.6 s.

## Following the bottleneck

Each figure is one run of this, on a virtual machine with 32 AMD EPYC cores. "Waited" is the seconds for which its cores waited for their host. The store also improved between the rows, so they do not show what a change gains alone.

```sh
taskset -c 17-30 bin/keyspace-gateway drill --nodes 15000 --flood 20s --direct events,leases --store-cpus 0-5 --apiserver-cpus 6-16 --gateway-cpus 6-16 --probe-cpus 31
```

| | Waited | Stored/s | Delivered/s | Lease p99, ms | Quiet p99, ms | µs |
|---|--:|--:|--:|--:|--:|--:|
| The loops | 126; 292 | 19,422; 16,069 | The same | 46; 103 | 1,057; 946 | 196; 199 |
| Finishers | 86; 36 | 32,612; 37,119 | 22,060; 23,089 | 47; 45 | 397; 218 | 153; 132 |
| **Spare TTL leases, and a watcher with buffers** | 7; 1 | 37,498; 37,497 | 37,486; 37,482 | 36; 34 | 67; 42 | 128; 120 |
| That, with 6 of the 11 cores for the gateway alone, and four namespaces | 1 | 37,497 | 37,492 | 34 | 44 | 109 |

1. **The loops first halved the rate,** though on a host that withheld 2 to 5 cores. With no goroutine for a request, its answer was worded and written by whoever read the store's reply. That was 46% of a profile, on two goroutines, one for each router.
   More connections to the routers would have made their batches smaller, and a mailbox in each loop would have put Leases behind Events' answers. Neither was built. A queue feeds half as many goroutines as there are cores, and its wait counts as lag.
2. **We then blamed the store,** which is known to take about that many on six cores. But the quiet namespace waited too, and the store's fair queue does not do that. The gateway asked for one TTL lease at a time, and each takes 1,000 keys.
   A grant that took 30 ms thus capped it at 33,000 a second, and all Events waited for the next. It now keeps up to 16 spare.
3. **The drill measured its own watcher.** We took the apiserver for the limit of delivery. But curl got 81,000 Events a second from one watch of a backlog. client-go's watcher passes each change between goroutines by itself, and took 23,000 beside the nodes.
   The drill now reads the same watch through buffers. A real program that watches all Events with one client-go watcher would still fall behind.

## What is missed

- **The lease p99 is 34 to 36 ms, not 25.** The nodes keep 11.8 of their 15 cores busy, and send 1% of renewals 9 ms late. The 250 that have a core to themselves saw 38, 23 and 25 ms. An administrator's updates, which pass no gateway, had a p99 of 34 to 38 ms.
  By the gateway's own histogram, 0.7%, 0.3% and 2.3% of Lease requests took it over 25 ms, counting the nodes' registration. The flood's first two seconds are the worst, at 47 to 77 ms. Only nodes on other machines can say how much is the gateway's.
- **An Event costs 109 to 128 µs, not 100.** That divides all of the gateway's CPU by the Events. The profile is flat, and its hottest lines in Go are first touches of a connection's state, such as its table of headers, so they are probably cache misses. Huge pages were not tried.

## Other clients and faults

As in the first table, one run each:

| | µs for each Event | Memory |
|---|--:|--:|
| Protobuf on HTTP/2, as kubelets send | 123 | 329 MiB |
| JSON | 104 | 426 MiB |
| `events.k8s.io` | 120 | 428 MiB |
| Messages with 4,000 more bytes, of which three quarters were stored | 147 | 588 MiB |
| HTTP/1.1, which keeps its goroutines | 167 | 880 MiB |

`TestDirect` checks that what client-go's own recorders send in those ways is written directly. No real kubelet has been run against direct writes for this entry. As in the second table:

| | Stored/s | Lease p99 | Notes |
|---|--:|--:|---|
| JSON, beside 1,500 statuses a second | 33,443 | **177 ms** | The nodes' cores were full, and they sent 39 ms late. Those with a core to themselves saw 55 ms |
| The event shard loses its quorum for 16 s, in the second row's build | 7,733 | 28 ms | |
| One of two gateways is killed | 30,022 | 2.1 s | 7,400 nodes reconnected. Every renewal was stored, the slowest in 3.3 s, and the sixth second was normal |
| One core for the gateway, and `--impatient` | 791 | **332 ms** | It was 1.5 s before [refusals were held](gateway-refusals.md#when-refusing-is-too-much). After five seconds it is 73 to 112 ms |

`kubectl describe` has [its own entry](describing-in-a-flood.md).

## A second look at the cost

A generator on raw frames held 15,000 connections, and sent 9,000 Events a second to a gateway on two cores of a busy machine. Each figure is 6 s of one run, in µs for each Event.

| | User | Kernel | Garbage |
|---|--:|--:|--:|
| Before | 51 | 34 | 3.5 KB |
| client-go's usual patch is read without a decoder, and the copy is patched in place | 47; 44 | 37; 38 | 2.2 KB |
| A connection's state is fetched into the cache during the read | 40; 37 | 32; 37 | 2.2 KB |

The first row and the second's first run include a collection, and the others none. With more load on that machine, the first row's build took 104 and 109 in all.
Asking for huge pages from outside the runtime removed no page fault, probably since Go maps each new part of its heap afresh.

**At full size the gain did not show: 125 µs,** in one run with 12 s of flood, which stored 37,430 a second. There the drill keeps 25 of 32 virtual cores busy, the figure includes renewals and statuses, and the heap's first growth cost 0.4 page faults for each Event.
Three loops and two finishers, in place of six of each, stored only 24,994 a second while seats were still taken at a lag of 4 ms.

By a profile at 109 µs, the floor of 30 stands: 14 for the write to the node, 10 for the reads, 3 for polling, and 4 for the cipher. The kernel acknowledges client-go's two small segments at once, which is 6 of those 10.
The rest is spread out: the scheduler 10, the collector 8, the patch 7, the write to a router 8, and headers 6.

In that run the lease p99 was 54 ms, with the nodes on 14 cores and 14 ms late. Those with a core to themselves saw 22 ms. Between its arrival and its answer, 1.6% of renewals took the gateway over 10 ms, and 0.01% over 25.
That leaves out the time for which a socket lies unread. With JSON and 1,500 statuses a second the three figures were 126, 30 and 37 ms, on a host that withheld a core. Forwarding stored 3,452 a second, at 23 ms.

We took the rest for the nodes' own, and gave them more cores. One run each, on a quiet host, after the missed wake-up was fixed:

| Cores: store, gateway and apiserver, nodes | Stored/s | Lease p99 | Quiet p99 | µs |
|---|--:|--:|--:|--:|
| 6, 11, 15 | 37,554 | 36 ms | 77 ms | 123 |
| That, with three loops and three finishers | 37,342 | 44 ms | 64 ms | 115 |
| 5, 9, 18 | 37,376 | 40 ms | 116 ms | 112 |

So that guess was at most half right. In the last run six seconds had a p99 of 12 to 16 ms. The flood's first had 85, and one in which the rate dipped had 76.
The gateway collected once in each run. Whether that is the dip was not measured, and is the next thing to find out.

## Huge pages, and longer rounds

Runs on a busy machine had differed by more than any change gained. So we ran two gateways in one drill, on the same cores, with 2,500 nodes and 5,000 Events a second each. Each pair is one run, in µs for each Event.

| Change | Without | With |
|---|--:|--:|
| **Rounds of at least 2 ms, in place of 0.5** | 127 | 109 |
| 4 ms in place of 2, which was being profiled | 112 | 108 |
| **Huge pages** | 117; 111 | 109; 102 |
| One byte is left unread in each socket | About 120 | About 120 |

- A longer round shares its wake-up and its writes to the routers among more requests. It adds about 0.7 ms to a renewal's median, so a loop with few sockets keeps the short one.
- Go never unmaps its heap. So the gateway grows it at the start, untouched, advises huge pages, and frees it. That cost 20 to 35 MB of 310.
- A request takes 4.7 packets: two from client-go, the answer, and acknowledgements. Linux acknowledges when a read empties the socket, so we tried never emptying it. That saved 0.3 packets for one more system call, and was not kept.

These are three runs each at 15,000 nodes, in turn, on a quiet host, with 15 s of flood. The command was that of the second table, with `--joining 256`, and only the gateway differed.
The new one also reads a repeat whose message has quotes without a decoder. All stored 37,380 to 37,550 Events a second.

| Gateway | µs | Lease p99, ms | In the flood's first second | Quiet p99, ms |
|---|--:|--:|--:|--:|
| 15a67c4c | 126; 122; 120 | 54; 39; 36 | 127; 87; 83 | 105; 52; 37 |
| **d6d31952** | 104; 104; 101 | 26; 37; 27 | 19; 21; 32 | 36; 47; 33 |

The slow first second is gone. We think that it was the heap's page faults, but did not run the changes apart at this size.
**Both targets are still just missed.** The nodes sent 1% of renewals 7 to 10 ms late, and those with a core to themselves saw 13 to 22 ms.
