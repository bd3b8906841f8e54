# Lists of TTL leases slow renewals

**Found by** an independent tester, with 200 callers that listed 200,000 leases.

**Cause.** Each call first makes a cheap try, before it waits for its turn. That try gathered thousands of leases, gave up, and sorted them all the same.

**Fix.** The list is priced by the number of leases before it begins, and one that gives up sorts nothing. We know of no cost.

**Test.** `TestAListOfManyLeasesIsPricedBeforeItBegins`.

**Reruns.** In one run on a busy machine the renewals' p99 was 114 ms, where the tester saw 0.4 to 1.2 s. A later run on three shared cores gave 116 ms, and its control, which lists no leases, 102 ms. So those cores cannot tell whether anything is left of it.
Three later runs on three cores gave 26, 22 and 19 ms, and the control 24 ms, so we closed it.

## Closed too early

A later independent tester measured a p99 of 120 ms with eight cores.

**Cause.** A profile of the leader had 43% of its CPU in the walk over the leases, under the store's lock. Each lease is a miss of the cache, about 220 ns, and a step took 4,096 of them. So each time that the applier wanted the lock
it waited for about a millisecond, and gets waited behind it. The list also grew by copying, under the lock.

**Fix.** A step takes 256 leases, in every walk over them. The list and the reply get their room once, with no lock held. We know of no cost: as many lists were answered as before.

**Test.** `TestAListOfManyLeasesLetsTheWriterInOften` counted 3 steps without it.

**Reruns,** on four cores of a busy machine. The 120 ms did not show there, and eight cores were not tried.

| | The renewals' p50, ms | p99, ms |
|---|---|---|
| Before | 8.3, 7.2, and 12.8 with a profiler | 33, 28, and 60 |
| After | 4.3, 3.8 | 19, 15 |
| The control, before | 2.7 | 7 |
