# A bulk leader brakes for the follower that a failover needs

**Problem.** Under a flood on separate machines, the event shard elected a new leader in 0.13 s and then acknowledged nothing for 12 s.

**A wrong guess.** The needed follower had been saving a snapshot, so we blamed that for taking its log's share of the disk. But a log already goes
ahead of snapshots. With three disks capped alike at 40 MiB/s, and snapshots running most of the time, no follower was ever more than 0.3 s behind.

**The cause** is any lasting difference in speed. A flood takes all that the quickest majority can give, so the third replica falls behind without
bound, and after a failover nothing commits until it has caught up. In the first record that follower's snapshot had run at 10 MB/s, and its peer's at 25.

| Option | Verdict |
|---|---|
| More precedence for the log over snapshots | Does not touch the cause |
| Lift the pace of a follower that the majority needs | Harms the leases on its disk, and does nothing if the disk, network or CPU is the limit |
| Wait for every follower's acknowledgement, within a bound | Each stall of one disk becomes the shard's, and a replica that returns stops all writes. Not built |
| Write at three quarters of the follower's rate from 1 s of lag until 0.5 s (14f18a4) | Bounds the lag. But the rate jumped every two seconds, and the leader's window never settled |
| **Steer the rate smoothly, for 0.7 s of lag** | Chosen |

Three 4-core store machines, one follower's disk capped at 22 MiB/s, 120,000 events/s offered. Single runs.

| Brake | Gap when the leader goes silent | Events stored/s | Quiet tenant's p50 |
|---|---|---|---|
| None | 20 s, ended by the old leader's return | About 65,000 until then | 44 ms |
| On and off | 1.5 s | 39,000 | 190 ms |
| Steady | 0.6 s and 1.3 s, with real losses of power | 49,000 | 25 ms, and a p99 of 49 ms |

`TestSlowFollowerDoesNotDelayAFailover` shows the same on one machine: 17 s without the brake, and 0.9 s with it.

**The price** is that a flooded shard stores what its slowest needed replica can. To bound that, a follower under a quarter of the shard's rate is left
behind, and a failover is then as slow as before. The first floor was a third, judged on one second. A follower acknowledges in bursts, so one at 42% kept
being let go, and the test failed. Only bulk shards brake: a lease or a pod write must not be refused because one disk of three is bad.

## When all lose power

That gap has another cause: a replica must rebuild its state before it can serve. Two faults added to it.

- The best log was elected, and kept leading while it replayed, for 3 s after a follower had finished. A leader that does not yet serve now gives way after 0.5 s.
- Before each campaign the Raft library reads all the unapplied log, looking for a change of members, and so held the lock for about a second a gigabyte. It now gets the entries' types alone.

What is left is the replay. With 3.3 million events and no snapshot, the gap was 13 s: 2 s without power, 2 s to start and check the log, and 9 s for the quickest
replica to apply it. The other two needed 16 s. More snapshots would gain little while the events are all alive, since one loads at 150,000 to 700,000 keys a second on those machines.

## A rebuild read the disk under the leader's lock

Rebuilding a pod replica gave pod writes a p99 of 71 ms, and cost two terms.

- One term was waste: the leader stepped down by raising its term, and then raised it again to stand.
- Raft fetches a follower's entries inside a step. A timer on the lock showed it held 60% of the time, and for 40 ms at once, with every byte in the page
  cache. The connection's goroutine now reads them ahead. With 480,000 pods and 5,000 writes/s, the p99 went from 17.2 to 7.5 ms (one run each).

The other term stays. The safety argument needs only a commit without the newcomer, but the library never lowers what it thinks a follower holds, and only
a term tells that replica's old messages from its new ones. It takes 1 ms on one machine, and leadership does not move.

## The brake that slept for 292 years

In one run across machines, a new event leader served, had a majority that was caught up, and appended nothing for 15 s, until it handed over to spread leaders. The logs were lost to the next power cut.
What gave it away was the list of faults: that replica had been paused for 3.2 s a minute earlier, while it led, and had not led since.

The brake forgets samples older than 3 s. After the pause it had one, took a rate from it as 0/0, and turned that into a wait that overflowed to the longest duration there is. The goroutine that proposes
slept on through later terms. A test of the brake alone gave the same wait, so the brake now lets go after such a gap. It took a pause of over 3 s with the brake on, and then a second reign.

Nothing noticed the stall, since a leader is judged against followers that get ahead of it, and none can get ahead of a leader that proposes nothing. That gap is still there.

## Once a follower could leap

A failover [no longer waits](leaping-over-a-gap.md) for the slowest follower. It needs only one that has applied nearly all. But the brake still went on for a leader that had been killed and was catching up.
So the leader now brakes at once only for its *quickest* follower. It brakes for the slowest only after that has lost ground for 10 s. With no brake at all, such a one would never be of use again while the flood lasts.

The whole rollout on the rig, with the event leader killed after 7 of 14 s and started again at once. The shortfall is the events not stored, as a time at the earlier rate.

| | No write for, ms | Shortfall, ms |
|---|---|---|
| Before, with costlier routers | 439, 460 | 2,015, 1,582 |
| Relayed appends of a dead leader ignored | 166, 85 | 1,674, 271 |
| And the patient brake | 179, 135 | 967, 590 |

**The first fault was not the brake's.** A follower saw the leader's connection close, and 3 ms later was "following" it again. Appends were still arriving through the other follower, and the election waited for a timeout after the last of them.

Two runs each do not show that the patient brake is better. In the worst run the rate stayed near 100,000 a second for all 7 s, but one store's link was full then too.
It was also full in the run of 967 ms, which stayed at 126,000 to 138,000: that store sent 110 MB/s, while the restarted one sent 50. Two later runs were worse, [probably through resends](relaying-the-log.md#a-follower-that-catches-up-changes-its-way).
