# A process for each replica and each router lane

**Problem.** Go's scheduler and collector have no priorities. In one process a lease renewal waits in the same
run queue as 25 times as many events, and helps to collect their garbage.

**How we knew.** A throw-away probe: one collection of a heap that indexed 2 million keys took 0.76 s, during
which every allocating goroutine is drafted to assist. The lease gate is 10 ms.

**Options.**

| Option | Verdict |
|---|---|
| One process per machine, with many Raft groups | Fewest sockets and wake-ups, and heartbeats could be merged. But the kernel cannot tell leases from events, and one shard's panic or memory takes all with it |
| One process, with our own priority scheduling above Go's | Does nothing for the collector, and every queue would have to take part |
| **A process per replica and per router lane** | Chosen. The kernel enforces CPU priority, each heap is collected alone, and a shard can be paused or killed by itself, in tests too |

**The price.** A default cluster is 21 processes, and each replica has its own ticks, heartbeats and idle probes.
