# One large reply to a write made a router depose sound leaders

**Found by** an independent test of the core.

**How it showed.** A range delete with 30 MB of `prev_kv`, over 100 Mbit/s, moved the pod leader two or three times. The delete was applied and timed out,
about 600 small puts of a bystander got `no leader`, and a watch that required a leader ended.

**Cause.** An answer was one frame, on the connection that carries beacons and all other answers. While it arrived the router heard nothing, so it complained of the leader, and then dropped it.
It sent the write to the next leader, which built the same reply.

**Fix.** An answer over 64 KiB goes in pieces, at the pace of the link (`replica/largeanswers.go`). Each piece counts as hearing the leader, and other frames pass between them.
Counting the arriving bytes would have kept the leader, but left beacons, recalls and the answers to writes in flight behind the reply.

A first version marked pieces by the reply's code and number. A large answer that was not OK would have left its pieces in front of the next one, so they have frame kinds of their own.

**Test.** `TestALargeReplyDeposesNoLeader` in `conformance/faults`.

**Cost.** Two more copies of such a reply, and a new protocol. One that takes over 7 s to arrive still times out.
The write keeps its router's credit until its reply is whole, so that router's new writes to the shard still wait: in the case above a bystander's slowest put took 2.7 s, and none failed.
