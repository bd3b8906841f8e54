# One large reply to a write made a router depose sound leaders

**Found by** an independent test of the core.

**How it showed.** A range delete with 30 MB of `prev_kv`, over 100 Mbit/s, moved the pod leader two or three times. The delete was applied and timed out,
about 600 small puts of a bystander got `no leader`, and a watch that required a leader ended.

**Cause.** An answer was one frame, on the connection that carries beacons and all other answers. While it arrived the router heard nothing, so it complained of the leader, and then dropped it.
It sent the write to the next leader, which built the same reply.

**Fix.** An answer over 64 KiB goes in pieces, at the pace of the link (`replica/largeanswers.go`). Each piece counts as hearing the leader, and other frames pass between them.
Counting the arriving bytes would have kept the leader, but left beacons, recalls and the answers to writes in flight behind the reply.

Pieces alone were not enough. The write kept its router's credit until its reply was whole, so a bystander's puts waited 2.7 s in one run, and 184 were refused in another.
It now gives the credit back at its first piece.

The leader still moved in some runs, for a second reason. On a busy machine it took so long to build the reply that it judged itself slower than its followers, who build none.
Such work was excused only once a first large reply was out. It now is from the start of an entry with a write that was priced at 4 MiB of work.

A first version marked pieces by the reply's code and number. A large answer that was not OK would have left its pieces in front of the next one, so they have frame kinds of their own.

**Test.** `TestALargeReplyDeposesNoLeader` in `conformance/faults`, and `TestWritesPassALargeAnswerThatIsArriving` in `internal/wire/session`.
`TestOneHugeReplyMovesNoLeader` needs a busy machine to fail: it did in 3 of 8 runs before, and in none of 16 after. That was with three replicas in the test's own process.
There the race detector took 6.6 s over its copies of 120 MB and the write timed out, in 7 runs of 7 on 32 cores. So it now makes the same call and the same checks on real processes.

**Cost.** Two more copies of such a reply, and a new protocol. A leader whose applying hangs in such an entry is found 2 s later. One that takes over 7 s to arrive still times out.

**A fourth cause,** found when a second tester ran that test on busy cores. The leader went silent for seconds and lost an election. It grew the reply by doubling, and then cloned it, in copies of up to 120 MB
that the runtime cannot interrupt, so a collection stopped the whole process until they ended. The reply now gets its measured room first, as a read's does, and is copied in pieces.
With three copies of the test at once on three busy cores, 14 of 15 runs failed before, and none of 15 after. A reply that is built again for a re-sent write still grows by doubling.
