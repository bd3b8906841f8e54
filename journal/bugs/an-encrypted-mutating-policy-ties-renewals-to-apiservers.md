# One encrypted MutatingAdmissionPolicy tied renewals to the apiservers

**Found by** an independent tester, with everything but Events and Leases encrypted. No rule had changed for 30 s, yet 10 s after the apiserver was killed a renewal got 503.

**Cause.** Three mirrors, one for each version of that API, read the same keys. An encrypted value is fetched once from an apiserver, and its revision then shows that it is unchanged.
The mirrors of the versions that are off got 404, never learnt that revision, and lived on those 404s.

**Fix.** One mirror, whose watcher tries each version. That also saves four reads of the store a second.

**Test.** The model's store now has such a policy, which its apiservers serve only in `v1beta1`. Both of its encrypted seeds fail on the old code. The tester's script showed the bug before, and passes now.

**Left.** An encrypted policy that stays in the store after its API is turned off in every version does the same, since no apiserver can then say what it holds.
