# Storms of every shape, and a rate for gets

This continues [gets-and-culprits.md](gets-and-culprits.md). Only two shapes of storm had been measured, and none beside split etcd.

## Method

Kubernetes was 1.34.3. Two drills ran at once, each on half of a virtual machine with 32 AMD EPYC cores. The storms follow each other, so each inherits the last one's memory. Growth is from readings to 0.1 GiB.

```sh
taskset -c 12-14 keyspace-gateway drill --json --apiservers 2 --nodes 600 --pods 8 --recovery 10s --apiserver-memory 10GiB \
  --store-cpus 0-2 --apiserver-cpus 3-8 --gateway-cpus 9-10 --controller-cpus 11 --probe-cpus 15 \
  --case agents:12s,cached-agents:12s,paging-agents:12s,selecting-agents:12s,custom-agents:12s,uncached-agents:12s,getting-agents:12s \
  --gateways 2 --direct events,leases    # or --gateways 0 --etcd bin/etcd
```

## First, with 300 nodes of 20 pods

This is b198b54d, with storms of 15 s, and one run each. The host withheld next to nothing. Each cell has Keyspace, and then split etcd. No watch broke, and no administrator's call failed.

| Storm | Most growth of an apiserver, % | Probes' lease p99, ms | Healthy statuses' p99, ms | Administrator's p99, ms |
|---|---|---|---|---|
| The aim | 50 | 25 | 2,000 | 500 |
| None | 0; 0 | 7; 20 | 24; 65 | 110; 116 |
| All pods | 20; 15 | 7; **3,621** | 44; **7,963** | 47; **6,849** |
| From the cache | 11; **77** | 6; **3,391** | 44; **6,259** | 27; **4,391** |
| In pages | 14; 9 | **95; 586** | 618; **2,015** | 57; **2,212** |
| By a label | 12; 0 | 7; **28** | 42; 54 | 40; 31 |
| A custom resource | 0; **54** | 12; **1,991** | 34; **3,637** | 21; **2,605** |
| From the store | 36; 29 | 7; **393** | 77; 705 | 49; **668** |
| Small gets | 12; 16 | 21; **154** | 70; 383 | 54; 264 |

The 95 ms were [the drill's own](what-the-drills-nodes-cost.md#a-storm-that-measured-the-drill). The gets were the worst of ours: 6,300 a second took 5.7 of the apiservers' 6 cores, 2.4 of the store's 3, and 1.7 of the gateways' 2.
Renewals need no apiserver, but share the other two, which is probably where the 45 to 58 ms of the last entry came from.

## A rate for gets

| Option | Verdict |
|---|---|
| Fewer under way | A get takes 2 ms, so a handful fill the cores. And a slow store would then starve the user |
| Seats that follow the gets' own time | That time rises only once the cores are nearly full. It shortens the queue, and frees nothing |
| Refuse past a rate | Callers that wait out Retry-After come back together, and fill the cores in bursts |
| **A get past the rate keeps its place for a while after its answer** | Chosen. The user's next gets wait in the queue that exists, with its fairness among pods and its 429, and reach the apiservers evenly |

The other three were judged on paper. The rate is 1,000 a second for each apiserver, over all resources, which is about one of its cores. A large object counts as up to eight, and a burst may have a second's worth at once.
The price is that a user cannot have more, even of idle apiservers. Kubernetes' controllers ask for 20 to 50 a second by default.

## Then, with 600 nodes

This is 3ede7b03, three times, and split etcd once. **The host withheld three of the machine's cores on average, so every time here is too long, by an unknown amount.** In all four runs no watch broke, no administrator's call failed, and no answer was wrong.

| Storm | Most growth, %: the worst run; etcd | Probes' lease p99, ms | etcd | Statuses' p99, ms: the worst run; etcd | Administrator's p99, ms: the same |
|---|---|---|--:|---|---|
| All pods | 20; **150** | **104; 68; 27** | **13,828** | 258; **16,056** | 204; **10,486** |
| From the cache | 13; 14 | **49; 56; 28** | **11,469** | 387; **10,355** | 139; **2,720** |
| In pages | 25; 21 | **48; 47;** 22 | **4,719** | 399; **9,372** | 186; **5,276** |
| By a label | 6; 0 | **60; 77; 29** | **239** | 408; 367 | 143; 237 |
| A custom resource | 19; **57** | **48; 40; 36** | **2,376** | 354; **4,489** | 138; **3,457** |
| From the store | 33; 20 | **37; 38; 27** | **573** | 438; 1,098 | 112; **586** |
| Small gets | 0; 0 | **48; 43; 39** | **299** | 676; 506 | 153; 379 |

Every aim but the lease's is met in all three runs. That one has to be measured again on a sound host. The gets now came at 2,150 a second, and the apiservers used 3.9 to 4.3 of their 6 cores.

## Alone on the machine, beside split etcd

This is fa530fa4. Keyspace and split etcd took turns, three times each, on 32 AMD EPYC cores that ran nothing else. 56 GiB of the memory was touched first.
The host withheld at most 0.02 cores from Keyspace's runs, and 0.13, 0.02 and 0.04 from etcd's. With etcd the apiservers also got the gateways' four cores. The cases are those above, after `calm:6s`.

```sh
taskset -c 24-30 keyspace-gateway drill --json --apiservers 2 --nodes 600 --pods 8 --recovery 10s --apiserver-memory 10GiB --case CASES \
  --store-cpus 0-5 --controller-cpus 22-23 --probe-cpus 31 \
  --gateways 2 --direct events,leases --apiserver-cpus 6-17 --gateway-cpus 18-21    # or --gateways 0 --etcd bin/etcd --apiserver-cpus 6-21
```

| Keyspace | Most growth of an apiserver, % | Probes' lease p99, ms | All nodes' lease p99, ms | Healthy statuses' p99, ms | Administrator's p99, ms | Agents' reads |
|---|---|---|---|---|---|---|
| The aim | 50 | 25 | | 2,000 | 500 | |
| None | 0; 0; 0 | 17.7; 15.5; 12.5 | 24; 21; 13 | 72; 44; 26 | 47; 108; 14 | |
| All pods | 24; 23; 24 | 15.6; 18.0; 17.3 | 21; 32; 26 | 38; 43; 46 | 17; 17; 74 | 116; 118; 120 |
| From the cache | 14; 4; 5 | 13.0; 17.2; 7.4 | 27; 25; 18 | 48; 41; 50 | 16; 26; 19 | 116; 116; 124 |
| In pages | 12; 4; 4 | 24.3; 15.9; 20.7 | 33; 24; 28 | 75; 44; 42 | 18; 18; 19 | 0; 0; 0 |
| By a label | 0; 0; 0 | 20.9; 18.0; 16.6 | 29; 22; 23 | 60; 61; 52 | 16; 17; 21 | 7,116; 7,118; 7,129 |
| A custom resource | 12; 17; 7 | 18.8; 12.3; 10.9 | 20; 22; 24 | 38; 52; 39 | 16; 15; 15 | 112; 114; 113 |
| From the store | 36; 34; 37 | 11.8; 16.4; 17.8 | 20; 22; 24 | 40; 43; 38 | 108; 107; 24 | 96; 104; 93 |
| Small gets | 0; 0; 0 | 17.0; 12.9; 13.9 | 28; 19; 25 | 44; 39; 36 | 14; 25; 17 | 26,018; 25,922; 25,993 |

**Every aim is met in all 21 storms.** No watch broke, and no renewal, status or administrator's call failed. The lease's aim is judged at the probes, as in every drill with pods.
The other nodes share their cores with the agents, and were over 25 ms in 9 of the 21. The storms add little to either: with none the p99 was 13 to 24 ms.

| Split etcd | Most growth of an apiserver, % | Probes' lease p99, ms | All nodes' lease p99, ms | Healthy statuses' p99, ms | Administrator's p99, ms | Agents' reads |
|---|---|---|---|---|---|---|
| None | 3; 0; 0 | 19.2; 18.8; 20.6 | 23; 22; 32 | 40; 44; 60 | 12; 13; 24 | |
| All pods | **246; 250; 237** | **4,014; 3,441; 4,391** | 3,785; 3,424; 5,046 | **7,275; 4,948; 5,833** | **7,307; 1,843; 3,785** | 171; 228; 223 |
| From the cache | 28; 47; 45, **and then ended** | **7,733; 9,241; 10,224** | 8,520; 8,782; 8,716 | **17,039; 18,088; 10,682** | **8,716; 9,699; 11,797** | 82; 162; 172 |
| In pages | **64;** 49; **55** | **54; 40; 89** | 67; 51; 117 | 110; 80; 170 | 107; 68; 173 | 0; 0; 1 |
| By a label | 0; 0; 0 | 16.1; 19.8; 16.9 | 18; 25; 23 | 35; 38; 43 | 16; 110; 32 | 7,047; 7,082; 7,025 |
| A custom resource | **153; 301; 307** | **485; 379; 533** | 506; 459; 623 | 901; 807; 926 | **795;** 430; **598** | 280; 269; 269 |
| From the store | **81; 154; 63** | **208; 848; 250** | 231; 864; 274 | 365; 477; 451 | 356; 348; 311 | 172; 153; 175 |
| Small gets | 0; 0; 0 | **54; 128; 73** | 76; 116; 94 | 124; 179; 137 | 212; 132; 138 | 173,796; 163,706; 167,010 |

In the storm from the cache, which inherited the first one's memory, 2, 2 and 1 apiservers passed 10 GiB and were ended. So 26,058, 27,273 and 8,749 watches broke, and 7, 20 and 2 of the administrator's calls failed. No renewal failed.

**The price is the agents' own rate.** They got about half as many wide lists as with etcd, and a sixth of the gets. In those storms the apiservers used 4 to 7 of their 12 cores, and with etcd 13 or more of 16.

**bbf081b1 was played once,** on a machine whose host withheld about ten of its 32 cores. Memory grew by at most 31%, no watch broke, statuses' p99 was at most 0.56 s, and the administrator's 0.37 s, with no failure.
The probes' lease p99 was 25 to 165 ms, and 95 with no storm. So that run says nothing of the lease's aim, which rests on fa530fa4's runs.

## Calm reads

Ten agents each made ten small gets a second, for 15 s. f84e26c8 and this build took turns, three times, on six cores of a busy machine.

| Median, ms | f84e26c8 | Now |
|---|---|---|
| A get through the gateway | 4.4; 5.0; 5.6 | 4.8; 3.4; 4.4 |
| What the gateway adds to a list of namespaces on a new connection | 0.4; 0.1; 0.3 | 0.6; 0.2; 0.3 |

Then the same for 8 s, on eight cores of a quiet machine, with 27faf81d:

| Median, ms | f84e26c8 | 27faf81d |
|---|---|---|
| A get through the gateway | 3.7; 3.6; 3.3 | 3.5; 4.1; 3.5 |
| What the gateway adds to that list | 0.4; 0.4; 0.4 | 0.4; 0.3; 0.4 |

The aim of at most 1 ms more is met.

## Left

- No paging agent finished a list, here or on etcd. Their pages take turns, so all finish together, after longer than these storms lasted. Later pages could go first.
- Lists have no rate. One user's wide lists keep most of these apiservers' six cores busy, though nobody waits for them.
- Several users that flood gets have a core each.
