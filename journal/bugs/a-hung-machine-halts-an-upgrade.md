# A machine that hung in `restart --together` stopped all renewals

**Found by** an independent test of upgrades.

**How it showed.** One machine of three was paused, or cut off, just after the command began. The lease routers had the new
protocol and the lease replicas the old. No lease write passed for 300 s, though two machines were well. Nodes are declared dead after 40.

**Cause.** The restarts went in nine turns (three classes, and in each two kinds of router and then the replicas). Each turn waited
for every machine, for up to five minutes, and a silent machine was asked again in every turn.

**Fix.** The turns no longer span machines. Each machine goes through the same order at its own pace, one request at a time,
and is left alone after its first failure. The command then exits 1 and says to run it again.

**Not chosen.** Keeping the turns, with a few seconds of patience for each machine. A sound machine under a flood takes seconds to stop
one router, so any such limit would either leave sound machines out or add to the pause. The turns bought little: a shard is back when its
second machine is, either way.

**Cost.** A fast machine may now stop its lease replica while a slow one's lease router still drains, so a few more calls in progress can time out.
In `TestUpgradeAcrossAProtocolChange`, on shared cores, the longest gap between a client's lease writes was 1.0 s and 1.4 s from the two earlier releases (one run each).

**Test.** `TestUpgradeGoesOnWithoutAMachineThatHangs`. Without the fix it gave up after 60 s.
