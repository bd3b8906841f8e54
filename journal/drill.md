# The drill: a generator that is not what we measure, and checks that can fail

## The problem

The drill is both the user's proof and our benchmark. A stock gRPC client costs 26 to 54 µs a call, so
150,000 events/s would need more cores than the store. And a benchmark that checks nothing rewards a store that drops things.

## One process for each part

Go's scheduler and collector know no priorities, so lease latency measured beside the flood's goroutines
would be the generator's. Leases, other workloads and the flood each run in a process of their own. A part
sends the conductor one sample a second (counts and compressed HdrHistograms), and a report is the sum of samples.

Drills on several machines needed nothing more. We first meant to divide one simulated cluster among machines,
which needs a coordinator and makes one machine's watcher check another's writes. Instead each machine plays a
whole drill under its own random run name, from one start time, and `drill merge` adds the samples. The price: no single
watcher sees every machine's events.

## Checking 9 million writes without keeping them

A value ends in its write's number, its scheduled time and a CRC over key and content. The watcher needs
nothing from the sender to check content or measure latency. A ledger holds one word for each write, and whichever of
the answer and the delivery comes second compares the two. Pages of settled words are freed, so a 75-minute flood does not grow it.

A write that is acknowledged and not delivered is a gap only if its watch has passed that revision. Otherwise the
watcher is merely late, as etcd's is by minutes. Our first thought, a fixed wait at the end, would have called etcd wrong.

The tests run the actors against a store with nine kinds of bug and five kinds of honest trouble. They found one weak
check: stale comparisons were drawn at random, 2% of pod writes, and a short run drew none, so a store that
ignored comparisons passed. Now every fiftieth write is one. The same test then failed on a busy machine, because it
switched the store's bug off when the schedule ended, before the writes had arrived. The bug now stays on.

## Values

Batches are compressed on the wire and on disk, so padding would flatter the store. We made 200 BackOff events and 200 node leases
through a real kube-apiserver 1.34.3, with generated names and UIDs, and compressed each set as one batch:

| | s2 | zstd |
|---|---|---|
| Events from the apiserver (732 bytes) | 3.9 times | 6.1 |
| The drill's events | 2.2 | 3.4 |
| Leases from the apiserver | 3.5 | 5.7 |
| The drill's leases | 2.0 | 3.0 |

Pods (2.4 and 4.4) and nodes (1.3 and 2.5) were not compared with real ones. An event value takes 0.23 µs to make. A pool of
random bytes to copy from was rejected unmeasured: a compressor with a long window would find the repeats.

## Other people's data

Random names keep the drill off every existing key, but that is not enough under a live Kubernetes: an
apiserver fails a whole list on one value that does not decode, and values that did decode would be worse, since the scheduler
would place real pods on the drill's nodes. So the drill refuses a prefix that holds `masterleases` or `ranges`.

## Surprises

- etcd 3.7.4 sends `etcdserver: too many requests` with the gRPC code Unknown, not ResourceExhausted. Going by the
  code, the first run counted 1.5 million refusals as writes in doubt. The drill now goes by the message, as clientv3 does.
- With no bound on writes in flight, etcd would hold 750,000 at once and all would time out, which says nothing about what it can
  store. The bound is a third of a second's flood, about 3 s of etcd's work, and what exceeds it counts as unsent.
- Waking up costs more than a request. At 6,000 renewals/s, 43% of the lease process's CPU is Go's scheduler and 22% is `write`.
