# Timing every call, and what was slow

**Problem.** The drill measures a flood of one kind of write. A store can win that and still be slower than etcd at
something that users do all day. `make compare` times each call on both, and the worst ratio was taken first.
Today's figures are in [docs/performance-calls.md](../conformance/measuring.md#every-call-beside-etcd). All below are from a quiet 32-core
machine, three runs each, unless they say otherwise.

## The first table (14e6e66)

Writes were ahead under load and level for a lone caller. These were behind:

| Call | etcd | Keyspace | Ratio |
|---|---|---|---|
| Keep-alive, lone caller | 305 to 339 µs | 1,330 to 2,880 µs | 4.7 |
| Get of 1 MB, 128 callers | 2,360 to 3,156/s | 401 to 689/s | 4.6 |
| Watch creation, lone caller | 233 to 320 µs | 800 to 903 µs | 3.4 |
| A page of 500 pods, 128 callers | 431 to 653/s | 381 to 474/s | 1.3 |

## Large reads: fixed (0d34606)

In the leader's profile, 30% was `growslice` and 19% the collector. It put the answers to a whole group of reads into the
connection's buffer before writing any. That was a fault as well: at 256 MB the link takes its peer for dead, so 300 such
gets at once would have cut the connection. A reader now waits for room. The router then still moved every answer through
one connection and copied it twice more. It now opens up to four as reads pile up, and sends the bytes that it has.
Gets of 1 MB went to 2,459 to 2,843/s.

Reading a large frame straight into its own buffer was not built. The profile had clearing a fresh megabyte at more than
copying into one (0.20 s against 0.14).

## Watch creation and keep-alive: left slower, on purpose

etcd answers both from one member's memory. Here a watch's first revision and the compaction point come from a linearizable
read, and a keep-alive goes through the log.

- A router could confirm a watch from what its feed last heard. It would then, for up to 250 ms, accept a watch at a revision
  whose compaction had been acknowledged, and the promise is that the store says so.
- Letting the leader alone answer would save one hop of three, and would still be twice etcd's time.
- A renewal that is not in the log is forgotten at an election. That is how etcd's leases came to live for ever or die early.

kube-apiserver opens a few dozen watches and sends no keep-alives, so neither is worth a weaker guarantee.

## The write path

Profiles at about 180,000 compare-and-swaps/s, on a busy machine, gave in µs for a write: the router 14, the leader 9,
each follower 4.5. No single function stood out but the router's system calls towards the leader, at 15% of its time: each
write woke the connection's writer.

| When a router sends (8,192 in flight) | CPU for a write | Stored/s |
|---|---|---|
| At once | 33.6 to 34.8 µs | 286,000 to 310,000 |
| **When the unsent writes are a sixteenth of those outstanding, or an answer comes** (62596c4) | 28.7 to 30.7 µs | 287,000 to 309,000 |

It needs no timer, and with 16 or fewer outstanding it changes nothing. On the busy machine the two could not be told apart.

**What limits one shard** is the leader's one applying goroutine. It takes 2.2 to 2.5 µs for a write, which allows 400,000 to
450,000/s, and six routers came close to that. The target of 500,000 is missed. Half of that time is parsing and finding
keys. Parsing could move to another goroutine; that was not tried.

## A lone caller

A round trip between two processes costs about 250 µs on this virtual machine, probably most of it in waking idle cores. (An echo
inside one process took 30 µs on one thread and 90 µs on two.) So the router's hop uses up what the leaner code saves.
Writing to the socket from the sender's goroutine would save a hand-over at each hop. It was not built, because senders hold
the replica's lock, which must never wait for the network.

## Mistakes in the measuring

- Clearing up through the unified port compacted the default shard, not the one measured, and failed with a future revision.
- etcd refuses with "too many requests" under more than one gRPC code, so the message is what is matched.
- Four local runs at loads of 17 to 98 ranked two builds both ways round. Only the quiet machine could decide.

## Second round: fewer trips

Figures here are from an 8-core virtual machine, the store on four cores, with builds run in turn. Its speed drifts by a third within minutes.
A call that the router answers from memory (`members`) takes 183 µs, and each further hop costs about as much. So hops count, and little else does.

**The router asks the followers itself.** A linearizable read took three trips in a row: to the router, to the leader, and from there to a follower.
The third only shows that no later leader had been elected when the read began, and anybody can ask that. With four reads or fewer under way, the
router now asks the followers beside the read. Each vouches only if it is proven and follows that leader in that term and epoch. The leader skips its round only
if its whole log is applied and its voters are the ones that the router counts. Any doubt, or 10 ms without a majority, falls back to the leader's round.

| Six runs each | Before | After |
|---|---|---|
| Lone get | 810 to 985 µs | 478 to 570 µs |
| Lone watch creation | 683 to 858 µs | 416 to 580 µs |
| Watches created by 128 callers, who also gained four barriers at once | 6,300 to 7,300/s | 8,400 to 15,000/s |

It gains nothing while the shard is writing, since the read then waits for a commit anyway. A leader's lease would save the same trip, but needs
clocks, and forbids the immediate election that makes failover quick. Without the witnesses the simulation found a stale read at seed 3238, but none
in the first 2,000, so two direct tests cover the rule as well. Adding these reads shifted the simulation's dice and showed a slow failover that was already there.

| Tried and dropped | Result |
|---|---|
| Witnesses for every read, under load too | 50,500 gets/s against 52,800. On 24 quiet cores, 131,000 against 118,000, for three times the messages |
| 256 reads to a connection, not 16 | 53,100 against 52,800 |
| Writing to the socket from the sender's goroutine, in links and in `rpc` | On 24 quiet cores a lone put took 786 µs against 808, a watch creation 388 against 410, and 128 callers put 5% less; medians of eight. The trial could block. A safe one needs non-blocking writes under TLS, and a rule for when to batch |
| Yielding before a write, so that more gathers | Gets 60,200/s against 53,300 with both writers yielding, no gain with either alone, and none for puts. The ranges overlap widely |
| No pacing of the log, to see if it slows a put of 1 MB | No difference beyond the noise |

Kept: TLS records are written 128 KiB at a time (`tlsio`), where crypto/tls makes a system call for each 16 KiB. `rpc` writes 512 KiB at a time, not 128: an undecoded
stream of 40,000 pods went from 188 to 134 ms, and a lone get of 1 MB from 2,140 to 1,620 µs (medians of six). A keep-alive no longer has a goroutine of its own.

**Still slower, and why.** etcd answers a keep-alive and a watch creation in one hop. Each way to match that changes an answer:

| Idea | What it breaks |
|---|---|
| Answer a keep-alive from the router, with the time that is already logged | It reports a shorter TTL, and a revoked lease as alive |
| Log a renewal with slack, and skip those that follow soon | It helps a benchmark that renews one lease often, and no client: they renew at a third of the TTL |
| Answer from the leader's memory, and have a new leader extend every lease | Leases end up to a whole TTL late after each election |
| Confirm a watch that names its revision at once, and check compaction afterwards | The confirmation's header has a stale revision, where etcd's is current. The differential test compares it |

We looked at the keep-alive once more, and changed nothing. Only the router can answer as soon as etcd does: a call that it answers itself takes 242 µs against etcd's 326 for a keep-alive,
and one that asks the replicas and syncs nothing, a get, takes 600. So a renewal held only in a majority's memory would halve the time and still be slower than etcd,
and a power cut to all would end its lease early.

**A worse machine.** Two full runs on the 8-core machine had lone small writes at 1.4 to 1.8 times etcd's time without TLS, and 0.7 to 1.3 with it.
Nine runs each of the old and new code, in turn, gave 790 to 1,800 µs for a lone put before and 1,010 to 1,720 after, so no loss was established. The first put of a fresh
cluster sometimes took half a second there, in etcd too. `compare` times one store minutes after the other, so such drift goes straight into its ratios. Running both at once would fix that,
but each store's cleaning up would then slow the other.

## Third round: two leads that came to nothing

**Many readers of pod pages.** [An earlier trial](one-account.md) suggested that a client decodes faster if replies come one after another. Three clusters ran side by side, on 8 cores with 8 for the client, and took turns of a second:

| Frames that go to one reply until it is sent | Pages a second |
|---|---|
| None: a frame each, as now | 728, 691, 931, 925, 673 |
| Three in four | 752, 860, 865, 771, 673 |
| All | 654, 812, 905, 716, 711 |

There is no gain, and it made a small reply wait longer, and an honest slow reader look like a stalled one. It was never committed. The client's cores are the limit for both stores.

**Creating a watch** without a goroutine at the replica saved too little to see, and could have held a connection's gets behind its slow reads. The read itself stays, so a creation costs a get and what clientv3 adds.

**Events in pages of 500** had been 7 to 20% slower than in 640632b. Four builds listed 50,000 events in turn, 15 times each, on busy cores. `BenchmarkEventPages` is that list.

| | Least, ms | Median |
|---|--:|--:|
| 640632b | 315 | 389 |
| bf0414c | 342 | 423 |
| With [quicker unpacking](who-writes-a-watchers-socket.md) | 340 | 421 |
| That, with a page unpacked on one core | 361 | 433 |

That is 8%, and so was bf0414c's in this form: the change is within the noise. Two runs by themselves gave 17% and none.
Reading a list's next page before it is asked for would hide the store's whole part. It needs a cache with a bound and a check for compaction, and was not built.
