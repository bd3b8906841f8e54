# The drill makes the calls that Kubernetes makes

## The problem

The README said that three stores carry all 150,000 events a second, and the drill's page said that its requests were kube-apiserver's. A trace of kube-apiserver 1.34.3 showed
that each write had the right shape, and that the mix was wrong. A crash loop repeats its Events, client-go sends a repeat as a PATCH, and the apiserver keeps no cache of Events.
So about nine writes in ten are a linearizable get and then a swap. The drill sent no get at all, had no TLS, and gave each node a watch on the store, where real nodes watch apiservers.

## What the load now is, and what else it could have been

| Question | Chosen | Not chosen |
|---|---|---|
| Which Event is patched | The one at rank n·u³, for a uniform u. A thousandth of the keys get a tenth of the draws. A key that has a write in flight is passed over, as client-go sends one Event's patches in turn | An even draw, which has no busy keys. Several writes of a key at once, which no kubelet makes, and which would leave a get more than one right answer |
| A patch that finds no free key | It becomes a create, and a later create becomes a patch | Leaving it at that. A slow store has more keys in flight, so it would be offered more creates, which are cheaper |
| What a get must return | Exactly the last acknowledged write: its revision, value and TTL lease. A busy key is read again as soon as its write is acknowledged, so a stale read shows | Ignoring the answer, as the first experiment did |
| The second client's deliveries | The puts that the watcher saw must equal the sum of the keys' versions at its revision | Counting keys, as before. That sees only creates, now a tenth of the writes |
| What apiservers watch | Leases, pods, nodes and ConfigMaps, 32 times each, on connections of their own. Events keep one watcher | 32 watches of Events. An apiserver watches Events only for a client that does |
| The rig's lease routers | One beside the agents, and one on each client for its apiservers | Both beside the agents. 32 watches of the renewals are about 230 MB/s, and that link carries 119 |
| The old load | Kept as `--calls writes-only --plaintext`. The older tests, and the scenarios about single costly clients or 60,000 watches, still play it | Deleting it, which would have changed those tests' workloads |

Under overload the *stored* share of patches is below 90%, since a patch can be refused twice and a create once. The report gives that share. Read a rate together with it.

The 1.38 calls follow that release's source. No 1.38 apiserver was traced. The load is still easier than a real one in these ways: each millisecond's events share a connection, no write
waits for a grant, apiservers do not reread their caches, a job reuses its pods' names, and the client is ours and not clientv3.

## The generator's own cost

The first guess was that the gets would be the generator's problem. The apiservers' watches cost more: on each client they take in about 1 GB/s through TLS.
At first the generator had 3.6 of each client's 9 cores, and the routers beside it, which ran short, had 4.8. Here is one run of 10 s for each setting, against 5fccd61, in cores of the first client:

| Threads for a process | Ballast | Events, with no pods | Events, whole rollout | Apiservers | Their pod p99 | Cores that the host withheld |
|--:|---|--:|--:|--:|--:|--:|
| 8, as before | None | 2.05 | 1.21 | 1.95 | 118 ms | 1 |
| 8 | 32 MiB | 1.76 | 1.09 | 1.93 | 195 ms | 6 |
| 3 | 32 MiB | 1.58 | 0.96 | 1.84 | 1.8 s | 3 |
| 2 | None | 1.34 | 0.91 | 1.52 | 807 ms | 4 |
| 2 | 32 MiB | 1.32 | 0.96 | 1.50 | 246 ms | 0.5 |
| 1 | 32 MiB | 0.95 | 0.86 | 0.95 | 11 s | 0.2 |

- **Fewer threads** saved a third of the events' cost and a fifth of the watches'. One thread is too few for the watches. So each process gets threads by its load, and at least two.
- **The ballast** gained nothing that this noise lets one see. It stays for making collections rarer, which was not measured by itself.
- **Reusing a busy watch's buffers** came after that table. In a profile they were 86% of the bytes that the apiservers' process allocated, and allocation and collection were about a fifth of its CPU.

No store yet carries the whole mix, so the generator's ceiling was taken against a throwaway one: a map behind our gRPC server, with TLS and no log. It shared three cores of a busy machine with the generator.
One process sent a client's 75,000 events a second and checked all their gets and deliveries on 0.9 to 1.1 cores, at most 6.5 ms late at the p99, in four runs. Asked for 150,000, it did 144,000 on 1.4 cores.
On those three cores the generator from before these changes took 1.1 to 1.2, so the gain is in idle threads.

## Where the true mix spends its time

This is 5fccd61 at 15,000 events a second, with the store and the generator on three cores of a busy machine, for 12 s. Shares are more to be trusted than times. It cost 119 µs an event.

| Process | Share of the shard's CPU | Of which |
|---|--:|---|
| Two routers | 59% | A get's own goroutine (`claim.serveInTurn`) 30%, half of it in `shardclient.ask`. Reading clients' sockets and starting calls 28%, with 9 for packing. Writing to clients 13%. Taking gets' replies (`readLine.run`) 10%. Across all of these, TLS writes are 24% and allocation 6% |
| The leader | 28% | Answering gets (`reader.startAfterWrites`) 31%. **Growing stacks is 10%**, and the lookup itself 4%. TLS writes 20%. Applying 11%. The log 5% |
| Two followers | 13% | |

The waits, from a router's metrics and 2 s of execution trace:

| Wait | Mean |
|---|--:|
| A get, from its arrival at the router to its answer | 131 ms |
| Of that, blocked in `shardclient.await` for the leader's reply (95% of all blocking in the router) | 95 ms |
| And then runnable, behind the other gets of its round | 6 ms |
| A write, from its arrival to its answer | 62 ms |
| Of that, in the router's queue | 7 ms |
| A commit | 20 ms |

What these suggest, all untried:

1. **A get takes twice as long as a write.** It rides in a batch behind the writes (`readAfterWrites`), after the recall of writers.
2. **A router has 1,024 gets of a shard in flight** (`maxGets`). Two routers need 135,000 a second, so a get's round must stay under 15 ms, or that bound is the limit whatever the cores do.
3. Each group of gets has a new goroutine in the leader, whose stack then grows. Each get has one in the router, with a context and a channel.
4. Gets take the store's read lock (`Store.YoungSeals`), and so wait for the apply loop: 3,960 times in 2 s, for 2.7 ms each.
5. The leader's link writers woke 17,700 times in those 2 s, for about 27,000 gets.

To take these again, run `keyspace drill rig --out DIR --profile`, and read `/debug/pprof/trace` with `go tool trace -pprof=sync` and `-pprof=sched`.
