# A full link at the leader

**Problem.** Offered 300,000 events a second, the rig stored 127,000 to 133,000. One shorter run of an earlier build had stored 188,000, so we suspected a regression in [pacing](pods-on-full-links.md).

There was none. In runs of 12 s, in turn, the earlier build stored 168,000, 81,000 and 168,000, and the later 162,000, 133,000 and 180,000. Single seconds reached 249,000.
In the slow seconds a follower often sent little or nothing, and the leader up to 120 MB/s: [the relay](relaying-the-log.md) had stopped.

**Roofline.** The leader sends 260 to 300 bytes of log for an event, and 190 to 240 for its get. A link of 119 MB/s so carries 220,000 to 265,000, by the seed's values. The relay was designed before the drill had gets.

## Two causes

- A full link makes every acknowledgement slow. That began a trial without the relay every 5 s, which doubled the log on that link. Now a relay that takes 25 MB/s has no trial.
  The cost is that a relay which can take that much, but less than the other follower could, is not found out.
- Raft sends to its followers in a fixed order, so only the first could begin to relay. A slow follower does not take the role for one that is ahead of it. So while the first was behind, nobody relayed.
  Now a slow follower may go through one that is ahead, and is about to get the append.

With both, and [polling](polling-a-flood.md), two runs stored 201,000 and 206,000. From its third second on, each stayed between 207,000 and 217,000, with the leader's link full.
It is not wholly cured: in one of three later rollouts on a noisy host, the relay carried only part of the log, and 112,000 were stored. We did not find out why.

## Not kept

| Change | Result |
|---|---|
| Routers hold the Events that they wrote, so that gets need not bring them | The leader sent 68 MB/s, not 118. But an event cost 70 µs, not 62, and 180,000 were stored |
| That with prefetching, and only while the link is full ("Hold Events for their gets while the leader's link is full") | 172,000 in both routers, with 1.6 cores withheld. A poll took 14 ms and a ping 30, so the routers were the limit. The host spoiled the one run in which only the router without a feed held them |
| The follower behind the relay takes the role over once it has trailed for a second | 20,000 encrypted events a second against 23,000, in one noisy run each |

**Untried.** The three stores together sent 260 MB/s for 210,000. If the leader answered a get with only a revision, and a follower sent the value, even links would carry about 285,000.
But the watcher's machine already had 7.6 of its 9 cores busy.
