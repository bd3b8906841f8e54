# A forwarded renewal waits for a frozen apiserver

**Found by** [the drill](../gateway-faults.md). The renewals that an apiserver held as it froze took over 3 s, and then failed.

**Cause.** A forwarded write was never sent twice.

**Fix.** A renewal [names the UID and version](a-second-try-brings-a-lease-back.md) that it replaces, so two tries cannot both be applied. After 250 ms in which its apiserver has answered no Lease, it also goes to one that is fitter.
The first success is the answer. Otherwise the last try's answer is, unless the other may have been applied, which gives 504. `TestARenewalPassesASilentAPIServer` shows it.

We did not take the 30 ms of direct renewals. On a quiet gateway, each renewal that met a change of leader would then pass webhooks and the audit log twice.

**Cost.** Those may now see a renewal twice. Each forwarded renewal has a timer. Not measured.

**Still open.**

- Those few renewals still take over 100 ms. A renewal by HTTP/1.1, or with unusual headers, is sent once.
- An apiserver that waits for a frozen router answers its other renewals, so it is not silent. A second try by the request's age alone would double the load of apiservers that are overloaded.
- When a gateway's machine vanishes, nothing of ours is left on the node's connection, and client-go keeps that for 45 s. Only the load balancer or the kubelet's own settings can shorten it.
  `TestANodeLeavesAGatewayWhoseMachineHasVanished` shows the stall, and that the manual's variables end it.

**Later.** The second try and its tests were [replaced by an early 504](the-gateway-broke-three-released-promises.md).
