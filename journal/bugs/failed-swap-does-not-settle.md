# A failed swap did not settle a put that was given up

**Found by** an independent test of [settled writes](late-write-after-read.md).

**How it showed.** A quiet connection 50 ms away puts with a deadline of 62 ms. After that, a swap whose compare fails finds no key with its Get, and then the put lands:
15 of 16 times, and 16 of 16 on 29af93a. After a plain get, 0 of 15.

**Cause.** Only a linearizable read ends the life of a write that was given up, and a swap counted as a write.

**Fix.** `router/txnreads.go`. A Txn whose compares have failed, and which wrote nothing, is asked again as a linearizable read with no success branch, and that is its answer.
If the compares hold by then, it runs again, now after a read. Any other Txn that reads runs after a linearizable read in the first place.

| Option | Verdict |
|---|---|
| Refuse a write whose deadline is nearer than its last ping is old | Does nothing for cancels. Not built |
| Every Txn with a Get counts as a read at the leader | Every renewal has one, so each would wait for the slowest writer's ping. Not built |
| The leader raises its stamp when a swap has failed | Too late: the put may already be in the log behind it. Not built |
| **The router reads.** Kept | No change of protocol, and a swap that succeeds pays nothing |

[Later](a-contended-swap-on-a-slow-network.md) the leader came to do that read itself, on shards without stripes. The third row was too quick: the leader can wait for the put behind the swap.

**Tests.** `TestWhatATxnReadsSettlesAPutThatWasJustGivenUp` failed before for all five kinds of Txn. The fault tests' checker now counts a failed swap as a read.
A marked test at the router, which showed the late send but ran no swap, is gone: such a send is allowed until a read comes.

**Cost.** A failed swap takes a linearizable read more, with all that such a read waits for, and can be refused as one can. That was not timed, and [proved costly](what-turns-cost-other-clients.md), so for a while the read [settled only the swap's own key](a-narrow-reads-revision.md).
A swap that succeeds is a write, and [no fence](late-write-after-read.md#what-cannot-be-settled).
