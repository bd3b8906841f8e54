# `recover` gave up on a striped shard with many leases

**Found by** an independent test of stripes.

**How it showed.** Each of 9 stripes had a dead replica through 200,000 grants and revokes, and was then recovered from it. `recover` exited 1, though the shard came back later. The ordering group took over 1 GiB.

**Cause.** The command waited 10 s for the stripes to rejoin, whatever they were doing. They took so long because the ordering group decoded all the grants and ends that it had kept, 400,000 for each stripe,
and queued each again as a directive. Each stripe then followed and logged them all. Loading a snapshot decoded the same lists, only to check them.

**Fix.** A change of leases is issued again only if one of the survivor's held entries comes after it. For the rest, the final list of live leases is enough, with one end for each ID that lives again.
The kept directives are decoded one at a time. The command waits for as long as a stripe's claim is neither taken nor refused and the ordering group has a leader.

| One run each, with all processes on 4 cores of a crowded machine | Before | Now |
|---|---|---|
| Until the shard was healthy | 44.5 s, and exit 1 | 4.8 s |
| The ordering group's peak memory | 1,237 MiB | 332 MiB |
| Loading its snapshot of about 40 MB, twice | 3.0 and 2.5 s | 1.5 and 1.0 s |

With 200,000 live leases, and the ordering group recovered too, two runs took 25 and 31 s and ended without an error. The group peaked at 473 and 579 MiB, against about 300 before the recovery.

**Tests.** `TestARejoiningStripeIsNotToldOfEveryLeaseThatCameAndWent`, `TestRecoverWaitsForAStripeWhileItsClaimIsWorkedOn`.

**Cost.** The command no longer ends by itself if a claim is never answered. It says every 10 s that it is safe to interrupt.
