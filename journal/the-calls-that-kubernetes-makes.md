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

## The baseline

Every run is `STORES=PROGRAM scripts/compare-drill.sh LOAD`, on a virtual machine of 32 AMD EPYC cores that ran nothing else. `PROGRAM` is a build's `keyspace`, or `etcd-split`.
Name two to have them take turns. The script's `flags_of` has each load's flags. Times are p99s in ms, `events/s` is stored and delivered, and `cores` is the lease shard's. No run had a wrong answer.

| To learn | Load | Column |
|---|---|---|
| The headline; on three stripes; with encrypted values | `rollout`; `stripes`; `encrypted` | events/s, write |
| The most that the rig carries | `flat-out` | events/s |
| CPU for a create; for a get and a swap | `creates`; `no-pods` | µs |
| Six cores; those under overload | `six-cores`; `six-cores-x6` | events/s, quiet |
| The lease shard's cost | `leases` | cores |
| 16 apiservers and 40,000 pods a minute; their restart | `pod-job`; `restart` | pod-watch, which for a restart is the time until all are ready |
| The loss of the event leader | `killed`, `paused` | The gap and the shortfall, in the run's `.txt` |

These nine took turns, while the host was quiet. The store of 81da2305 has had no speed work since 5fccd61.

```
store, load        seed  events/s  stored/s patched%  write delivery    µs  pod-watch  lease  withheld  gate
11023be, rollout   1       17,433    46,276    88     1,196  12,845    180    16,450      61    1.2     no
                   2       13,475    36,818    87     1,565  11,993    184    19,137     105    0.0     no, and the promise broke
                   3        9,970    32,202    83     2,589  15,729    186    19,530     6.9    0.1     held
81da2305, rollout  1       62,179    62,179    76       791     803    137        87      10    0.6     held
                   2       59,827    59,827    76       700     717    138       123      10    0.3     held
                   3       65,510    65,510    79       651     664    139        59     8.8    0.1     held
etcd-split, tenth  1        6,261     7,212    86     4,194   5,177  1,002               125    0.0     no
                   2        6,650     7,153    86     3,604   4,424  1,029               161    0.0     no
                   3        4,984     7,165    86     3,228   7,012  1,026               147    0.0     no
```

Split etcd's whole rollout took turns with the first three of 5fccd61's below. It stored 87, 391 and 417 events a second and 49, 48 and 78% of the renewals, with 5.6, 7.0 and no cores withheld.
The clients' links were full of pod watches, so that says little about its cost for an event. That is why `tenth` exists.

Here is every run of 5fccd61 with the final generator. **The host withheld up to half of the cores**, and the rate follows that closely. None of its six plain rollouts is clean.
Its two clean runs of that load are `killed` and `paused` with seed 3, at 59,900 and 61,600 in spite of their faults. So take about 61,000 as its figure, and time it again beside any change.

```
load          seed  events/s patched%  write delivery   µs  quiet  pods%  pod-watch  lease  cores  withheld  gate
rollout       1       10,753    64     3,457  3,588    306  1,335   75     4,981     103    1.8    16.2      no, and the promise broke
rollout       2       25,614    66     1,606  1,630    182    203  100     2,703      43    1.9    11.1      no
rollout       3       35,679    71     1,278  1,311    159    130  100       234      29    2.0     9.8      no
rollout       1       22,434    55     1,114  1,130    212    319  100     3,244      62    2.1    10.5      no
rollout       2       49,676    72       901    905    151    104  100       179      16    2.7     2.6      held
rollout       3       47,522    72       942    950    155    100  100       134      20    2.5     4.6      held
stripes       1        8,560    28     3,719  3,703    477    926   80     6,586     236    1.6    16.4      no, and the promise broke
stripes       2       15,226    34     3,260  3,277    321    381  100     1,417      47    1.8    11.4      no
stripes       3       22,151    37     2,998  2,998    263    200  100       705      34    1.9    10.2      no
stripes       1       23,080    36     3,047  3,047    269    169  100       401      32    2.1     8.5      no
stripes       2       30,772    51     3,113  3,129    274     81  100       164      14    2.7     1.8      held
stripes       3       31,481    53     3,064  3,080    266     87  100        96      14    2.5     3.3      held
encrypted     1       12,577    79     1,696  1,810    312    408   50     6,783      82    1.9    14.6      no
encrypted     2       21,774    76     1,614  1,712    220    178   58     8,782      37    2.0    11.3      no
encrypted     3       20,390    81       840  2,007    237    207   81     7,635      36    2.2     9.3      no
encrypted     1       27,696    69     1,122  1,417    214    150   81     9,634      25    2.5     6.4      no
encrypted     2       21,755    77     2,114  4,424    275  1,409   71     7,111      25    2.6     2.2      no
encrypted     3       28,386    74     1,901  5,243    207    155   96     7,406      20    2.4     1.1      no: delivery took 58
no-pods       1       39,988    77     1,139  1,147    182    150                     35    2.2    13.8      no
no-pods       2       57,756    78       733    745    163     61                     19    2.4     9.1      held
no-pods       3       80,589    82       713    721    151     57                     15    2.8     2.3      held
flat-out      1       67,917    64       573    586    164     59                     18    2.6     6.5      held
flat-out      2       82,109    69       442    442    161     42                    8.3    3.1     0.7      held
flat-out      3       84,400    69       418    430    158     43                    8.1    3.1     0.5      held
tenth         1       15,000    90        14     16    515    8.4                    6.2    2.7     0.1      held
tenth         2       15,000    90        28     32    498     16                    9.5    2.8     1.5      held
tenth         3       15,000    90        44     49    412     21                     14    2.4     8.0      held
killed        1       52,349    72       762    774    149     93  100       124      14    2.9     2.2      held; gap 103, 1.4 s short
killed        2       47,112    72     1,081  1,098    155     98  100       224      15    2.8     1.8      held; gap 100, none short
killed        3       59,903    75       750    758    144     74  100        77     9.9    3.0     0.1      held; gap 81, 0.3 s short
paused        1       53,784    72       729    733    146    166  100       131      11    3.1     1.0      held; gap 248, 1.5 s short
paused        2       39,652    70     1,065  1,114    165    167  100       266      17    2.7     3.5      held; gap 274, none short
paused        3       61,620    77       610    614    136    129  100        75     8.3    2.9     0.0      held; gap 255, 0.9 s short
pod-job       1                                                    100        32     7.1    2.8     0.1      held
pod-job       2                                                    100        45     8.1    3.0     0.1      held
pod-job       3                                                    100        31     6.4    2.7     0.0      held
leases        1                                                                      4.8    2.2     0.0      held
leases        2                                                                      5.4    2.3     0.0      held
leases        3                                                                      7.6    2.4     0.4      held
six-cores     1       20,182    80       897    909    138    182                   10.1    2.2     0.0      no: its limit is 10
six-cores     2       26,735    77       885    885    108    207                    9.2    2.0     0.0      held
six-cores     3       33,365    76     1,262  1,270     90    144                    8.6    1.9     0.0      held
six-cores-x6  1       33,337     3     5,046  5,997    117  3,178                     13    1.7     0.0      no
six-cores-x6  2       22,186     2     4,424  4,227    182  3,375                     14    1.8     0.1      no
six-cores-x6  3       36,488     2     4,178  4,588    117  3,768                     13    1.6     0.0      no
```

One run each: `creates` cost 62 µs an event and stored 142,000 a second. `restart` took 36 s on 81da2305, with the clients' links near full and a lease p99 of 10 ms. `1.38` was not run at full size.

- **The headline is lower than the first experiment's 97,000 to 101,000.** That had no TLS, no gets of pods and six watchers of pods. The parts were not taken apart, but without pods the rate is about 81,000.
- **The clients are the busiest machines,** at 7.5 to 7.9 of 9 cores, of which the generator has 2.8, the event router 2.5 and the pod watches' router 2.2. The stores use 2.0 to 2.7 of 4.
  The generator sent everything, but was itself 13 to 20 ms late at the p99 in the clean runs. That will matter to an aim of 40 ms, unless cheaper routers free those cores.
- **Under heavy overload gets starve.** At 600,000 a second on six cores, 2 to 3% of what was stored were patches, and the quiet tenant waited over 3 s.
- **A light flood is dear:** 412 to 515 µs an event at 15,000 a second.
- **A fault's shortfall** is taken against the rate before it, as a time at that rate. It is noisy while the store refuses most of the flood. The gap is the steadier figure.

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
2. **A router has 1,024 gets of a shard in flight** (`maxGets`). Two routers need 135,000 a second, so a get's round must stay under 15 ms, or that bound is the limit whatever the cores do. Stripes divide the same 1,024 among them.
3. Each group of gets has a new goroutine in the leader, whose stack then grows. Each get has one in the router, with a context and a channel.
4. Gets take the store's read lock (`Store.YoungSeals`), and so wait for the apply loop: 3,960 times in 2 s, for 2.7 ms each.
5. The leader's link writers woke 17,700 times in those 2 s, for about 27,000 gets.

To take these again, run `keyspace drill rig --out DIR --profile`, and read `/debug/pprof/trace` with `go tool trace -pprof=sync` and `-pprof=sched`.
