# `apply` trusts the rules of an earlier release's router to lapse

**Found by** an independent tester, on reading. It went with [cluster version 9](../dropping-version-9.md): no such router can run beside this build.

**How it showed.** In a test, a machine of the last release was cut off in the middle of an upgrade, and replaced. An `apply` of a denial then succeeded, and that machine's router answered a serializable read of the denied key.

**Cause.** The command waits for a dropped router's [rules to lapse](../rules-that-lapse.md). Those of earlier releases never do.

**No fix was tried.** Nothing can reach that router, so the command could only fail. It would need a lasting record of the build of each dropped machine, and an operator's word that the machine is off. Otherwise a dead one would fail every later denial.

**Test.** `TestARemovedMachineOfTheLastReleaseThatReachesNoOther` marked it.
