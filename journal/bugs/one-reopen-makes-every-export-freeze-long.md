# One reopen made every later export freeze long

**Found by** an independent tester, with the real programs. [Vouching for leases](../vouching-for-a-lease.md) had brought it in.

**How it showed.** With 100,000 leases of one Event each, a cluster that had once been reopened froze for 9.5 s in `export --snapshot` and 11.5 s in `--to`, against 1.0 s and 1.8 s in one that had not. At about 200,000, `--to` was called off at 20 s. No node can renew its Lease meanwhile.

**Cause.** The export vouched for each lease and part by reads of its own, in the freeze.

**Fix.** It takes a `leaseparts.Census`, with one read for each shard, and judges in memory. It vouches singly only where the home's list and the parts differ, since the order of the reads matters there.
The read is `OpLeasesInParts` with a body that adds the leases without parts. The last release ignores the body, so those leases are missing from its answer, and are vouched for singly.

**Result.** The tester's case froze for 1.7 s with `--snapshot` and 2.9 s with `--to`. Each is one run, on 4 cores of a busy machine.

**Cost.** Such a cluster's freeze still has two more reads of all leases in each shard than another's.

**Tests.** `TestAFreezeTakesNoReadForEachLease`, which counted 460 reads for 200 leases before, and `TestACensusNeverContradictsVouch`.
