# A write that was given up landed after a read had missed it

**Found by** the five-machine fault tests, whose checker then excused it for 1 s, and again by an independent check of clients' records.

**How it showed.** With no fault, 163 to 899 of about 2,500 canceled puts were applied after a linearizable read had missed them.
Behind a link of 2 Mbit/s, 118 to 133 of 750 puts were missed by a read that began over 0.6 s after their time-out, and up to 6 s after.

**Cause.** A write could be appended for 0.5 s after its client last answered a ping, and a read in that time went ahead of it.
On a link that is always slow, an answer that was seconds old also counted as new.

**Fix.** A leader stamps linearizable reads, and takes a write only under the stamp of the latest. A router gives a write a stamp only if the client has answered a ping
that left after the router heard of that stamp. So: read arrived < stamp heard < ping left < client gave up. No clocks are compared, and no time-out is part of that argument.

By that rule alone reads would starve writes. So the leader first *recalls* the routers that are writing, and each holds the reads until the clients of its unsent writes have answered.
Meanwhile it goes on sending under the old stamp. A router or client that is late loses its turn, and the write is sent again after another ping.
`shardapi/recall.go` has the rule, and `proposer/recall.go` and `session/recall.go` its two sides.

| Option | Verdict |
|---|---|
| A shorter life for a write, or a cap on a ping's age | Narrows the window, by proof 1. A cap would also shut out every client on a thin link |
| Each write opens a hold at the leader, and then pings | Sound, but every write pays two round trips, read or no read. In an earlier trial of the pings alone, an overloaded event shard stored 55% of its capacity against 94%. Not built |
| Stamps with no recall | A write would need a gap between reads as long as its ping. Not built |
| The leader's clock, as the router estimates it, in place of a stamp that it has heard | Wrong if the router's clock stands still, as in a suspended machine. Not built |
| **Stamps, and a recall.** Kept | Writes pay only where reads come between them. A flood with no reads waits for nothing |

In a split, the old shard's last read might settle a write that then goes to the new shard. So the split reads the new one before it opens. That was found by reading, and has no test.

A write that waited for a ping also had no timer, so a client that never answered left it waiting. It is now refused in time.

**Tests.** `TestAReadSettlesACallThatWasJustGivenUp` in `conformance/etcdapi` failed before for all five kinds of call. `TestReadsDoNotStarveAFarClientsWrites` is beside it,
and each side has a `recall_test.go`. The simulation's callers now cancel and read at once: without the leader's check it objects within 25 seeds, and likewise without the router's.
The fault tests' checker has lost its second of grace. Since fewer reads are now vouched for, three sabotages of that path went unseen, until the lone calls got two more traps and half the simulation's worlds wrote as the store does.

**Cost.** A new protocol. A linearizable read of a shard that is being written waits for a round trip to the writing routers and for pings, and cannot ask the followers itself.
One far client that keeps writing slows all such reads of its shard by up to two of its round trips in each round of reads. A client whose pings take over 0.5 s
could not write to a shard that is read all the time, and [now takes turns with the reads](far-client-cannot-write.md). By proof 1, one of those two has to happen.

Every run is below, in pairs, on 22 cores that other work kept at a load of 25 to 190. The drills had `--scale 0.25 --duration 15s`.
The drill makes no linearizable reads, so some runs add a client that reads the event and lease shards without pause.

| | 29af93a | Now |
|---|---|---|
| One client, median put and get, each alone | 2.39 and 0.75 ms | 2.40 and 0.75 ms |
| The same in turn | 2.25 and 0.90 ms | 2.55 and 1.36 ms |
| `events-no-quorum`: lease p99, ms | 15, 26, 14 | 11, 28, 13; 29 with the reader |
| `overload`: lease p99, ms | 22, 4.7, 6.6, 4.8 | 11, 7.6, 5.5, 4.6 |
| Its events stored, thousands | 98, 189, 102, 206 | 48, 106, 72, 207 |
| Its quiet tenant's p99, ms | 193, 73, 216, 81 | 313, 92, 175, 87 |
| `overload` with the reader: lease p99, ms | 87, 15, 12, 7.3 | **322**, 46, 5.8, 5.7 |
| Its events stored, thousands | 25, 94, 161, 138 | 47, 50, 123, 86 |
| Its quiet tenant's p99, ms | 1,155, 215, 95, 117 | 881, 705, 88, 84 |
| `TestPromise -full`, lease p99 in the flood, ms | 29, 64, **134**, 75 | 28, 52, 69, 60 |
| The same with no quorum | 57, **490**, **149**, **138** | **202**, **231**, **262**, **103** |

No renewal failed in any of them, and in `overload` no write of the quiet tenant. The 322 ms was one stall of 0.4 s, of the lease shard's reads and writes, while the event shard nearly stopped; its cause was not found.
Fewer events were stored in six of the eight pairs, but the drill's own measure of capacity varied threefold for one program, so these runs cannot say whether that is a cost. They should be repeated on an idle machine.

## What cannot be settled

A second reader found that proof 2 holds, also for deadlines. Proofs 1 and 3 hold for cancels and lost connections, but are not shown for deadlines:
a request that follows a ping's answer has a known earliest deadline, and a write that is never appended after that needs no read to settle it.
Nor does proof 3 cover a swap that fails, which [now counts as a read](failed-swap-does-not-settle.md).

1. **No time limit is enough.** Let E be the last bytes heard from a client before its write is appended. In one run the client still waits, and a stranger's read is answered between E and the append.
   In another the client gave up just after E, its cancel is delayed, and the read is its own, through another router. The servers see the same in both.
   So a read that arrives after E was sent must wait for the write, or kill it. A writer whose round trip is d therefore delays reads by d, or can be starved by them.
2. **A caller behind a proxy.** The proxy answers the pings. If the caller gives up and its cancel is delayed on the way to the proxy, the servers see exactly what they see while it waits, for any length of time.
   They must apply the write of a caller that waits, even after a stranger's read, or no proxied write would pass on a shard that is read. So they apply the other too.
   `TestAReadSettlesAPutThatWasGivenUpBeforeTheProxy` shows it, as a known bug.
3. **A later write as a fence.** Put "write" for "read" in proof 1: each write would have to wait for, or kill, every write whose client had not been heard from since it arrived.
   With the wait, one far client holds every renewal for its round trip, against the promise for leases. With the kill, no client can write whose ping takes longer than the gap between two writes,
   which is 0.2 ms on the lease shard. A mix of the two, which waits a little and shuts out all clients that are farther, is possible. It would refuse the renewals of an apiserver that is short of CPU.
   So a revision settles a write if it is that of a linearizable read begun after the call returned, or any later one.
