# One slow reader stopped other tenants' lists

**Found by** an independent tester of heavy loads.

**How it showed.** A client read twenty lists of 20 MB at 2 MB/s. Another tenant's list of 30 MB took 114 s.

**Cause.** A list could grow only while the pool was under half full, or as its one unbounded read. Finished replies kept both until they were read.

**Fix.** A flow with less than an equal share may grow into the pool's third quarter. Once every unbounded read has stopped growing for a second, a read for another connection may be unbounded too: up to four, and two of one flow.

**Not chosen.** Giving up the unbounded place once a reply is built. The slow client's next list would take it, so nothing would bound memory.

**What is left.** Four slow connections with huge lists, or two of the same flow, still delay a list that is larger than its flow's share.

**Test.** `TestSlowReadersKeepNoOtherListWaiting`.

**Cost.** Not measured against 22ef8551. With slow readers, a shard's lists can hold four responses beyond the pool, where they held one.

**Rerun.** The list took 104 ms, in one run.
