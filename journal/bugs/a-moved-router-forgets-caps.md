# A moved router forgot caps, and brought lifted ones back

**Found by** an independent test of the operator's tools, with `drain` while a cap was in force.

**Cause.** Caps are a file in the machine's `run/`, which a move neither copied nor deleted.

**Fix.** A change reads the routers' caps before its first step, and gives them to every router that has no such file. A machine deletes the file of a router that has left.

**Test.** `TestCapsFollowARouterThatMoves`.

**Limits.** A router that has just arrived is uncapped until the step ends. If every router moves at once and the command is killed just then, the caps must be set again.
