# One pod's leak threw out a sound DaemonSet

**Found** by an independent tester, in [the fix for leaked clients](one-pod-takes-every-connection.md).

**How it showed.** A gateway with 1,024 connections had 400 nodes, and 400 pods of a DaemonSet with one each. Another pod leaked clients. Within 10 s, 120 of the sound pods had lost their only connection, and stayed out.

**Cause.** The flow with the highest sum gave way, so 400 pods with one connection each lost to one pod with 200.

**Fix** (`front/holders.go`). Flows are ranked by their spares, which are what each pod or node holds beyond its first. The plain sum counts only when nobody has a spare.
A single pod gives way first if the square of its spares passes the highest flow's sum.

| Option | Why not |
|---|---|
| Spares alone | A sound DaemonSet with two connections in each pod would lose its second ones to the leak |
| The pod with most always loses | A leak in every pod of a DaemonSet would cut an operator with ten connections down to two or three |

**It caused a bug.** [Many tokens threw out other users](many-tokens-throw-out-other-users.md).

**Cost.** In a gateway that is full of only connections, a sound pod loses its second before another's first is refused.

**Left.** A leak can keep about the square root of a DaemonSet's spares, such as 20 of 400. In a gateway that is full without it, those come from the DaemonSet's spares.

**Tests.** Three new cases of `TestWhoGivesWayAtTheLimitOnConnections` failed before. An old case demanded the bug, that one of three pods lose its only connection to a pod's second. It now has the opposite result, and two others show that a user's pods count together.
In the tester's case all 400 pods stay, and the leak gets the 160 that are free.
