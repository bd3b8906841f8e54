# A gateway takes jitter for a full link

**Open.** Found by an independent tester, on 16336738, with a delay line that had no limit on its rate, no loss and no reordering.

**Seen.** 600 nodes reached the gateway by their own TCP connections, 40 to 80 ms away each way. They offered 600 Events a second, and watched 3,000 small changes a second. No renewal failed.

| | Changes' p99, in the worst 10 s | Events' p99 | A list | The link was called full for |
|---|--:|--:|--:|--:|
| Straight to the gateway | 9.7 s | 5.2 s, and only 56% were sent | 9.9 s | 66 s of 76 |
| With HAProxy beside the gateway | 0.16 s | 0.19 s | 0.4 s | 0.04 s |

It also showed with 25 to 45 ms. It did not with 5 ms of jitter, or with 2 to 3% loss alone. The strain was 0.87, which sends nodes away and tells the operator to add gateways.

**Cause.** `linkqueue/window.go` allows a socket's shortest trip ever, 4 ms of queue, and at most 12 ms of foreign delay. It cuts the window whenever the oldest mark is late, which with jitter is nearly always. At the floor of 64 KiB the whole gateway makes about 20 writes in a round trip.

**To try,** with the link's redesign: stop cutting once a cut has not lowered the delay, learn foreign delay with no cap, and scale the floor with the round trip. Nothing has been tried yet.

**Test.** `TestJitterOnAnIdleLinkHoldsNothingBack`, which is expected to fail.
