# One shard's outage expired a busy client's leases in other shards

**Found by** an independent tester. 22ef8551 has it too.

**How it showed.** One client kept 45,000 leases with keys in the pod shard, which was paused. Nearly all of its 40 short leases with keys elsewhere expired.

**Cause.** A keep-alive whose part is down gets no answer, so clientv3 repeats it twice a second. Each repeat was a write in the home, and the stream's other keep-alives waited behind them.

**Fix.** While that shard has no leader, a stream with several leases takes one keep-alive of such a lease in each third of its TTL. It drops the rest, which would have got no answer anyway.

**Test.** `TestRepeatedKeepAlivesOfAStrandedLeaseCostItsHomeNothing` counted 50 writes without the fix, and now 1.

**Cost.** 64 bytes of the connection's memory for each such lease. Speed was not measured.
