# A client 600 ms away could not write to a shard that is read (open past 2 s)

**Found by** an independent test of [settled writes](late-write-after-read.md), whose fix had caused it.

**How it showed.** Beside two gets a second, 26 of 26 puts failed. At 450 ms none did. The client saw its own deadline pass, and so did not learn that nothing was written.

**Cause.** Reads were never held for a client whose pings take over 0.5 s. The refusal left 50 ms before the deadline as the router saw it, which is a round trip too late.

**Fix.** Once a write has missed a chance, reads are held for its client's next ping, for up to 2 s. So they run freely for one round trip, and wait for the next.
A router that still has such writes says so in its answer to a recall, and is recalled again. A refusal leaves a round trip sooner.

One run each, of 16 s, on the lease shard of a busy machine: up to 500 puts a second through a delaying proxy, and 50 gets a second at another router.

| The client's bytes are late by | Puts failed before | Now | Puts' p50 and p99 | Gets' p99 before and now |
|---|---|---|---|---|
| 0.6 s | All 6,303 | 0 of 6,041 | 1.3 and 3.0 s | 0.05 and 1.0 s |
| 1.5 s | All 5,619 | 0 of 7,995 | 3.9 and 8.4 s | 0.07 and 4.3 s |
| Stalls of up to 1.2 s, end to end, like a starved apiserver's | 314 of 5,734 | 0 of 6,113 | 1.4 and 3.2 s | 0.5 and 1.5 s |

In a first version a router that answered one recall late was not recalled again. With it, on a busier machine, 329 of 6,060 puts failed at 1.5 s. The other two rows are from that version.

**Cost.** One such client slows all linearizable reads of its shard, as the table shows. By [proof 1](late-write-after-read.md#what-cannot-be-settled) that is the only way to let it write.

**Open.** A client whose every ping takes over 2 s is still refused. The limit is a choice: a longer hold would make others' reads wait as long, and past 3.5 s two pings no longer fit into a write's 7 s.

**Tests.** `TestAFarClientAndReadsTakeTurns`, `TestAClientThatBecomesSlowStillWrites` and, with real processes, `TestReadsDoNotStarveAVeryFarClientsWrites`.
`TestAFarClientWhoseWriteReadsOvertakeHearsOfItInTime` checks the refusal, and marks the rest as a known bug.
