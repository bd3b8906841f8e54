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
