# Seventy-five minutes at the byte budget

`events-full` with Kubernetes' real TTL of 3,660 s, on an early build (4204b64) and a busy shared machine, at 4% of full size: 240 renewals and
6,000 events a second over 10 namespaces, into a budget of 512 MiB. The ten-minute run in the manual is the one at full rate.

- The budget filled in 170 s. The flood was refused until its first events expired, at 3,667 s, and filled it again by 3,899 s. Nothing was done to it.
- All 1,081,921 renewals were stored, with a p99 of 9.0 ms. No process restarted, no key went early, and the replica that we watched peaked at 869 MiB.
- **How long the offender stays refused.** It was still refused a minute after the flood, which is as long as we watched. By the TTL that would end at
  about 7,330 s, 47 minutes after the flood. `purge-events` ended it as soon as it had run.
- **The quiet tenant lost 46% of its events**, from 1,582 s on. This misses the target, and is not fixed.

## Why the quiet tenant was refused

At 10 events a second it held about 13 MB by then, where an equal share is 46. The last tenth of the budget is for tenants below the mean, but with
Zipf traffic most *flooding* namespaces are below the mean too. They used that tenth within seconds, until the limit had fallen to what the smallest of
them held. The quiet tenant reached the same limit 23 minutes later. The simulation had equal flooders and a quiet tenant that did not grow.

Bytes that were acknowledged cannot be taken back, so holdings alone cannot tell a small flooder from a quiet tenant in time. What would: give out the last
tenth by *rate*, so that it lasts one TTL. That needs each tenant's growth at the leader, which the state does not keep.
