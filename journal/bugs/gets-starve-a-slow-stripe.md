# Gets kept a stripe with slow disks from ever writing

**Fixed for commits of up to 2 s, and open beyond that.** It came with [the fix that has a get settle every stripe](read-of-one-stripe-settles-no-other.md).

**Found by** an independent test of that fix.

**How it showed.** Every sync of one stripe took 1.7 s, and one client got a key of another. The slow stripe stored 0 of 32 puts. Without the gets it stored nearly all.

**Cause.** A stripe reported only when it committed, and a get has one excluded that has not reported for 1.5 s. So it was excluded between any two commits, and skipped every write.

**Fix.** For 10 s after a commit that took 1 to 2 s, a stripe's leader repeats its report every 0.4 s, until it has waited 2 s for a commit. The ordering group's rules are unchanged.

| Option | Result |
|---|---|
| Always report while waiting | Not built: a stripe whose disks hang would never be excluded |
| Report for up to 3.5 or 4.8 s | With syncs of 2.2 s the stripe stored 27 of 43 and 22 of 41 puts. But once it was in, 5 of 5 gets of the other stripe's key failed, in both runs. That is worse than the bug |

With syncs of 1.7 s the stripe now stored 39 of 47 puts in 55 s, and 11 of 21 in 25 s. No get failed.

**One late commit undid that**, as the fix's own test showed on a crowded machine. A commit of over 2 s ended the reports, and after an exclusion a stripe needs about five timely commits in a row to store a write.
The stripe now goes by a running mean of about eight commits. With a random 0.2 s on average added to each sync of 1.7 s, the test's put was stored 12 to 34 s into it before, and 10 to 19 s now, in 9 runs each.
A first comparison overloaded the disk, so that commits took up to 5 s for long stretches. There the old rule missed the test's 60 s in 2 of 12 runs. The new one missed it in none of 11, and a twelfth cluster never became ready.

**Still open.** A stripe whose commits usually take over 2 s stores nothing while linearizable gets go on. A full fix must let a get settle a stripe without waiting for its commits. These designs were worked through, and none was built:

| Design | Obstacle |
|---|---|
| Reserve revisions for the entries that are not yet committed | Watches of ranges would wait for each of the slow stripe's commits, and for ever if it then hung |
| Have routers confirm that no write in the stripe's log has been given up | One that has been given up still forces an exclusion, and at such a pace many time out |
| Skip only the writes that have been given up | The likely fix. Routers must confirm each logged write after every exclusion, and a directive must name single commands, so it changes how writes are sent, held and recovered |

Any design that lets an exclusion end without a skip must also replace the rule by which [a recovery knows that one is in force](order-recovery-runs-a-settled-write.md).

**The test depended on the machine's disk.** Its switch added 1.7 s to each real sync, so a disk that took 0.3 s itself put the stripe into the open case. The switch now makes a sync take 1.7 s in all.
The test and its limits are unchanged. With real syncs of 0.6 s it failed in 1 run of 1 before, and passes in 2 of 2. It still fails if the stripe does not report between commits.

**Tests.** `TestGetsDoNotKeepASlowStripeFromWriting` in `conformance/faults`. It also marks the delay of gets as a known bug. The tests of the reports went with the reports.

**Cost.** Linearizable gets of all keys wait some seconds for such a stripe. If it then hangs, it is excluded after 3.5 s and not 1.5. Its first writes after it turns slow may still be skipped.

## With permits (still open)

[Permits](../permits-and-the-floor.md) have since replaced exclusions and the repeated reports. A get now waits up to 5.5 s for a write that was given up, or 0.5 s once its stripe has run nothing for 2.3 s.
It then costs a floor, which skips everybody's writes of that age. So one limit trades the gets' delay against the stripe's writes.

Both limits were tried, in one run each on two cores. One of two stripes had slow syncs, under the fault tests' load of 20 calls a second. One client got a key of the other stripe, and one put a key of the slow one each second, waiting 10 s.
In the second 20 s, another also gave up a put each second.

| Sync | Limits | Patient puts stored, in each 20 s | Slowest get |
|---|---|---|---|
| 1.7 s | As they are | 20 of 20, 20 of 20 | 5.1 s |
| 1.7 s | A get waits 0.5 s | 0 of 20, 0 of 21 | 1.5 s |
| 2.5 s | As they are | 0 of 20, 0 of 20 | 9.8 s |
| 2.5 s | A stripe counts as stopped after 5 s | 12 of 20, 20 of 20 | 9.9 s |

Neither was kept. The first starves the stripe. The second mends only its writes, and by reading it lets a stripe that hangs hold all gets for twice as long.

Skipping only the writes that were given up is still the likely fix, and is still not built. To skip whole entries would not do, since a slow stripe gathers many clients' writes into each.
So routers must name single commands, the ordering group and every stripe must keep those names as they keep floors, and a recovery and a change of stripes must honour them.
