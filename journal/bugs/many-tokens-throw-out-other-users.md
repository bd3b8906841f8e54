# One user with many tokens threw out other users

**Found** by an independent tester, in [the fix for a leak beside a DaemonSet](a-leak-throws-out-a-daemonset.md).

**How it showed.** One service account opened 900 connections to a gateway for 1,024, each with a token of its own. Of 200 agents that shared a credential, one kept its connection. An operator with one watch open could run no other command.

**Cause.** Every account's second connection went before anybody's first. That took an account for one pod, but it is a credential.

**What must hold together.** A pod's leak costs no node, operator or DaemonSet, whichever came first. Many tokens cost no shared credential and no operator.
By counts alone, a leak beside a DaemonSet is the same as a shared credential beside many tokens. So no ranking of counts meets both, which is why each of two rankings had a bug.

**Fix** (`front/holders.go`). A node, or a token that is bound to a pod, is one caller, and its spares go first as before. Any other credential may be shared.
If another user holds more, the one of the two with the newer connection gives way. Spares up to the square root of that user's count always stay, which covers an operator.

| Option | Why not |
|---|---|
| An equal share for each user | A leak again throws out a DaemonSet that has more than half |
| Count a credential once for each address | Behind a balancer all may have one address |

**Cost.** A leak with a certificate, or a token that names no pod, keeps up to half of the room against a DaemonSet that connects after it: 280 and 280, where it was 160 and 400.

**Left.** A shared credential that connects, or connects again, to a gateway that is full of another user's pods gets only the square root, 28 of 760. `TestASharedCredentialGetsItsShareOfAFullGateway` is the expected failure.
In such a gateway a sound pod can still lose its second connection.

**Tests.** `TestWhatEachCrowdKeepsAtTheLimitOnConnections` has all these cases, and those with many tokens failed before. In the tester's case all 200 agents stay, and the operator's commands work.
A first draft took the square root for each token. A leak over many unbound tokens then threw out a DaemonSet, which is now a case too.
