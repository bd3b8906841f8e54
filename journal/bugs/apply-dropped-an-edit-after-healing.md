# `apply` dropped an edit of `placement` after healing

**Found by** an independent tester. Healing had once taken a replica to a machine and back. The operator then placed it there. `apply` exited 0, moved nothing, and rewrote the file without the edit.

**Cause.** Every machine that healing had taken a process off counted as a stale entry, also stand-ins that the operator's file never had.

**Fix.** Only the first of them counts as stale, or a dead one, and the command says what it overrides. Another one with no port is an edit, since commands always write ports.
With a port it may be an edit or a machine's older copy, so the command refuses, and says how to write either wish.

**Cost.** A machine's file that was copied while a process stood in needs that edit, once the process has gone home.

**Test.** `TestAnEditThatNamesAFormerStandInIsNotDropped`.
