# A repeated export wrote every key again, and filled etcd

**Found by** an independent test of moves. An old key's lease of 5 s ran out in etcd between a copy and the cutover. The second run took etcd from 79 MiB to its quota of 110.

**Cause.** That key has to be created again, and etcd can only give it a revision above all others. To [keep the order](an-export-loses-the-order-of-keys.md), every newer key is then written again too.

**Fix for the room.** A repeated run first compacts etcd, which frees what earlier runs wrote over. The same steps then ended at 79 MiB, and cut over.

**Still open.** The keys are still written again, before the freeze: 6 s for those 10,000. Leaving them would put the old key last, and a lock's holder behind its waiters.
A longer TTL in etcd would stay with the lease after the cutover. Neither was tried.

**Test.** `TestARerunThatOrdersEveryKeyAgainNeedsNoMoreRoom`, which marks what is open.
