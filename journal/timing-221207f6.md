# Every timed run of 221207f6

The first two sets are of 2046b857, which differs from 221207f6 only in one test and in prose. Kubernetes was 1.34.3.
The machines were virtual, with 32 AMD EPYC cores and 128 GiB, and ran nothing else. The first two sets shared one, and the others each had a new one.
Up to 64 GB of its memory was touched first. No run was discarded, so each machine's first is here too, and the host withheld the most in those.

Each cell lists three runs in their order. Where there are two builds, they took turns, the older first, and the newer one's drill played both. **No answer was wrong in any run.**

## At the kubelet

```sh
taskset -c 17-30 keyspace-gateway drill --json --keyspace BUILD/keyspace --gateway BUILD/keyspace-gateway --direct events,leases --nodes 15000 --flood 30s \
  --store-cpus 0-5 --apiserver-cpus 6-16 --gateway-cpus 6-16 --probe-cpus 31
```

| | f84e26c8 | 2046b857 |
|---|---|---|
| Events stored/s, of about 37,500 | 37,467; 37,497; 37,479 | 37,521; 37,441; 37,499 |
| Events delivered/s | 37,455; 37,490; 37,470 | 37,513; 37,426; 37,480 |
| Lease p99, ms | **40.2; 25.7; 25.5** | **31.9; 26.0;** 23.4 |
| The probes' lease p99, ms | 22.8; 13.1; 15.7 | 19.7; 17.7; 15.4 |
| Quiet p99, ms | 69; 35; 37 | 48; 38; 41 |
| The gateway's cores | 4.26; 4.17; 4.17 | 4.19; 4.21; 4.14 |
| That for each Event, µs | 114; 111; 111 | 112; 112; 110 |
| The store's cores | 4.21; 3.71; 3.83 | 3.63; 3.47; 3.40 |
| That for each Event, µs | 112; 99; 102 | 97; 93; 91 |
| The apiserver's cores | 3.00; 2.72; 2.73 | 2.75; 2.69; 2.65 |
| The nodes' cores, of 15 | 12.0; 11.9; 11.8 | 11.7; 11.7; 11.5 |
| Cores withheld, start-up included | 0.67; 0.01; 0.01 | 0.11; 0.01; 0.01 |

Bold misses the gate of 25 ms. Every renewal was stored, and none was forwarded. CPU for an Event is all that the role used in the flood, renewals included, divided by the Events stored.

Both builds store all that is offered, so this load does not show their limits. The lease p99 cannot be told apart. In the two quiet pairs the store used 6 and 11% less CPU.

## The whole rollout, at the store

```sh
KEYSPACE=bin/keyspace STORES=BUILD/keyspace SEEDS=1 scripts/compare-drill.sh rollout
```

Every run has seed 1. Each of the first two columns' runs followed that build's run at the kubelet.

| | f84e26c8 | 2046b857 | 11023be | 221207f6 |
|---|---|---|---|---|
| Thousands of events stored and delivered/s | 148.7; 150; 150 | 150; 146.8; 150 | 15.3; 8.1; 12.6 | 144.4; 150; 150 |
| Thousands stored/s | The same | The same | 49.4; 18.8; 41.9 | The same |
| Get p99, ms | 315; 75; 86 | 67; 80; 79 | 1,229; 2,916; 1,753 | 140; 86; 131 |
| Write p50, ms | 196; 47; 52 | 45; 58; 45 | 1,049; 2,605; 1,589 | 122; 58; 73 |
| Write p99, ms | 438; 110; 137 | 194; 285; 153 | 1,548; 5,964; 2,376 | 360; 159; 274 |
| Delivery p99, ms | 983; 164; 195 | 204; 418; 206 | 14,549; 11,993; 13,107 | 485; 193; 655 |
| CPU for each event, µs | 63.2; 58.3; 59.2 | 59.1; 61.7; 60.6 | 161; 339; 165 | 65.4; 60.7; 63.2 |
| Quiet tenant's p99, ms | 145; 47; 58 | 65; 77; 63 | 369; 5,014; 553 | 173; 78; 121 |
| Pod delivery p99, ms | 77; 41; 46 | 35; 39; 35 | 11,796; 20,578; 11,600 | 60; 44; 51 |
| Lease write p99, ms | 13.7; 9.1; 9.3 | 9.3; 9.7; 10.5 | 18.2; **132; 169** | 16.3; 10.2; 11.1 |
| The store's cores | 17.9; 16.9; 17.1 | 17.4; 17.8; 17.7 | 15.6; 9.6; 13.5 | 18.1; 17.8; 18.3 |
| Cores withheld | 0.6; 0; 0 | 0; 0; 0 | 1.2; 0.2; 0.1 | 1.0; 0.1; 0.1 |

Bold broke the promise of 100 ms. All other runs held the gate, and all stored every renewal. In its second run 11023be stored only 46% of the pods' writes.

**The new build is no faster than f84e26c8 here, and may be a little slower.** In the two pairs with nothing withheld, it used 6 and 2% more CPU for an event, its write p99 was higher, and once it stored only 98% of the events.
Two pairs do not settle that, and we did not look for a cause. No build met the aims of 50 ms to write and 100 ms to deliver.

## Faults, with 1,000 nodes of 20 pods

This is 221207f6 alone. The nodes hold 51,800 watches. The host withheld at most 0.05 cores.

```sh
taskset -c 24-30 keyspace-gateway drill --json --apiservers 2 --gateways 2 --direct events,leases --nodes 1000 --recovery 40s \
  --store-cpus 0-4 --apiserver-cpus 5-16 --gateway-cpus 17-20 --controller-cpus 21-23 --probe-cpus 31 \
  --case calm:5s,killed-apiserver:10s,restarted-gateway:30s,frozen-apiservers:25s
```

| | Calm | An apiserver killed | A gateway restarted | Apiservers frozen for 20 s |
|---|---|---|---|---|
| Watches at the apiservers, at the case's end | 2,619; 2,646; 2,706 | 1,845; 1,862; 1,856 | 1,983; 1,944; 1,965 | 1,131; 1,312; 1,120 |
| Nodes' watches broken | 0; 0; 0 | **767; 774; 843** | 40,706; 28,603; 46,541 | 10,311; 22,681; 5,794 |
| Slowest to resume, s | | 0.15; 0.12; 0.12 | 1.7; 1.6; 1.6 | 10.1; 23.1; 10.4 |
| Relists by nodes | 0; 1; 0 | 0; 0; 0 | 67; 52; 74 | 46; 11; 10 |
| Lists at the apiservers, by anybody | 30; 31; 30 | 173; 174; 174 | 367; 338; 418 | 222; 170; 189 |
| The probes' lease p99, ms | 7.2; 9.9; 9.0 | 10.4; 7.2; 7.2 | 15.7; 10.8; 11.5 | 7.3; 7.8; 6.6 |
| All nodes' lease p99, ms | 18.4; 18.9; 20.5 | 19.8; 17.2; 10.6 | 27.4; 19.3; 17.3 | 13.9; 23.0; 11.1 |
| Recovery, s | 1; 1; 1 | 7; 7; 7 | 6; 1; 10 | 23; 26; 25 |
| Watches at the first gateway, at the case's end | 25,255; 25,735; 26,093 | The same | 14,855; 1,726; 19,826 | 24,748; 24,613; 25,262 |
| The apiservers' peak memory, summed, GB | 11.6; 12.3; 11.5 | 11.6; 11.9; 11.5 | 7.1; 6.9; 7.1 | 7.3; 7.2; 7.3 |

Every run passed all of the drill's checks. No renewal failed or was forwarded, and every watch was open at the end of each case.
[An earlier run of f84e26c8](nodes-with-pods-timed.md#all-cases-with-1000-nodes), with longer cases, had 51,880 watches at the apiservers, 26,574 broken by the kill, and 9,808 and 3,585 relists at the restart and the freeze.

- **Three aims were met in every run:** at most 3 watches at the apiservers for each node, under 500 lists at a gateway's restart, and under 500 in a freeze.
- **A killed apiserver still breaks 1.5 to 1.6% of the watches, where the aim is none.** We did not trace which. Half the nodes' watches of pods would explain only 500.
- **The freeze's broken watches are probably not its own.** The restart's case ended before the gateways were even again. In the freeze the first gateway gained 9,893, 22,887 and 5,436 watches, which is close to the number that broke.
  So some of the restart's lists may be counted under the freeze too. The two cases together had 589, 508 and 607. A longer restart, or a freeze by itself, would separate them.
- The watches at the apiservers fell from 2.6 to about 1.2 for each node during a run. We did not find out which ones went.
