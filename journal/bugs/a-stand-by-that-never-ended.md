# The process that stands by an import did not end with a Unix socket

**Found by** an independent test of moves. After an import from `unix:///path` was killed, [that process](a-kill-in-the-freeze.md) lifted the fence and kept doing so, twice a second.

**Cause.** It asked whether the member runs by dialling TCP, whatever the scheme, and so never got an answer.

**Fix.** It dials by the scheme, and takes a missing socket for a member that is not running.

**Test.** `TestAMemberWithoutItsSocketIsNotRunning`.
