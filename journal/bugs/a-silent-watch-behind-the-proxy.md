# Behind `grpc-proxy`, a watch over shards got neither events nor an error

**Found by** an independent test of clients.

**Cause.** The router refuses such a watch with a reason. The proxy drops every end of a watch that has no compaction revision, and every error of its own stream.

**Fix.** The proxy always asks for both `prev_kv` and `progress_notify`. Such a watch, if the port cannot serve its keys, is created and then ended with a compaction as well as the reason.

**Test.** `TestAWatchOverShardsEndsBehindTheProxyToo`.

**Cost.** The error is not the true one, also for a direct clientv3 that asks for both. A client that lists again after a compaction polls, and so stays right. [Other refusals](the-proxy-joins-watches-to-a-dead-one.md) were mended later.

## A direct watch was told "compacted" too

**Found by** an independent test of clients. A refused watch of clientv3 with those two options never learned why.

**Fix.** clientv3's interceptors add the header `client-api-version` to every call. The proxy replaces them with its own, so its calls lack it.
A watch is now taken for the proxy's only if it comes from grpc-go without that header.

We first meant to go by the proxy's watch of `__lostleader`. But that may reach a router after the refusal, and a proxy that is not recognized leaves its client waiting for ever.

**Test.** `TestARefusedWatchThatLooksLikeAProxysGetsItsError`, which fails without it. The test above would show a proxy that began to send the header.

**Left.** A Go program with both options that uses gRPC itself, or replaces that interceptor, sends the very bytes that the proxy does. It gets the compaction, with the true reason in `cancel_reason`. The cost was not measured.
