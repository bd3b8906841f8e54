# Every timed run of bbf081b1

The programs were built at d3d2b874, which differs from bbf081b1 only in prose and the journal. Kubernetes was 1.34.3, and etcd 3.7.4.
All runs shared one virtual machine, with 32 AMD EPYC cores and 128 GiB, which ran nothing else. 64 GiB of its memory was touched first.

There were three rounds, and each cell lists their runs in order. bbf081b1's drills played every build. **No answer was wrong in any run.** A round was:

1. f84e26c8 at the kubelet and at the store, and then 11023be at the store.
2. bbf081b1 at the kubelet and at the store.
3. Split etcd and the forwarding gateway at the kubelet, and then split etcd at the store.

## Beside f84e26c8

| | Events a second | CPU for an event | Latency |
|---|---|---|---|
| At the kubelet | The same: both store all | No gain. The gateway's median is 3% higher, and the store's 3% lower | The same, within the spread |
| At the store | The same: 98 to 100% | The same: 60 µs, against 58 to 61 | Lower in every pair |

**bbf081b1 carries no more than f84e26c8, and is no cheaper. At the store it answers sooner.** Both loads offer a fixed rate, so they do not show either build's limit.

## At the kubelet

15,000 client-go nodes offer 37,500 Events a second, and the gateway writes directly. The command is [that of 221207f6](timing-221207f6.md#at-the-kubelet).

| | f84e26c8 | bbf081b1 |
|---|---|---|
| Events stored/s | 37,526; 37,488; 37,493 | 37,477; 37,538; 37,494 |
| Events delivered/s, within the flood | 37,514; 37,486; 37,482 | 37,277; 37,385; 37,428 |
| Lease p99, ms | **28.3; 38.9; 34.8** | **27.9; 53.0; 30.3** |
| The probes' lease p99, ms | 16.1; 47.4; 25.9 | 16.9; 39.2; 26.6 |
| Quiet p99, ms | 41; 58; 48 | 46; **115;** 46 |
| The gateway's cores, of 11 shared with the apiserver | 4.22; 4.22; 4.02 | 4.34; 4.19; 4.38 |
| That for each Event, µs | 112; 113; 107 | 116; 112; 117 |
| The store's cores, of 6 | 3.79; 3.96; 3.78 | 3.74; 3.67; 3.68 |
| That for each Event, µs | 101; 106; 101 | 100; 98; 98 |
| The apiserver's cores | 2.76; 2.83; 2.65 | 2.72; 2.61; 2.63 |
| The nodes' cores, of 15 | 12.0; 12.0; 11.8 | 11.9; 11.8; 11.9 |
| Cores withheld, start-up included | 0; 0.24; 0.39 | 0.06; 0.13; 0.01 |

Bold misses the gate of 25 ms, or the quiet namespace's aim of 100 ms. Every renewal was stored, and none was forwarded. In f84e26c8's second run the drill said that its own probes lacked a core.

Pair by pair, the gateway took 3% more, 1% less and 9% more CPU for an Event, and the store 1, 7 and 3% less. Together they took 209 to 216 µs, against 208 to 218.
So the gateway is probably still a little dearer, though by less than [fc4a5772's 9 to 11%](timing-fc4a5772.md#at-the-kubelet).
In every pair bbf081b1 delivered 0.1 to 0.6% fewer Events within the flood's seconds. The rest came after it. We did not look for the cause.

**[Another machine's runs](cheaper-events.md#on-32-quiet-cores) were worse.** There 27faf81d, whose direct writes are the same code, stored only 29,100 to 35,700 a second, at 123 to 132 µs, while f84e26c8 stored all.
That host withheld 0.8 to 3 cores from the newer build, and about 0.2 from the older. The loss did not recur here, with at most 0.13 withheld. No run shows whether bbf081b1 bears a busy host as well as f84e26c8 does.

### Forwarding, and split etcd

```sh
drill='keyspace-gateway drill --json --nodes 15000 --flood 25s --recovery 60s --store-cpus 0-7 --apiserver-cpus 8-21'
taskset -c 22-31 $drill --gateway-cpus 8-21
taskset -c 22-31 $drill --gateways 0 --etcd bin/etcd
```

| | bbf081b1, forwarding | Split etcd |
|---|---|---|
| Events stored/s | 2,379; 2,907; 1,948 | 3,354; 3,436; 3,176 |
| Events delivered/s | 2,380; 2,907; 1,952 | 3,351; 3,425; 3,169 |
| Lease p99, ms | 93; 20.4; **174** | **643; 860; 610** |
| Quiet p99, ms | 132; 25; 2,073 | 10,000, the deadline |
| Quiet Events stored, % | At least 99.9 | 86; 87; 86 |
| The apiserver's cores, of 14 | 8.8; 8.9; 7.7 | 12.4; 12.2; 12.3 |
| That for each Event, ms | 3.7; 3.0; 3.9 | 3.7; 3.6; 3.9 |
| The gateway's cores | 1.21; 1.18; 1.15 | |
| The store's cores, of 8 | 3.8; 3.6; 3.4 | 6.1; 6.0; 6.1 |
| The nodes' cores, of 10 | 5.4; 5.2; 5.3 | 4.1; 4.1; 4.2 |
| Cores withheld, start-up included | 2.1; 0.02; 5.5 | 0.07; 0.31; 0.42 |

Bold broke the promise of 100 ms. No renewal failed.

**The forwarding gateway broke the promise once, with 5.5 cores withheld, and stored fewer Events than etcd in every round.** The host withheld more in two of its runs than in any other run here, and we do not know why.
Its one undisturbed run met the gate, but stored 2,907 a second, where [29497ab6's two](timing-29497ab6.md#at-the-kubelet) stored 3,485 and 3,729 on another machine, with about two more of the apiserver's cores busy.
f84e26c8 was not timed in this form, so we cannot say whether the build or the machine did that.

## The whole rollout, at the store

The drill's own client offers 150,000 events a second. The command is [that of 221207f6](timing-221207f6.md#the-whole-rollout-at-the-store), with seed 1. Split etcd got the load `tenth`: 15,000 a second, with no pods and two apiservers.

| | f84e26c8 | bbf081b1 | 11023be | Split etcd, at a tenth |
|---|---|---|---|---|
| Thousands of events stored and delivered/s | 150; 146.3; 148.0 | 150; 146.4; 149.2 | 13.7; 16.3; 10.1 | 5.5; 4.9; 4.7 |
| Thousands stored/s | The same | The same | 37.4; 59.9; 26.9 | 7.8; 7.9; 5.7 |
| Get p99, ms | 147; 218; 126 | 83; 88; 73 | 1,556; 1,270; 3,146 | 2,163; 3,670; 3,228 |
| Write p50, ms | 71; 138; 78 | 53; 66; 50 | 1,368; 1,114; 3,080 | 1,450; 635; 2,572 |
| Write p99, ms | 212; 377; 319 | 159; 299; 201 | 1,614; 1,655; 4,555 | 3,277; 4,047; 4,915 |
| Delivery p99, ms | 354; 565; 350 | 223; 328; 239 | 10,748; 17,695; 14,549 | 6,488; 8,716; 5,243 |
| CPU for each event, µs | 61.0; 60.6; 58.0 | 60.3; 60.4; 60.3 | 188; 131; 221 | 926; 893; 1,183 |
| Quiet tenant's p99, ms | 84; 126; 84 | 79; 101; 83 | 112; 358; 3,326 | 1,589; 1,004; 2,261 |
| Pod delivery p99, ms | 59; 79; 54 | 39; 39; 35 | 11,665; 11,928; 21,234 | |
| Lease write p99, ms | 10.6; 13.6; 11.5 | 10.5; 10.3; 10.5 | **68.1;** 20.4; 5.7 | **96; 92; 721** |
| The store's cores | 17.6; 17.1; 16.5 | 17.6; 17.3; 17.5 | 13.4; 15.5; 14.7 | 10.3; 10.4; 10.3 |
| Cores withheld | 0; 0.5; 0 | 0; 0.1; 0 | 0.1; 1.0; 0 | 0; 0; 0.7 |

Bold missed the gate, and etcd's third run broke the promise. All stored every renewal. In its third run 11023be stored only 89% of the pods' writes.

One run of bbf081b1 came before the rounds, to warm the machine, and is not counted. It stored 148,300 a second at 63 µs each, with a p99 of 285 ms to write, 369 to deliver and 10.5 for leases.

**The [8% more CPU of fc4a5772](timing-fc4a5772.md#the-whole-rollout-at-the-store) is gone:** the pairs differ by -1, 0 and +4%. The medians of the p99s fell from 319 to 201 ms to write, and from 354 to 239 ms to deliver.
The write's ranges overlap, and f84e26c8 has had 110 to 438 ms on other machines, so that gain is not settled. Gets and pods' deliveries were quicker than in any of f84e26c8's three runs. No build met the aims of 50 ms to write and 100 ms to deliver.
