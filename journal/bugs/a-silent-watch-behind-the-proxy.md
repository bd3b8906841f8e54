# Behind `grpc-proxy`, a watch over shards got neither events nor an error

**Found by** an independent test of clients.

**Cause.** The router refuses such a watch with a reason. The proxy drops every end of a watch that has no compaction revision, and every error of its own stream.

**Fix.** The proxy always asks for both `prev_kv` and `progress_notify`. Such a watch, if the port cannot serve its keys, is created and then ended with a compaction as well as the reason.

**Test.** `TestAWatchOverShardsEndsBehindTheProxyToo`.

**Cost.** The error is not the true one, also for a direct clientv3 that asks for both. A client that lists again after a compaction polls, and so stays right. [Other refusals](the-proxy-joins-watches-to-a-dead-one.md) were mended later.
