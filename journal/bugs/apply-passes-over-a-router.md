# `apply` succeeded while a router kept the old rules

Found by reading, in an independent test of guards. With a supervisor dead or stopped, its routers went on letting a denied client in, and `apply` exited 0.

**Cause.** It spoke only to supervisors.

**Fix.** At its end it asks each router, which first reloads its rules, and fails if one allows what the file denies. So a denial also holds as the command ends, not a second later.
A router that does not answer cannot be checked. Failing for those too was rejected, since every change made while a machine is dead would fail; its machine learns the rules from the others.

**Test.** `TestApplyFailsWhileARouterKeepsTheOldRules`.
