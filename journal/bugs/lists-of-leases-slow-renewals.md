# Lists of TTL leases slow renewals

**Found by** an independent tester, with 200 callers that listed 200,000 leases.

**Cause.** Each call first makes a cheap try, before it waits for its turn. That try gathered thousands of leases, gave up, and sorted them all the same.

**Fix.** The list is priced by the number of leases before it begins, and one that gives up sorts nothing. We know of no cost.

**Test.** `TestAListOfManyLeasesIsPricedBeforeItBegins`.

**Reruns.** In one run on a busy machine the renewals' p99 was 114 ms, where the tester saw 0.4 to 1.2 s. A later run on three shared cores gave 116 ms, and its control, which lists no leases, 102 ms. So those cores cannot tell whether anything is left of it.
Three later runs on three cores gave 26, 22 and 19 ms, and the control 24 ms, so we closed it.
