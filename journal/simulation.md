# A deterministic simulation, and what it found

**Problem.** The recovery rules are ours, not Raft's, and they fail only when several faults fall within milliseconds of each
other. Real processes meet such a case rarely and cannot repeat it.

**Choice.** One goroutine runs the real `consensus`, `wal` and `state` from an event queue, about 60 ms of CPU for each seed. Running
package `replica` under `testing/synctest` would cover more, but the Go scheduler would choose the order, and a seed would not replay.
The price is that the replica's loops and the router's sessions are written a second time here, in small; the tests on real
processes cover the originals.

Revisions give the order of writes, so no search for a linearization is needed. The first replica to apply an entry extends one
history, and every other replica, restored snapshot and answer is held against it. Each seed uses a random subset of the faults,
so that rare pairs meet often.

## Finds

| What | How it showed | Fix |
|---|---|---|
| Saving a snapshot crashed on a key that had been overwritten | Half of the first seeds | `unsafe.Add(nil, 0)` stood for "no version". The compiler takes its result to be non-nil and deleted the check |
| A follower refused snapshots for ever | 1 seed in 20,000 | A full disk failed its log during a snapshot. Only an append reported that, and none came, since it needed a snapshot first. The owner now polls `Log.Err` |
| A growing shard stayed down after a power cut | 10 seeds in 3,000, once growth was simulated | A learner held an entry that the leader had never synced. Its log set the election's floor, and it could not stand |
| A shard stayed down, counting a sound replica as lost | Seed 65717, the only failure of the first 100,000 | A newcomer said that it was proven before that was on disk. It was promoted, lost power, and came back marked as having lost data, beside one that really had. It now waits for the write |
| **Committed entries were replaced** | Seed 27521, in the second run of 100,000 | A growing shard had four voters and three lost their data, which must stop it. The survivor's log ended in a promotion that it did not know to be committed, so it counted losses among two voters, and went on. Losses are now counted with the next voter as well, and a replica does not report while its replay may still add voters. The fix changes that seed's course, so a unit test holds its reports instead |

The obvious fix for the learner's floor, to ignore learners, is unsafe: a replica can be counted as a voter before it knows that it is one, and
may then hold the only surviving copy of a committed entry. Letting it stand on a promotion that is in its log but not known to be
committed allows two leaders in a term. So a leader now proposes nothing while a change of members is pending. Every later entry then
carries a commit index past the change, and a replica that has applied all it knows to be committed and is still a learner can
safely be ignored. This rests on that argument: we did not see the simulation catch the obvious fix.

The first run of 100,000 seeds took 17 minutes and acknowledged 9.7 million writes. It found no wrong answer and no lost write.
The second, on later code, whose seeds therefore take other courses, had one failure: the last in the table. An independent reading of its fix
found it too cautious, since it counts the next voter whether or not any log ends in that promotion. That costs time and no data.
The third run of 100,000, on b7c69f8 with that fix, passed.

The fourth, on 6e462e8 after the timeouts, the brake and the earlier proof, acknowledged 9.8 million writes and found no wrong answer or lost write.
**Seed 81616 failed.** A shard grew to five, four replicas lost their disks, and the override chose a log from before the growth. The shard served
with its three old voters, but the fifth replica never came back: only an operator adds members, and the simulated one had finished. `recover` now grows
the shard again itself (`TestRecoverFromALogOlderThanTheGrowth`), and the simulated operator does as the command does.

Fuzzing the same code found a log whose manifest, under sound checksums, began after its own last write. It opened, and lost what was then appended; it now counts as damage.
An earlier run of 20 s had tried only four inputs. With `-fuzzminimizetime 0` the fault took 2 s to find.

## Can the checks fail?

`internal/testkit/simulation/sabotage.sh` removes fourteen safeguards in turn. Thirteen were caught at once, all but one within 70 seeds.
**A read without its quorum round passed 5,000 seeds.** A paused leader answers late, and its client had
by then been served elsewhere and dropped the reply. Clients now send each read to every replica and check every answer, and a pause can
come with a partition. That sabotage has since been caught within a few hundred seeds. Without the script we would have
trusted a check that saw nothing. It now removes sixteen, and all are caught; a proof without its new term needs 9,204 seeds.

## Failover in simulated time

From a lasting fault in the leader until another serves, with 25 ms ticks, links of up to 2 ms and syncs of up to 20 ms; about 110 runs
each, measured once with a throw-away patch. A client's own retry comes on top.

| The leader is | Median | Worst |
|---|---|---|
| Killed | 34 ms | 335 ms |
| Paused, cut off or unheard | 297 to 307 ms | 367 ms |
| Deaf | 309 ms | 595 ms |
| On a full disk | 82 ms | 504 ms |
| Stalled in sync | 330 ms | 597 ms |
| Stalled in apply | 316 ms | 688 ms |

**Not simulated:** damage that is found while a replica runs (`wal`'s own tests have it), admission, deadlines on
writes, watches, and leases shared between shards.

Reading the code beside the simulation found one more: a rebooted replica with a full disk asked for a new term at every
reopening, and so caused elections without end. It now makes one write before it asks.

## The real proposer and sessions

The simulation had copies of both, and the copies were kinder than the code. The wedge that `supersedes` caused was in no copy, and the copied
session had no deadline on its attempts, so "a read settles a timeout" could not be checked at all.

What kept the real ones out was that they were methods of `replica.core` and `shardclient.Client`, with their locks, timers and sockets. They are now packages
`proposer` and `session`, which take the time as an input and write frames to an interface of two or three methods. The drivers that are left are about 120 lines each.

| Question | Choice |
|---|---|
| The simulated network duplicates and reorders, and the real session counts on TCP: a `Resend` followed by a duplicate that runs would be a false refusal | Routers get ordered streams. Loss, cuts and straying delay all behind them. Duplicates now arise as they do in life: a connection is dropped, and its writes arrive both late and again |
| Its clocks jump both ways | Only the one that stamps entries. An attempt's limit is on a monotonic clock, as in the product |
| Credit never runs out at a dozen writes a second | One write in four is priced at 100 KiB |

Left out: the intake's budget checks, packing, the pings to clients, and the router's choice of leader, of which the simulation still has a six-line copy.
