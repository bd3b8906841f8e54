# One pod's leaked clients took every connection

**Found** by an independent tester, whose pod made a new client for each watch. It held 874 of a gateway's 1,024 connections. Ten kubelets that restarted went 40 s without a renewal, and `kubectl` and `top` got EOF.

**Cause.** There was one limit for all, and only strangers gave way at it.

**Fix.** A connection counts against its caller from its first request, by the same flows and accounts that share the turns for lists (`front/holders.go`).

- Each node, and each user with a certificate, has one connection in reserve.
- Known callers may hold fifteen sixteenths. Past that, the flow with most unreserved connections loses one, from the pod that has most. Each step takes constant time.
- The last sixteenth is the door: a caller is known only after its handshake. While that is full, dials wait in the kernel.

| Option | Why not |
|---|---|
| End a known connection to make room for each dial | Anybody could then end them all, with no credentials |
| End a flow's oldest connection | Its client returns and ends the next, so all of a large DaemonSet's watches would break in turn. The newest goes |
| A fixed part for each flow | kube-proxy alone needs half, and a gateway with room would refuse |

A node is the exception to "newest". Its older connection may be one that it has left, so that goes first, unless it has brought a renewal in the last 15 s.

**It caused a bug.** [A leak threw out a DaemonSet](a-leak-throws-out-a-daemonset.md), which changed who gives way.

**Cost.** Pods get a sixteenth fewer connections, and reserves can still fill all. A connection that gives way has had its handshake, and its first request may be cut.

**Left.** A gateway that is full of reserves alone, one for each of its nodes, takes nobody else. A node with a token has its reserve once it has renewed at that gateway, and until then counts as a user with one connection.

**Tests.** `TestOnePodsLeakedClientsKeepOutNoNodeOperatorOrOtherPod`, which failed before, and `TestWhoGivesWayAtTheLimitOnConnections`.
