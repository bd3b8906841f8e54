# A machine that hangs while it keeps a seal stops a shard in an upgrade

**Found by** our own `TestUpgradeGoesOnWithoutAMachineThatHangs`, once, on a busy machine. It loses nothing.

**How it showed.** No renewal was stored for the test's whole minute, though two of three machines ran the new program.

**Cause.** The first lease replica stopped, and the second 12 ms later. So the second sealed its log with the third alone, whose machine was then paused before its own restart.
A sealed replica [waits for one of its keepers](../sealing-a-disk.md#options), even with no reboot.

We first took this for a window of milliseconds. But a keeper that runs on in the old protocol cannot be heard either, so a supervisor that hangs alone, at any time before, does the same.

**Fix.** No seal can be confirmed across a change of protocol, so `restart --together` kills the replicas in place of stopping them. They return by their witness, as after any crash.
The supervisor does that on `POST /kill`. That of 29af93a has no such route, so every process serves it too, and the command asks one that it has already upgraded on that machine. Routers go first, so there mostly is one.
The trial's replica still stops cleanly, since all its running peers keep its seal.

| Option, not built | Verdict |
|---|---|
| No seal when the supervisor restarts a process | Mends only later upgrades. In this one the old release does the sealing |
| Let the witness overrule an old release's seal | A copy of that disk, under the old program, would still be trusted by the hung keeper. It trades a right answer for time |
| Stop the replicas in another order, or at once | One is always second, and by then the first speaks another protocol. Two that stop at once both seal with the third alone |

**Cost.** A replica no longer hands over or finishes its calls, and its supervisor waits 100 ms before it starts it. Under `--no-restart` it is down for 3 s more.
In `TestUpgradeAcrossAProtocolChange` from 29af93a, on four shared cores, the longest gap between a client's writes on the leases' own port was 0.4 to 1.7 s in four runs. One earlier run, before the fix, had 1.4 s.

**Tests.** `TestUpgradeGoesOnWithoutASupervisorThatHangs` gave up after 60 s without the fix. `TestUpgradeGoesOnWithoutAMachineThatHangs` had a marker for this bug, and requires a renewal in every run again.
`TestASupervisorEndsAReplicaWithoutASeal` and `TestUpgradeStartsReplicasThatTheSupervisorWouldLeaveDead` cover the other two paths.

**Faults in that fix.** An independent test found the first two, and the third showed on reading.

| Fault | Cause | Fix |
|---|---|---|
| In the default plan for four machines, leases stayed down in 4 runs of 6 | A lease replica went before an Events router, so nothing could kill it | With nothing else to kill replicas, one router of any class goes first. The leases' replica there waits for that restart |
| Under `--no-restart` an upgrade took 16 s | It waited 3 s for each killed replica in turn | One wait for each machine. The same upgrade took 3.5 s |
| A supervisor of protocol 7 was taken to kill on request | It keeps a heritage, which was the test for that | The command goes by the protocol |

`TestUpgradeKillsLeaseReplicasBesideRoutersOfAnyClass` shows the first, and `TestUpgradeStartsReplicasThatTheSupervisorWouldLeaveDead` the second.
That one bounds only the shortest gap, since a stall can lengthen any other. So `TestAMachinesKilledReplicasShareOneWait` counts the waits for nine replicas: one, and nine with the fault put back.

Static pods stop cleanly, so the second of three seals with the third alone. With the third away, shards stayed down. With the first or second away, they served (one run each). The old release makes that seal, so the manual states it.

**How it ended.** From protocol 7 or earlier, a replica on a machine with no router could still seal. `restart --together` [no longer takes those releases](../a-cluster-version.md): it refuses, and they upgrade by a stop of every machine.
Supervisors of protocol 8 kill on request, so the first test requires a read in both layouts.
