# A file for HAProxy, and one for the kubelet

## The problem

When a gateway's machine vanishes, nothing closes its nodes' connections. A kubelet keeps one for 45 s, which is longer than a node may be silent.
The manual asked for "a load balancer that checks `/readyz` and resets connections", and left the rest to the operator. An independent tester wrote the obvious HAProxy file from that, and no node got through:
`option httpchk GET /readyz` sends no Host header, which a probe port on loopback refuses.

## What the file does, and why

| A gateway | The obvious file | [Ours](../deploy/haproxy.cfg) |
|---|---|---|
| Does not answer | Resets its connections | The same, after four checks in a row. With three, and 0.5% of packets lost, a sound gateway would lose all its nodes every week or two, by estimate |
| Answers 503, since it is stopping | Resets them, which undoes its spreading of ended watches over 30 s | Sends it no new ones. `error-status L7OKC` does that for any status, and `disable-on-404` for only one |
| Answers 503, since no apiserver is ready | Resets every node of the cluster, and then closes each new connection. client-go takes that for a watch that ended at once, and lists | Keeps them, and falls back on a backend that checks `/livez`, so that watches still get the gateway's 429 |

The price is that HAProxy does not move the nodes of a gateway that alone has lost its apiservers. It cannot reset on one 503 and not on all. [The gateway moves them itself](bugs/nodes-stay-at-a-gateway-that-cannot-renew.md).

HAProxy on every node would leave no load balancer to vanish, but 60,000 nodes would send each gateway 120,000 checks a second. So it is central, and [the kubelet's variables](../deploy/kubelet-gateway.conf) cover its own machine.

## Measured

With Debian's HAProxy 2.6.12, two real gateways and six nodes with client-go's defaults, one gateway was stopped with SIGSTOP. All nodes had renewed twice again after 12.2 s (one run, on a busy machine).
A stopped process still accepts connections, so each check takes its full 2 s. A machine that is gone fails each in 1 s.

**Tests.** `TestGateway/VanishesBehindHAProxy` and `TestHAProxyLeavesAGatewayThatAnswersItsConnections` run the shipped file. `TestANodeLeavesAGatewayWhoseMachineHasVanished` takes the variables' names from the kubelet's file. No test has a real kubelet read it.
