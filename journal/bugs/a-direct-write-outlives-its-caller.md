# A direct write outlives its caller

**Found by** an independent tester, who cut the link to one event router for 2.5 s. Events got 504 at their `?timeout=1s`, or their node hung up. A linearizable read then missed them,
and all 27 were stored when the link returned.

**Cause.** The gateway never canceled a call. It answered the router's ping as a client that still waited. A write that waited for its read, or for a TTL lease, was even sent for the first time after its 504.

**Fix.** Every call to the store takes the request's context, which ends at the timeout or when the caller leaves. The 504 is no longer given by a timer. It is what follows when the last canceled call has failed,
so the resets of both tries of a renewal are always ahead of it.

Three things came with that:

- A canceled call would have counted as its router's answer, and a frozen router would then look idle and never reach the 7 s that end its connection. One small read now stands in for the canceled calls.
- A request that a bad link has held up arrives together with its reset, and the gateway began the write before it parsed the reset. Requests now begin at the end of their socket's turn, unless they have ended by then.
- A connection to an apiserver that is given up is now closed with no linger, so that the kernel drops the requests that it has not delivered. This came from reading, and has no test.

**Not done.** The gateway does not ping a node before each write, as a router pings its clients. So, as behind an apiserver, a hang-up counts from when it has been passed on.
No gateway can do better for all of its callers. Until a hang-up arrives, that caller looks like one that waits, and only a question to it tells them apart. HTTP/1.1 has no such question.
And any write may be forwarded, to a kube-apiserver that answers the router's pings by itself.

**Tests.** `TestAWriteIsCanceledAtTheStoreBeforeItIsLost`, `TestBothTriesOfASwapAreCanceledAndTheirRoutersStaySilent`, `TestASwapWhoseCallerHasLeftWaitsForNoTTLLease`, and a case of `TestFramesGetTheirAnswers`.

**Cost.** A context for each request, and a registration with it for each call. Not measured.
