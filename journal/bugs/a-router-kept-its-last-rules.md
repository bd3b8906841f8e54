# A router served by its last rules for ever

**Fixed.**

**Found by** an independent tester, and in the known issues.

**How it showed.** With one supervisor dead, `replace-machine` exited 0, and 10 s later the replaced machine's key read and overwrote a Secret at that supervisor's router. And a removed machine that was cut off served a key that a later `apply` had denied.

**Cause.** Only a live supervisor brought a router its rules and the list of removed machines. Commands checked that denials had arrived, but not removals. Nothing bounded the life of rules.

**Fix.**

- A router whose supervisor does not bring the file takes denials and removals from other machines. It lifts no denial on their word. A supervisor shuts a certificate out even if it cannot save the file.
- A command that takes a certificate's role away fails unless every machine has saved the change. So does a later one that changes nothing, which may be its repeat.
- [The rules of a router that is cut off lapse](../rules-that-lapse.md), and a command that denies something waits for that.

A denial that a router has only heard of would not survive its restart. So `apply` still fails until the machine's own file has it.

**Tests.** `TestAReplacedMachinesKeyOpensNoRouterThatLacksItsSupervisor`, and `TestARemovedMachineThatReachesNoOtherServesNoDeniedKey`, which was an expected failure.
`TestARoutersRulesHoldWhileItHearsALeaderOrMostSupervisors` shows that rules lapse no sooner than they must.

**Cost.** With TLS, dropping a machine exits 1 while another is down. Serializable reads stop 15 s into an outage of most machines. A denial can wait 21 s after a router was dropped. Speed was not measured.
