# Nodes stay at a gateway that cannot renew

**Found by** an independent reader, who put two decisions side by side. [HAProxy's file](../haproxy-before-the-gateways.md) leaves a gateway that answers 503 its connections.
And a gateway that alone had no apiserver sent its nodes away only while it renewed their Leases directly. So without `--direct`, or while it had to forward, its nodes got 503 until they were marked, beside a gateway that was well.

**Fix.** After 10 s with no ready apiserver, no direct renewals and no forwarded renewal that succeeded, a gateway asks all its callers to connect again. It repeats that every 30 s.

| Option | Verdict |
|---|---|
| Have HAProxy reset at 503 | It would also reset those of a gateway that is stopping, and informers list after a reset |
| Ask the store whether other gateways have an apiserver | Needs `--direct` |
| Send a few away, and more if those stay away | When no gateway is ready they swap nodes, and each takes that for success |
| Go by the apiservers' checks alone | Overloaded apiservers fail those and still serve. All watches would be opened again at the worst time |
| **Send all away once no renewal succeeds** | Chosen. The nodes have nothing to lose by then |

**Cost.** While no gateway can renew, every node makes a handshake each 30 s. Not measured.

**Tests.** In `TestAGatewayThatCannotRenewSendsItsNodesAway` the node renews at the other gateway after about 14 s. Before the fix it had not after 30 s.
`TestNodesStayWhileAnAPIServerThatIsNotReadyRenewsTheirLeases` has the other side.
