# What the bug fixes cost the main job, at 4ad84376

fa530fa4 and 4ad84376 ran in turn, three times each, on a virtual machine with 32 AMD EPYC cores that ran nothing else. 4ad84376's drills played both, and every run exited 0, so no answer was wrong.
4ad84376 has [the speed-ups of bbf081b1](timing-bbf081b1.md) as well as the fixes, so this does not divide the two. Later fixes were not timed.

At the store it was `keyspace drill rig --seed 7`, with at most 0.06 cores withheld. At the kubelet it was [the usual flood](timing-221207f6.md#at-the-kubelet): 15,000 nodes offer 37,500 Events a second.

| | fa530fa4 | 4ad84376 |
|---|---|---|
| At the store: CPU for each stored event, µs | 77; 67; 66 | 64; 67; 64 |
| Its lease p99, ms | 20.7; 11.5; 12.0 | 13.6; 13.5; 13.8 |
| At the kubelet: Events stored/s | 37,508; 37,467; **34,206** | **36,505;** 37,515; 37,495 |
| Their median time, ms | 14.5; 14.2; **145** | **76;** 13.6; 13.4 |
| Lease p99, ms | 31.2; 27.0; 29.2 | 25.6; 25.5; 26.4 |

No renewal failed or was forwarded. So the stricter rule for findings stopped no renewal in a flood, and the digest of history shows in no figure.

- The store's lease p99 was 2 ms higher in two pairs of three. We did not look for the cause.
- **Each build had one run in which Events were held back,** with a median of 76 or 145 ms. So that is not new. The link may have been taken for full, as it was once before on loopback, but we kept too little of the reports to say.
- The store's rate was not kept either.
