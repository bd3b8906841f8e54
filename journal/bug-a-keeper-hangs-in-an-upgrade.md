# A machine that hangs just as it keeps a seal stops a shard in an upgrade

**Found by** our own `TestUpgradeGoesOnWithoutAMachineThatHangs`, once, on a busy machine. **Open.** It loses nothing.

**How it showed.** No renewal was stored for the test's whole minute, though two of three machines ran the new program.

**Cause.** The first lease replica stopped, and the second 12 ms later. So the second sealed its log with the third alone, whose machine was then paused before its own restart.
A sealed replica [waits for one of its keepers](sealing-a-disk.md#options), even with no reboot. The test's pause usually comes earlier, and then there is no seal.

| Option, none built | Verdict |
|---|---|
| No seal when the supervisor restarts a process | Would mend later upgrades, and is left to try. In this one the old release does the sealing |
| Let the witness overrule an old release's seal | A copy of that disk, under the old program, would still be trusted by the hung keeper. It trades a right answer for time |
| Stop the replicas in another order | One is always second, and by then the first speaks another protocol |

**Test.** The same test marks this case as a known bug, when a renewal fails and a log shows a replica that still waits with that very seal. A second reader found the first version too lax: it tried no renewal. The test then wakes the machine, and still requires a renewal. Every other run requires one while the machine hangs, as before.
