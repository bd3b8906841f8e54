# Seventy-five minutes at the byte budget

## At full rate

`events-full` with the real TTL of 3,660 s, at 1bb1291, on one virtual machine of 8 cores, five of them the store's. It had 6,000 renewals and 150,000 events
a second over 10 namespaces, and a budget of 2 GiB. The quiet tenant wrote 50 events a second, which is 7% of the budget in a TTL, where an equal share is 9%.

- **All 225,000 quiet events were stored.** So were all 27 million renewals, with a p99 of 12.5 ms; the generator was 6 ms late at p99.
- The flood was stored until 161 s, and again from 3,695 to 3,822 s, as its first events expired. Nothing was done to it.
- No process restarted, no key went early, an event replica peaked at 2,350 MiB, and all the data at 15 GB of disk.
- **How long the offender stays refused.** All ten namespaces had an event stored at our first try, 24 s after the flood. That is partly luck of the
  moment: the shard stood at the line, and quiet events were expiring. At the flood's rate they would be refused until about 7,360 s, 48 minutes after it; we did not wait.
- Five cores were too few. The event leader got a fifth of one, so three quarters of the refusals were for overload, and the quiet tenant's p99 was 745 ms.
  In eight seconds of the expiry, 60,909 of the flood's writes timed out.

## The first run

`events-full` with Kubernetes' real TTL of 3,660 s, on an early build (4204b64) and a busy shared machine, at 4% of full size: 240 renewals and
6,000 events a second over 10 namespaces, into a budget of 512 MiB.

- The budget filled in 170 s. The flood was refused until its first events expired, at 3,667 s, and filled it again by 3,899 s. Nothing was done to it.
- All 1,081,921 renewals were stored, with a p99 of 9.0 ms. No process restarted, no key went early, and the replica that we watched peaked at 869 MiB.
- **How long the offender stays refused.** It was still refused a minute after the flood, which is as long as we watched. By the TTL that would end at
  about 7,330 s, 47 minutes after the flood. `purge-events` ended it as soon as it had run.
- **The quiet tenant lost 46% of its events**, from 1,582 s on. [That is mended](the-end-of-the-budget.md).

### Why the quiet tenant was refused

At 10 events a second it held about 13 MB by then, where an equal share is 46. The last tenth of the budget is for tenants below the mean, but with
Zipf traffic most *flooding* namespaces are below the mean too. They used that tenth within seconds, until the limit had fallen to what the smallest of
them held. The quiet tenant reached the same limit 23 minutes later. The simulation had equal flooders and a quiet tenant that did not grow.
