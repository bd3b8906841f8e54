# Every timed run of 29497ab6

[The manual](../docs/performance.md) gives the ranges and the method. Each cell here lists three runs in their order. Each section had a new machine of 32 cores, most of whose memory was touched first.
At the store, a short run was also discarded. No answer was wrong in any run, and every renewal was stored.

## At the kubelet

The three forms took turns. Unlike in [a2c29a8e's runs](timing-a2c29a8e.md), Keyspace's apiserver has [no cache of Leases](a-storm-of-registrations.md).

| | Events stored/s | Lease p99, ms | Quiet p99, ms | Cores withheld, start-up included |
|---|---|---|---|---|
| Direct | 37,455; 37,479; 37,479 | 40.7; 30.5; 37.4 | 68; 39; 47 | 0.4; 0; 0 |
| Forwarding | 3,485; 2,370; 3,729 | 28.3; 56.3; 26.2 | 28; 35; 30 | 0.1; 0.9; 0 |
| Split etcd | 2,979; 3,168; 3,429 | 745; 1,032; 688 | 10,000 | 0; 0; 0 |

With direct writes, the probes' lease p99 was 22.1, 17.4 and 17.8 ms, and the gateway used 4.0, 3.9 and 3.9 cores. The nodes sent 1% of renewals over 13.4, 9.8 and 12.2 ms late.
With forwarding, the apiserver used 11.0, 10.2 and 10.7 cores.

## At the store

A lease p99 below is the write's, over the whole run. The gate also judges deliveries and the flood's seconds alone. Bold marks the runs that missed it.

| Load | Thousands of events stored and delivered/s | Write p99, ms | Delivery p99, ms | µs each | Pod delivery p99, ms | Lease p99, ms | Cores withheld |
|---|---|---|---|---|---|---|---|
| `rollout` | 150; 150; 150 | 264; 155; 234 | 377; 198; 479 | 59; 55; 56 | 74; 59; 80 | 12.0; 11.8; 11.5 | 0.1; 0.3; 0 |
| `pod-job` | | | | | 27; 48; 34 | 7.3; 15.0; 7.9 | 0; 1.5; 0.1 |
| `six-cores` | 97; 95; 85 | 489; 557; 541 | 500; 565; 561 | 43; 41; 46 | | 8.9; 9.0; 9.0 | 0; 0; 0 |
| `six-cores-x6` | 63; 60; 61 | 651; 582; 758 | 651; 578; 762 | 64; 62; 63 | | 8.8; 8.6; 8.2 | 0; 0.1; 0 |
| `stripes` | 142; 150; 119 | 500; 218; 565 | 2,343; 360; 3,457 | 72; 67; 73 | 144; 65; 168 | 20.5; 11.6; 17.0 | 0.3; 0.1; 0.3 |

The seeds were 647, 24345 and 23196. The quiet tenant's p99 in `six-cores-x6` was 115, 113 and 156 ms. The last run of `stripes` stored 134,000 a second.
5fccd61 was to take turns with these, but I called its own, older script, which played nothing.

## Stripes in turn with a2c29a8e, and three more loads

Those runs of `stripes` made me suspect a regression. It was not confirmed: a2c29a8e's deliveries also ran 2 s late, so its three earlier runs were lucky.

| Load | Thousands of events stored and delivered/s | Write p99, ms | Delivery p99, ms | µs each | Pod delivery p99, ms | Lease p99, ms | Cores withheld |
|---|---|---|---|---|---|---|---|
| `stripes`, a2c29a8e | 70; 150; 145 | 1,368; 420; 442 | 1,622; 2,277; 2,007 | 104; 64; 70 | 1,606; 92; 117 | **70.7**; 14.8; 12.2 | 9.5; 0; 0 |
| `stripes` | 73; 150; 150 | 827; 297; 173 | 852; 1,065; 232 | 102; 68; 68 | 350; 101; 63 | **43.8**; **80.9**; 10.9 | 9.5; 0; 0 |
| `256k-nodes` | 150; 150; 150 | 99; 97; 67 | 139; 150; 113 | 59; 56; 52 | | 12.7; 10.8; 10.9 | 0.1; 0; 0 |
| `flat-out` | 202; 198; 227 | 352; 360; 307 | 428; 389; 342 | 61; 61; 57 | | 10.1; 10.8; 10.7 | 0.1; 0; 0 |
| `killed` | 133; 137; 148 | 578; 514; 344 | 618; 549; 367 | 60; 62; 56 | 73; 90; 63 | 15.8; 14.8; 11.3 | 0.1; 0; 0 |

The seeds were 16593, 8430 and 31354, and for a2c29a8e 24352, 26400 and 20506.
**The second run of `stripes` had a lease p99 of 97 ms in its flood, with no core withheld.** I do not know why, and did not keep its report.
In `killed`, event writes stopped for 113, 127 and 82 ms. The events that the fault cost were worth 1.6, 1.3 and 0.3 s of the flood, where the aim is 1 s.

## The rollout in turn with 5fccd61, and the rest

| Load | Thousands of events stored and delivered/s | Write p99, ms | Delivery p99, ms | µs each | Pod delivery p99, ms | Lease p99, ms | Cores withheld |
|---|---|---|---|---|---|---|---|
| `rollout`, 5fccd61 | 45; 67; 66 | 1,008; 725; 623 | 1,028; 733; 627 | 151; 135; 140 | 145; 66; 66 | 16.6; 8.2; 8.2 | 3.3; 0; 0.1 |
| `rollout` | 146; 150; 150 | 549; 230; 111 | 2,572; 598; 169 | 59; 58; 55 | 96; 66; 52 | 17.7; 13.4; 9.9 | 2.5; 0; 0.1 |
| `creates` | 150; 150; 150 | 67; 52; 47 | 85; 75; 54 | 43; 38; 35 | | 12.0; 9.9; 8.1 | 0.3; 0; 0 |
| `leases`, on 1.2, 1.0 and 1.1 cores | | | | | | 7.3; 6.7; 6.9 | 0; 0; 0 |
| `paused` | 135; 139; 139 | 643; 569; 492 | 983; 647; 717 | 60; 56; 57 | 122; 105; 139 | 14.8; 12.5; 13.4 | 0.4; 0.1; 0.2 |
| `encrypted` | 82; 43; 77 | 532; 1,188; 733 | 549; 1,196; 918 | 80; 94; 74 | 170; 807; 336 | 13.8; 22.0; 12.7 | 0.5; 0; 0 |

Each run had its own seed. The first `rollout` stored all 150,000 a second. In `paused`, event writes stopped for 358, 283 and 292 ms, and the shortfalls were worth 1.7, 1.2 and 1.2 s.
Only `rollout` took turns with 5fccd61, and 11023be was not timed again.

| Script | Figure | Runs | Cores withheld |
|---|---|---|---|
| `scale-drill.sh` | Thousands of events stored/s on 12 stores | 281; 268; 334 | 0.2; 0.1; 0 |
| | Delivery p99, s | 4.3; 3.0; 3.9 | |
| | The routers' cores, of 13 | 11.7; 12.0; 12.2 | |
| `DURATION=32s restripe-drill.sh 2 4 100000` | Slowest write, ms | 165; 141; 140 | 0.1; 0; 0 |
| | Write p99, ms | 62; 54; 51 | |
| | Lease p99, ms | 6.4; 5.6; 5.2 | |
| `time-archive.sh cost` | Thousands of events/s with no backup | 93; 114; 131 | 0; 0; 0 |
| | With one | 102; 117; 123 | |
| | Lease p99 with no backup, ms | 9.9; 9.4; 9.6 | |
| | With one | 9.7; 11.4; 9.6 | |

I cut the figures for three stores from the output of `scale-drill.sh` by mistake, so these runs give no ratio. Each change of stripes ended before its drill did, and every event was stored and delivered.
