# A backup from a freeze restored a shard that took no write

**Found by** an independent tester.

**How it showed.** A backup ran in the freeze of an export that was then called off. Its striped shard refused writes after the restore.

**Cause.** A rebuilt state starts its clock at 0, but kept the time at which the fence lapses. It also counted the freeze against leases. By reading, an extract could get a fence from its moment with no time of lapse at all.

**Fix.** A rebuild lets such a fence lapse at once, and gives leases the time that they had when the freeze began. An extract has a fence only if its copy has one.

**Test.** `TestARebuildLeavesOutAFreezeThatWouldLapse`, `TestAReplaySetsNoFenceThatCannotLapse`.

**Cost.** None in service.
