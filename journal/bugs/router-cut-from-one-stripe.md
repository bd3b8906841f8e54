# A router that could not reach one stripe failed the gets of all

It came with [the fix that has a get settle every stripe](read-of-one-stripe-settles-no-other.md).

**Found by** an independent test of that fix.

**How it showed.** A router's machine is cut from all three machines of one stripe, which still reports to the ordering group. 6 of 6 linearizable gets of another stripe's key ended with `no leader` after 7 s,
while puts of that key succeeded. Before that fix they took about 10 ms. A cut from the stripe's leader alone costs one pause of 1.4 s.

**Cause.** A get needs each stripe to answer or to be excluded, and the ordering group does not exclude one that reports.

**Options** that were not built:

| Option | Why not |
|---|---|
| Answer without that stripe | Its timed-out writes could then follow the get, which is the wrong answer that the fix removed |
| Exclude it although it reports | Each get through that router would make a healthy stripe skip its writes, for the clients of every router |
| Fail at once | The router would also fail gets whenever a stripe is merely slow |

**Fix.** The ordering group answers such a request with a ticket, and passes the ticket on in its answer to the stripe's next report. The stripe waits as for a linearizable read, and reports the ticket with
how far its log reaches. Once those entries have their revisions, the router's repeated request succeeds. No write is skipped. Tickets are never below the revision, so an answer from before a recovery passes for no later ticket.

**Tests.** `TestARouterThatIsCutFromOneStripeReadsTheOthers` in `conformance/faults`, whose get never succeeded before. `TestAStripeThatReportsIsAskedToSettle` in `internal/replica/state`, and `TestAGetGoesOnWhileAnotherStripeIsOutOfReach`.

**Cost.** Such a router's gets wait for the stripe's next report, and it sends the ordering group a command every 50 ms meanwhile.
