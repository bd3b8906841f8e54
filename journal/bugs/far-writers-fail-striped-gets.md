# Far clients' writes made gets of a striped shard fail

**Found by** reading [the fix that lets far clients write](far-client-cannot-write.md), and then with real processes.

**How it showed.** Four clients, 1.1 to 1.5 s away, made puts and grants on a striped shard. Some of the near clients' gets ended with "no leader".

**Cause.** For a linearizable read, a stripe asks its ordering group what it has missed, and gave up after 1 s. That group may hold a read for 2 s for a far client's write, or for 1 s for a lender.
The router then sent the read again, and it waited for the stripe's own far writers once more.

**Fix.** The stripe waits up to 7 s, as a router does. It still stops when the ordering group changes its leader or has none.

| On a crowded machine, with 3 to 8 stripes | Gets failed before | Now | Slowest get before and now |
|---|---|---|---|
| One far client, six runs of 25 s | 0 of 1,856 | 0 of 1,724 | 9.0 and 7.5 s |
| Four far clients, six runs of 45 s | 21 of 316 | 0 of 347 | 19.2 and 13.8 s |

So one far client did not show it. In the runs with four, far writes were often refused or timed out, before and after.

**Test.** `TestAStripeAnswersReadsThatItsOrderingGroupHolds`.

**Cost.** None was measured. A get beside such clients is still slow, since it waits for their turns in each stripe and in the ordering group, once to settle the stripes and once to read.
