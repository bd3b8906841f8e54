# What CI needs of its host

**Problem.** A run failed 17 tests after 4,134 s, on code whose tests had just passed. Runs had also grown from 36 minutes to between 58 and 69.

## The failures

Eleven were in `internal/replica`, and ten of those fail on a disk with 300 MB free, since they asked the real disk for its room. So a full disk was the first guess.
The output that was kept points more to a starved host. It withheld up to 60% of the cores, loading an empty snapshot took 0.3 s, and leaders fell silent for seconds. Half a million Events were stored later in the same run. We cannot rule either out, and dealt with both where we could.

| Test | What was done |
|---|---|
| The eleven | Each replica has a disk of the test's own size, whose free space is that less its own files. That alone was not enough: they write up to 800 MB, and one still failed on a real disk with 300 MB free. So their files are in memory if `/dev/shm` has 4 GiB, which also spares them a slow disk. All eleven then passed there |
| `TestASocketIsHeldBackOnlyWhileItsPeerLags` | By reading, the test's own race. It counted 16 MiB and then allocated them, and a socket that is quiet for 50 ms is no longer watched. It now counts once they flow |
| `TestPromise` | All 15 plays had cores withheld, and the last stands. Nothing was changed: a host that withholds 60% for a quarter of an hour still fails it |
| `TestClosedLoopClientsAreNotRefused`, `TestSlowFollowerDoesNotDelayAFailover`, `TestRelayFailsAndNoWriteDoes`, `TestReplicasOfAnEarlierReleaseAreAlikeWhereverTheirSnapshotsEnd` | Their output was not kept, and they have not failed since. Unexplained |

Four more tests failed now and then on busy cores while bugs were being fixed. `stopSealed` renamed a machine while another replica still read it. Two tests of served watches lasted long enough for a bookmark to fall due.
`TestRecoverNoticesAVoterThatOnlyALogHas` failed 9 of 24 on a real bug. Those are fixed. [One failure of `TestCheckComparesMoreThanKeys`](bugs/a-stripes-replica-is-rebuilt-over-and-over.md) is not.

## Room and time

A run of 118f9ece was sampled every 10 s, with warm caches and other work beside it at the lowest priority. It took 13.6 GB of `TMPDIR` at its peak, and under 1.9 GB of `/dev/shm`.
No stage left more than 32 KB in `TMPDIR`. Tests do leave files of a few bytes in `/dev/shm`, which `.ci/run` cannot tell from those of a real cluster, and so leaves alone.
`.ci/run` now asks for 20 and 2 GiB before it starts, and removes each stage's files.

| Stage | Its lanes, in s |
|---|---|
| Builds and linters | 60 |
| `test-long`; `test-kubernetes` | 477; 635 |
| `test-machines`; `test-operate`; `test-packages` and `test` | 717; 628; 794 |
| `test-conformance` and `test-newest`; `test-simulations` | 335; 670 |
| `test-promise` | 178 |

That is 39 minutes. The long runs were slow for two other reasons: cold caches add about 220 s, and a starved host has the two timed tests played again, which took 978 s for one of them, against 55.
No lane was changed. Moving the simulations beside the builds would save about 80 s, by arithmetic.
