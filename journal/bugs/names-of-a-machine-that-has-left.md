# MemberList and an alert named a machine that had left

**Found by** an independent test of changes, after `replace-machine`.

**Cause.** Both used the file that the process started with.

**Fix.** They read the latest file that the process has followed.

**Test.** `TestNothingNamesAMachineThatHasLeft`.
