# Every timed run of a2c29a8e

[The manual](../docs/performance.md) gives the ranges and the method. Each cell here lists three runs in their order. Builds took turns, and each set had a new machine of 32 cores.
No answer was wrong in any run, and every renewal was stored.

## At the kubelet

| | Events stored/s | Lease p99, ms | Quiet p99, ms | Cores withheld, start-up included |
|---|---|---|---|---|
| Direct | 37,378; 37,487; 37,525 | 29.8; 45.8; 30.5 | 45; 69; 53 | 0; 0.2; 0.1 |
| Forwarding | 2,576; 3,299; 3,496 | 47.9; 27.1; 26.5 | 33; 31; 28 | 1.6; 0.3; 0.1 |
| Split etcd | 2,218; 3,013; 3,425 | 1,262; 967; 520 | 10,000 | 1.0; 0.1; 0 |

With direct writes, the probes' lease p99 was 20.7, 24.2 and 21.6 ms, and the gateway used 4.5, 4.6 and 4.5 cores.

## At the store

A lease p99 below is the write's, over the whole run. The gate also judges deliveries and the flood's seconds alone, so a run can miss it with a lower figure. Bold marks those that missed.

| Load | Thousands of events/s | Write p99, ms | µs each | Pod delivery p99, ms | Lease p99, ms | Cores withheld |
|---|---|---|---|---|---|---|
| `rollout` | 150; 150; 150 | 279; 245; 123 | 55; 56; 54 | 71; 78; 51 | 12.4; 12.9; 9.1 | 0.1; 0.6; 0 |
| `rollout`, 5fccd61 | 57; 44; 63 | 684; 901; 827 | 144; 158; 130 | 96; 130; 79 | 11.8; **22.7**; 8.8 | 1.1; 5.6; 0.1 |
| `stripes` | 149.6; 150; 150 | 414; 239; 133 | 68; 66; 67 | 131; 78; 69 | 11.8; 12.1; 10.2 | 0.1; 0.4; 0.1 |
| `six-cores` | 82; 85; 100 | 532; 514; 217 | 46; 45; 39 | | 9.0; **9.3**; 8.3 | 0; 0; 0 |
| `encrypted` | 38; 71; 67 | 852; 631; 483 | 106; 77; 76 | 1,114; 89; 162 | **25.9**; 15.4; 13.5 | 5.9; 0.2; 0 |

### On a disturbed machine

| Load | Thousands of events/s | Write p99, ms | µs each | Pod delivery p99, ms | Lease p99, ms | Cores withheld |
|---|---|---|---|---|---|---|
| `six-cores-x6` | 47; 46; 38 | 1,368; 958; 909 | 78; 77; 85 | | 9.2; **10.8**; **11.5** | 0.1; 0.3; 1.5 |
| `leases`, on 1.7, 1.1 and 1.3 cores | | | | | **48.4**; 7.1; 7.5 | 5.8; 0; 0 |
| `flat-out` | 129; 185; 193 | 848; 399; 434 | 74; 64; 60 | | **32.6**; 14.8; **35.1** | 8.6; 1.6; 4.0 |
| `pod-job` | | | | 4,882; 283; 55 | **188**; 7.5; 16.3 | 20.3; 0; 4.8 |
| `killed` | 92; 131; 109 | 2,654; 586; 635 | 72; 62; 66 | 991; 91; 406 | **59.9**; 17.9; **36.1** | 6.5; 0.5; 5.3 |
| `paused` | 126; 123; 108 | 774; 659; 791 | 61; 62; 61 | 113; 121; 156 | 15.4; 22.7; **25.7** | 1.5; 1.3; 5.4 |
| `creates` | 149; 150; 149 | 195; 190; 230 | 45; 40; 43 | | **28.7**; 14.9; **27.3** | 5.7; 0.9; 7.1 |
| `creates`, 5fccd61 | 16; 147; 150 | 1,843; 285; 34 | 194; 54; 47 | | **70.7**; 16.1; 8.8 | 16.9; 5.4; 0 |
| `encrypted`, 5fccd61 | 8; 22; 28 | 2,064; 2,048; 1,933 | 456; 256; 234 | 5,538; 8,389; 8,716 | **121**; **32.4**; **16.6** | 16.2; 6.9; 0 |

Two runs broke the lease promise: the first `pod-job`, at 193 ms in its flood and with 26% of its pod writes stored, and 5fccd61's first `encrypted`.
Event writes stopped for 296, 218 and 117 ms in `killed`, and for 325, 249 and 254 in `paused`.

### Five of those again, on a quiet one

A run with a core or more withheld is not worth comparing, so the manual has these.

| Load | Thousands of events/s | Write p99, ms | µs each | Pod delivery p99, ms | Lease p99, ms | Cores withheld |
|---|---|---|---|---|---|---|
| `flat-out` | 209; 234; 189 | 350; 295; 340 | 58; 54; 59 | | 9.6; 9.8; 9.1 | 0; 0.1; 0 |
| `pod-job` | | | | 134; 112; 30 | 7.6; 7.5; 7.6 | 0; 0; 0 |
| `pod-job`, 5fccd61 | | | | 30; 24; 26 | 7.1; 6.1; 6.4 | 0.3; 0; 0 |
| `killed` | 125; 143; 113 | 586; 416; 471 | 66; 57; 64 | 80; 83; 71 | 22.3; 13.9; 11.5 | 0.5; 0; 0 |
| `paused` | 137; 136; 129 | 545; 745; 655 | 57; 55; 59 | 75; 90; 243 | 10.4; 12.4; 12.5 | 0; 0.3; 0 |
| `creates` | 150; 150; 150 | 58; 34; 41 | 39; 34; 37 | | 10.3; 8.8; 9.7 | 0; 0; 0 |
| `creates`, 5fccd61 | 150; 150; 150 | 137; 113; 45 | 51; 51; 49 | | 9.9; 11.0; 7.8 | 0.2; 0; 0 |

The events that a fault cost were worth 2.3, 0.9 and 2.5 s of the flood in `killed`, and 1.4, 1.3 and 1.4 s in `paused`. The aim is 1 s.

The disturbed set made me suspect two regressions. That of the creates' p99 was not confirmed. **That of the pod job's deliveries was:** three of its four runs with nothing withheld took 112 to 283 ms.
The store used 7.5 to 8 cores for the job, where 5fccd61 used 12.5 to 13.1. I have not looked for the cause.

## A change of stripes

These are three runs of `scripts/restripe-drill.sh 2 4 100000`, which has no TLS. Each switched before its drill ended, and delivered every stored event.

| Cores withheld | Events stored | Write p99 | Slowest write | Lease p99 |
|--:|--:|--:|--:|--:|
| 0.9 | 96.5% | 664 ms | 2,425 ms | 62 ms |
| 0.7 | 97.7% | 532 ms | 1,917 ms | 30 ms |
| 0 | All | 86 ms | 239 ms | 11 ms |

Only the last met the aim that no write waits over 250 ms.

## A restore from an archive

In one run of `scripts/time-archive.sh restore`, with 0.1 cores withheld, 10 million objects made an archive of 1,852 MiB. It took 4.8 s to read, 8.0 s to extract, and 16.1 s more until the restored shard was healthy.
That is five times the reading, where the aim is twice.
