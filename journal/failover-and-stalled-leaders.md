# Elections on our own timers, and leaders judged against their followers

**Problem.** etcd's failover takes 0.9 to 1.7 s and fails writes. We wanted 300 ms for a kill and 600 ms for a
pause, a partition or a stall, with no needless election on a busy machine. Moving heartbeats off the disk's
path, which the second demands, creates a new failure: a leader that heartbeats for ever and commits nothing.

**Timers.** The Raft library draws election timeouts from `crypto/rand`, between one and two timeouts, so a
seed cannot replay it and the worst case is twice the best. We never tick it. Heartbeats, the quorum check and
campaigns are stepped in as messages.

- Followers campaign in a fixed order, 50 ms apart, after 300 ms. That removes split votes without the wide
  random range.
- A closed connection from the leader skips the wait. Pre-vote makes a false alarm harmless: the other
  followers still hear the leader, and say no.
- A leader that hears no quorum tells its followers that it has resigned. Without that, a leader that can send
  but not receive costs two timeouts in a row.
- Time is counted in ticks, not read from a clock. A process that was paused or starved wakes with its timers
  where it left them, and reads its sockets before it blames anyone.

**Stalls.**

| Rule | Verdict |
|---|---|
| Hand over when the oldest unapplied entry passes a deadline | Flaps under overload and when a shared disk stalls for all, which is when a handover helps least |
| Separate watchdogs for sync, apply and commit | Three thresholds, and each has the same flaw |
| **Hand over when a follower has applied an index and we have not, 250 ms later** | Chosen. One rule covers a hung sync, a hung apply and a slow disk, and fires only when someone would do better |

A disk that is always 200 ms slow would never trip that limit, so lagging by more than a heartbeat for 1.5 s on
end counts too.

**A wrong guess.** To damp flapping, each handover within a minute of the last first doubled both limits. The
independent check stalled the leader ten times in a row and measured gaps of 2,043 and 2,085 ms against a target
of 600. A leader that applies *nothing* while a follower is ahead is never a false alarm, so now only the limit
on mere slowness doubles.

## Starved machines: timeouts that learn

Three black-box tests had failed on two shared cores. With the suite beside six busy loops on two cores, the logs showed
50 terms in 80 s and never a leader: each new one gave up after 300 ms, before its first answer came. Nothing was learned from
that, so a round trip over 300 ms stopped a shard for good. Routers had the same flaw at 500 ms, the life of an attempt.

| Rule for raising the timeout | Verdict |
|---|---|
| Double it at each election | The wrong guess above again: ten real pauses in a row must each cost under 600 ms |
| Raise it at any false alarm | One follower's own outage would slow its vote in the next real failover |
| Keep leading in doubt, and let the followers decide | Avoids even the first election, but a leader that has lost its quorum holds its routers' writes. Not built |
| **Twice any wait that ended well** | Chosen. Those are a gap that came close to the timeout, an election's own round trip, and a silence that the leader shared |

A first shared stall still costs one election. Routers now wait 6 s for a leader while they can reach a majority.

| Case | Before | After |
|---|---|---|
| Simulated links of 250 to 500 ms, for 20 s | About 20 terms and no write, in four seeds of six | No term |
| Nine more stalls of 700 ms that all share | 9 to 14 terms | None |
| Real processes behind a proxy that delays by 300 to 600 ms | No write in 60 s | Serves, under one leader |
| A shared stall of 2 s that the leader leaves 0.8 s late | A handover | None: it is allowed as long again as they all took |
| 1,000 failing compare-and-swaps that each return 1 MB, five times over | 12 terms in 8 s | None: time spent on large replies is not held against the leader |

The first fix for large replies marked one tick, and an idle leader makes eight ticks at once; the mark is now a state.
Those replies also overflowed their link, which was flushed only at the end of an entry.

**What this does not cure.** Two of the tests were run 12 times on each build, beside one to six busy loops on two cores. The old build failed once
with `no leader` and did not finish once. The new one failed once and did not finish once. In its failure the recorder had starved: calls with a 10 s deadline of
their own returned after 14 s, while the cluster that had no proxy changed leaders only when the test struck. No store can pass that.

**Split votes.** With links of 15 ms, two round trips outlast the 50 ms between turns. Both candidates granted the other's pre-vote, and
14 of 300 simulated shards had a failover over 600 ms among their ten. A replica now makes way, once a term, for one that it would vote for: none of 300.

## Two cores, again

On two cores beside another test package, fault tests timed out, once with all three replicas up and no leader after 75 s. Running them
alone hid that. To find the cause, a goroutine in the test process timed a loopback echo, as a stand-in for the proxy that lived there too.

| Clients | Proxy | Most goroutines | Slowest echo | Beside `conformance/operate`, on two cores shared with builds |
|---|---|---|---|---|
| With the race detector | In their process | 14,000 to 29,000 | 3.6 to 5.3 s | `RandomFaults` had three replicas up and no leader after 68 s, in one run of three. `BadDiskIsRebuilt` failed in all |
| With the race detector | In its own | 10,000 to 30,000 | 2.8 to 3.9 s | `RandomFaults` passed twice, and no shard stayed down in twelve other tests. `BadDiskIsRebuilt` failed twice, and one of the twelve |
| Without | In their process | 2,100 | 0.6 s | The whole package passed |

So there were two causes, and neither was in the store.

- **A loop in the test.** The load is open, so during any outage calls pile up, and clientv3 repeats the reads. They delayed the proxy beyond the longest
  election timeout, so each new leader resigned unanswered, and more calls piled up. The proxy now has a process of its own.
- **The race detector** makes the clients too slow for their fixed rate. In the other failures the calls ran into the clients' own deadline of 10 s, or none was
  acknowledged while status showed a healthy shard. The detector never saw the store, which the tests build without it. `make test` now
  uses it on one fault test, for the recorder's sake. No rate, limit or seed changed.

The run with no leader is weak evidence alone: our probe also took a goroutine profile in it, though only after the shard had stopped. So
`ShardReturnsWithItsNetwork` asks the store directly. It delays all bytes by 1.5 s and then 5 s, for 20 s each. In six tries the shard served
again within 0.5 to 4 s, which includes the last delay. A round trip beyond 2.4 s stops a shard for as long as it lasts, and leaves nothing behind.

## The router's queue ignored the wait for a leader

`TestDefaultShardDown` once got `too many requests` in place of `no leader`. A write that had been sent waited out the whole grace, but one still in the queue met
the queue's own limit of 3 s first, and was called overload. The test meets that when its router has yet to open a session. So the 6 s that starved machines were
given applied only to writes already sent. With no leader the queue now waits as long as the grace, and what it drops is told `no leader`.

## A replica that wakes is sent the same megabyte hundreds of times

Across machines, an event leader that woke from a 3 s pause applied nothing for 5 to 8 s, and the shard's rate fell to a tenth for three of them. On loopback it caught up at once.
We first suspected TCP's probes of a closed window, and our own pacing. The clue was that the *new leader* fell behind its own follower in those seconds.

Until a leader knows where a follower's log ends, the Raft library sends it one full message for each heartbeat that it answers. Each round of linearizable reads is a heartbeat, so the sleeper
had hundreds to answer, and its reply to the first message had to wait for a sync. A test with 500 answers got 500 messages.

Dropping the copies on the way out would still read each from the log, under the lock. So a leader now steps one such answer for each beat, and drops the rest, as a network might (ee4051a).
The cost is that a read which needs that very follower may wait one beat more. [The independent check](independent-check.md) has the runs before and after.

## A leader that commits nothing

With one follower down, one reset of the connection to the other stopped a shard for good. The proposer held back empty appends while a batch was waiting, since the next entry
would carry the same news; but Raft repairs a loss with that same message, and the batch waited for the repair. Now only the first message to name a commit index may be held back.

The stall rule did not help, since it compares the leader with its followers and nobody was ahead. So a leader now also resigns when no quorum's log has grown for 40 ticks. The leader judges
itself: one whose ticks have stopped sends no heartbeats, and is replaced anyway. Judging by followers was dropped because they cannot see why a commit waits. Two waits are excused, since the next
leader would share them and an election on stalled disks only adds to the outage: too few disks take writes, or everything is committed and the state is still applying it.
