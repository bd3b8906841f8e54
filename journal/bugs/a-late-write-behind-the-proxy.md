# Behind `grpc-proxy`, a write lands after a read has missed it

A limit in the manual, since [its proof holds](../nine-limits-checked.md). **Found by** [the work on late writes](late-write-after-read.md). A caller gives up a put that is still on its way to the proxy, and reads. The proxy then receives the put, and sends it on.

**Why no store can prevent it.** Take two runs, in which a read is answered at time t, and a put reaches the proxy just afterwards.

1. The caller sent the put after t, and waits.
2. The caller sent it before t, and gave up before t. The put and its cancel were delayed, and the cancel is delayed further.

The proxy receives the same bytes at the same times in both. A timeout does not tell them apart, since gRPC sends a duration, which the proxy counts from the put's arrival.
A router can learn that a direct caller still waits by a ping, but the proxy answers pings itself, and passes nothing to the caller of a put but the final answer.
So every router sees the same in both runs until the cancel arrives, which may be later than any wait. If the store ever applies the put in the first run, it does in the second.

[Knowing the proxy](the-proxy-has-one-compaction-revision.md) does not help, as both runs have it. Holding its writes for a time only asks for a longer delay. What is left is to refuse every write from a proxy that follows a read of its shard, which is all of them.

**Test.** `TestAReadSettlesAPutThatWasGivenUpBeforeTheProxy` excuses only that late put. The same steps at a router must settle it, and a put whose caller waits must pass the proxy.

**An independent review.** The proof is sound. The proxy of etcd 3.7.4 sends a put's caller nothing before the answer, so a router cannot ask whether that caller still waits.
A fix needs a change to the proxy or its clients, or the end of the promise that the proxy works.
