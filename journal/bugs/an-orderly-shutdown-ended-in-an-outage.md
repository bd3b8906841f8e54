# An orderly shutdown ended in an outage of ten minutes

**Found by** an independent test that shut three machines down under load, and left the last one off.

**How it showed.** With `disks_never_rolled_back`, a power cut cost 12 s, and an orderly shutdown 637 s. `keyspace vouch` was refused too.
With all machines stopped at once, some shard stayed down in 6 of 8 runs.

**Cause.** Machines 1, 2 and 3 stop in turn. 1 [seals](../sealing-a-disk.md) with 2 and 3, and 2 seals with 3 alone. When 1 and 2 return, no keeper of 2 answers.
Since [a seal worked twice](a-seal-worked-twice.md), such a replica refused to be vouched for until the token had expired, because 3 might only be cut off and would then confirm a *copy* of 2's disk.
The supervisor sent the same request as the operator, so it met the same refusal. But its setting says that no copy is ever put back. The wait guarded against the one thing that had been ruled out.

**What nobody can know.** 1 and 2 hold the same bytes, and hear the same silence, whether 3 was shut down after them or is cut off. And 3, if it is cut off, sees what it would see during an ordinary reboot of 2 while 1 is dead.
So no rule lets 2 vote at once and also keeps a copy of 2 from being confirmed. Somebody must supply one of two facts: no copy will be put back, or 3 is off, and its tokens have gone with its memory.

**Fix.** `VouchDespiteSeal` takes either word. The supervisor sends it under `disks_never_rolled_back`, and `vouch` under `--silent-machines-are-off`. Plain `vouch` refuses as before, and names the flag.
Every other refusal stands: a log that is known to be behind, an empty one, a later restore, or a shard with a leader.

| Option | Verdict |
|---|---|
| Do not seal if a peer has itself just stopped cleanly | Mends the shutdown in turn, but not one at the same moment, nor one after a crash. It also ends reboots while a machine is away for repair, which seals are for |
| The last machine hands its tokens back as it stops | Its peers are off by then |
| Do not seal under `disks_never_rolled_back` | Every clean reboot beside a dead machine would cost the 5 s, and rest on a promise where a proof was to be had. Replicas would need the setting too |
| Delete the wait, and let `--accept-data-loss` cover it | Less code, and my first plan. But an operator who knows that the disks are true, and not whether the silent machine runs, would have no safe command, and the old bug would be back for them |
| Keepers drop their tokens after a pause | Misses one that is cut off |
| **A second word, spelled out in the command** | Chosen. It is a fact about the present that an operator can check, and make true with the power switch |

**What is left.** If the operator says that a machine is off while it runs cut off, and within ten minutes of the stop also puts the sealed copy back, and no peer that has seen the later log answers, the copy is trusted.

**Consent.** `vouch` now changes nothing without `--accept-data-loss`. It names the replicas that would vote, and exits 1. `status` prints the whole command, with the flags by which it found the cluster, and the alert has the same one.

**Measured** with the setting, on machines in network namespaces under 900 writers, one run each, on busy cores, while the supervisor still waited for 5 s. The figure is the longest that any of three shards was down, and includes the time that machines were off.

| Case | Off for | Before | After |
|---|--:|--:|--:|
| Three shut down in turn, and the last stays off | over 2 s | over 38 s, when the run ended | 12.8 s |
| Three at once | over 2 s | the same, for one shard | 9.9 s |
| Five in turn | over 2 s | | 12.9 s |
| All lose power, and one stays off | 5 s | 12.6 s | 12.5 s |
| One is dead, and one loses power | 5 s | | 12.9 s |
| One is dead, and two lose power | 5 s | | 15.6 s |
| One is dead, and one is rebooted | 5 s | | 7.4 s |
| A zone of six machines is dead, and one more loses power | 5 s | | 13.3 s |

**Tests.** `TestAMajorityReturnsFromAnOrderlyShutdown` stops three and five simulated machines at three paces, and checks that the sealed copy does not open afterwards.
`TestMachinesReturnWithoutTheLastToStop` does it to real machines under a recorded load: once with the command that `status` prints, and twice with the setting.

That test failed once in its first 20 runs: the striped event shard committed, but no new write was answered within 15 s. I suspected the clients' backoff, and then a supervisor whose count of looks starts again after a slow answer. The logs of slow runs showed neither.
Every group had a leader within a second or two of the vouching, and the router then worked off a queue of 7 s, at 83 writes a second. Two to four clusters shared four cores with builds, at a load average near 300, and a bulk shard runs at a low priority.
The supervisor now waits for 3 s and not 5, for slack. Of the next 20 runs, under the same load, two failed, each at a moment when every other cluster on those cores stalled too. Most returns took 4.5 to 7 s. The limit stays at 15 s, so the test needs cores of its own.
