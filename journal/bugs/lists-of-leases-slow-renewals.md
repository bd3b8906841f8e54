# Lists of TTL leases slow renewals (partly open)

**Found by** an independent tester, with 200 callers that listed 200,000 leases.

**Cause.** Each call first makes a cheap try, before it waits for its turn. That try gathered thousands of leases, gave up, and sorted them all the same.

**Fix.** The list is priced by the number of leases before it begins, and one that gives up sorts nothing. We know of no cost.

**Test.** `TestAListOfManyLeasesIsPricedBeforeItBegins`.

**What remains.** In one run on a busy machine the renewals' p99 was 114 ms, where the tester saw 0.4 to 1.2 s. We have not found what takes the rest.
