# Tests that fail now and then

**Problem.** CI failed on a race that had never shown before, and took 33 minutes. It has several hundred tests of real clusters, so a failure that each has once in a thousand runs is common.

## How we looked

All runs had four cores of a busy machine.

| Condition | What ran | What it found |
|---|---|---|
| Beside a flood and a control plane | The operating tests, once | One starved set-up |
| Disks in memory, and the test's process stopped for up to 0.4 s at a time, so that clusters ran ahead of it | The 152 operating tests in changed files | `recover --catalog` was refused for 2.5 s after the leader's death |
| Four cores where they want more | Eight tests of whole machines | A race in the test of a flapping machine |
| The race detector, with many packages at once | Every package once, and 24 that use real time six more times | [A lost wake-up in the gateway](bugs/a-bell-that-did-not-ring.md) |
| Ordinary runs before a change | | [A Hold that never lapsed](bugs/a-hold-that-never-lapsed.md), and a test that listed an archive twice while its gap began |
| Reading the newer tests | | No failure. It showed a program that was run while a fork could hold it open, and ports that were chosen and then let go |

Three of the five races were the system's. Reading found far less than running did. With those fixed, the operating tests and every package passed in one more run.

## Tests starved their own clusters

Servers of normal and bulk shards run at a niceness of 5 and 10, and the tests at 0. So whatever a test does comes first, and three things took much:

- Waits asked for a whole status every 5 ms, or ran `keyspace status` every 50 ms. They now rest four times as long as the look took, up to 150 ms. Their limit is still 60 s.
- Four earlier releases and two other builds were compiled beside running clusters. `make test-programs` now does that first.
- One operating test ran the simulation on every core. It now has the lowest priority.

We did not measure what each of these gains. The conformance packages also ran at once, with up to 32 tests each, though there are only 110 ranges of ports.

Three failures were put down to starvation, and those tests are unchanged. In two, the last release could not run a new program within its own limit. In one, it took over a minute to write enough for a snapshot.

## Shortening CI

| Option | Verdict |
|---|---|
| Three suites at once on shared cores | 15 tests timed out |
| Eight suites on four cores each | Not tried. The machines' tests keep four cores 83% busy, and two of them took 204 and 254 s there beside other work |
| Running a failed test again | It would have hidden the system's races |
| **Two or three suites at once, each with at least eight cores of its own** | Chosen |

The short fault tests no longer run apart, which took 271 s, since the long ones include them. The property tests have a fixed seed in CI, and a new one in every other run.

## Two cores

`make test` passed in 9 min 51 s at c31423ea, as a user without root on two cores. That was one run, with an empty build cache and the modules already fetched. `internal/replica` took 185 s of it.

## Two tests that asked for luck

Both failed in the first whole run of 29497ab6, after passing in every earlier one that I know of.

- **`TestALoneReplicaDoesNotServeBesideItsGrownShard`** waited for a forked copy's port to close. The copy did stop, but its empty successor took the port 49 ms later, between two looks. The test now waits for the process to end.
- **`TestStripedShardGoesOnWithoutAPart`** killed the ordering group's leader just after a put, and then wanted that key in a serializable list. The list had only the key before it.
  I first blamed the surviving follower, but a review showed that such a list is made at the lowest of the stripes' revisions. So the other stripe had probably not yet heard of the put, which a serializable read allows.
  The test now waits until every replica has that revision, and still wants both keys.

## The lease promise on a disk that is short of room

`TestPromise/NoQuorum` failed in two of five runs of 29497ab6's code, with a lease p99 of 209 and 218 ms. The others had 11 to 28 ms. The test is unchanged.

The disk had under 37 GB free. In the failure whose logs I kept, the event shard cut its history for lack of disk, and from ten seconds later both gets and swaps of Leases took about 110 ms at their shard.
In the other, a bare sync beside the store had a p99 of 64 ms at that point. In a run that passed, the disk's writes doubled to 830 MB/s for six seconds there.
So I suspect the snapshots that a tight disk calls for, at a pace that the disk does not allow. A renewal is now a get and a swap, so it waits out such a stall twice.

That suspicion was [confirmed, and the fault fixed,](bugs/snapshots-meet-a-disks-limit-at-full-speed.md) the next day in eac596bc: a tight disk with a limit gave 158 to 291 ms every time. This section went on calling it open.
We played that case again on 4df07525, with the event shard's quorum lost halfway, on a disk of 40 MB/s and four cores of a busy machine. In that one run the renewals' p99 was 58 ms, and the slowest took 93.
Four plays of `TestPromise` in the full suite had 17, 18, 20 and 35 ms. The two failed runs themselves cannot be played again, so that they had this cause rests on their logs.

## A run on overloaded cores

22ef8551 ran its first three suites while the machine's load was about ten times its cores. Five tests failed.

| Test | Cause |
|---|---|
| `TestTheSimulationCrossesAVersion` | The harness rewrote an edited source file for each test, while this one was compiling it. It now leaves a file that is right already |
| `TestASocketIsHeldBackOnlyWhileItsPeerLags` | [A race in the pacer](bugs/a-socket-is-left-unwatched-with-a-backlog.md) |
| `TestClientsKeepTheirLastEndpoint` | A lone put was refused for overload. Not traced |
| `TestAFeedAcrossMachinesIsSmallAndOutlivesItsReplica` | [It miscounted](ci-on-a-machine-that-lacks-its-cores.md) |
| `TestAnUpgradeRollsUnderLoadAndGoesBackUntilItIsFinalized` | One status had no cluster version, while most of the load's writes timed out. Not traced |
