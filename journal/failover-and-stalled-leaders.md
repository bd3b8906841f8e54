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

## Left open: a lagging follower makes a bulk shard's failover slow

Under a flood on separate machines, the event shard elected a new leader in 0.13 s and then acknowledged nothing for
12 s. The follower that the new majority needed was 12 s into a paced snapshot that took 31 s, and its log shares that
pace. We think that its log had fallen behind while the other two committed without it; we did not confirm that.

Holding the leader to its slowest follower would bound the lag, but lets one slow disk set the shard's rate, and a
follower that is back from an outage would stop writes until it had caught up. It needs to be built both ways and
measured on throttled disks, which was not done. Giving a replica's log precedence over its snapshot is the cheaper thing
to try first. Leases are not exposed in the same way: their log is never paced.
