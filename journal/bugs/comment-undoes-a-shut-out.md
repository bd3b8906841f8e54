# A comment in a machine's file let a client back in

Found by an independent test of guards. `apply` removed a client's exception above `deny: true`. Any later change to a machine's older file brought it back.

**Cause.** Any change of the text installed the file's rules, and the guard compared only the `deny` entries.

**Fix.** Only a change of the rules is an edit, and it is [joined to the cluster's](split-lifts-a-denial.md). The guards of `apply` and of a restore ask whether any
request is let in that was denied (`LiftedBy`), by trying each name, verb and prefix that either list spells out. That is exact, so rules may be reordered or merged.

**Test.** `TestAnEditBringsBackNoException`.
