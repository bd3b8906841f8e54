# Screening a flood

**Problem.** On six cores, offered 600,000 events a second, the event routers took about 3 cores to refuse 570,000 and serve 32,000. That is 4 µs for a refusal, where a router on one core takes 1.8.
A refused call opened and closed a stream, read three clocks, and changed five counters that all cores share.

| Option | Verdict |
|---|---|
| Slow the offender by HTTP/2's flow control | Not built. An apiserver's tenants share a connection and its windows |
| Delay the refusals | Not built. The drill would stop sending at its limit of calls in flight, as an apiserver would, and a quiet tenant needs those same seats |
| **Refuse before there is a call** | Chosen |

Once a call has been told to retry later, the rest of that read passes a *screen*. It parses, routes and classifies each request with the code that handlers use, straight from the read buffer.
It looks at the flow's bar once for up to 64 like requests, and counts them together. What it does not refuse goes to its handler, and is parsed again there.

The same commit remembers header blocks that only name entries of the HPACK table. That was [dropped once](what-a-router-spends.md) as worth 2%, but it was a fifth of a refusal.
It does little for requests of stock clientv3, whose timeouts keep changing the table.

These are shares of a router's profile, turned into µs for each refusal. The store had two cores, and was offered 200,000 to 240,000 a second.

| | Headers | The rest, but for the socket and TLS | All |
|---|--:|--:|--:|
| Before | 0.35 | 1.2 | 1.8 |
| After | 0.04 | 0.5 | 0.75 |

In one run each, those two cores stored 20,200 a second before and 25,200 after.

Three more changes were each tried once there, and did not help: twice the credit, no thinning, and 1,536 gets under way in place of 8,192.

## On six cores

These are single runs of 5 to 7 s on a quiet machine, with 600,000 offered. The last row also has [pings that overlap](polling-a-flood.md#pings-that-overlap).

| | Stored a second | µs for each | Quiet p99, ms |
|---|---|---|---|
| Before | 31,000 | 128 | 255 |
| With polling, two runs | 32,000, 26,000 | 129, 148 | 154, 219 |
| With the screen too | 51,000 | 72 | 365 |

**Both targets are still missed:** 90,000, and 50 ms. The routers still took 2.4 cores, which is about twice what the figures above predict.
The flood's own p99 was 598 ms in its first second and 193 to 257 afterwards, so the quiet tenant's is probably set before the flood is known for one.
But on full cores even a write that does not queue takes 24 ms on average. Reaching 50 ms would mean pacing the flood so that cores stay idle, which is untried.
