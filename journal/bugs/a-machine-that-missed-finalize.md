# A machine that missed `finalize` held up restarts, healing and changes

**Found by** an independent tester of rolling upgrades. The machine was down for `finalize`, and returned with the last release.

| How it showed | Cause | Fix | Test that fails without it |
|---|---|---|---|
| With the new program installed everywhere, `restart` refused at every repeat | It considered only the first due replica that did not lead, which the shard could not spare | A replica that is unwell goes first | `TestRestartUpgradesAMachineThatMissedFinalize` |
| Healing moved a replica or router onto it, and waited there | Healing did not know machines' builds | Vitals give a supervisor's newest version, and the one in force in its replicas. A machine that is too old counts as one that can start nothing | `TestHealingGivesNothingToAMachineThatIsTooOld` |
| An `apply` of a denial was refused, and so was draining that machine | Every change required the new program on all machines | It does so only where it starts or restarts a process | `TestAMachineThatMissedFinalizeHoldsUpOnlyChangesOfItsOwn` |

**Cost.** Two optional fields in vitals, which the last release ignores. Healing now also moves replicas off such a machine after `heal_after`. Speed was not measured.

**Left.** `drain` of another machine can pick the old one as a target, and is then refused until that is upgraded or drained. A router that stayed on it is refused by the shards, and is not moved. `status` names it as too old, but counts it as up.
