# A router beside a shard's only replica never let its rules lapse

**Found by** a reading of [the design](../rules-that-lapse.md), which admitted it against the manual's 15 s.

**How it showed.** A machine had the only replica of one shard and a follower of another. A minute after all other machines had stopped, its router still answered serializable reads of the second shard.
`replace-machine` does not finish for such a machine, but its advice leads there: a new box under the same name, and `recover`.

**Cause.** Any leader's beacon renewed the rules, and so did the agreement of most machines of any shard. An only replica gives both with no other machine.

**Fix.** A group of one replica confirms nothing by its beacons, and a router's own machine confirms nothing alone. Reads of such a group need no confirmation, since its replica answers linearizable ones anyway.

A second tester cut a router off together with *another* machine that had an only replica. That machine's supervisor was "most machines" of its shard, and confirmed the rules for good. Now no group of one replica counts there either.
A larger shard whose majority is cut off with the router still confirms them. That shard really does go on, and the manual says so.

**What cannot lapse.** That shard itself, and the machine's admin ports. A machine that was given up while cut off has heard just what the sole survivor of a disaster has, and that one must serve its shard and obey `recover`.

**Tests.** `TestARoutersRulesLapseBesideAShardsOnlyReplica` and `TestARoutersRulesLapseThoughItHearsAnotherMachineWithAnOnlyReplica`, which wait in vain without their fixes.

**Cost.** Such a router now refuses serializable reads of other shards after 15 s alone, as any other does.
