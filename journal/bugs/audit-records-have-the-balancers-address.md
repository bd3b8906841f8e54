# Audit records had the load balancer's address

**Found** by a review of the code, and shown by an independent tester. Behind the shipped `deploy/haproxy.cfg`, neither the apiserver's nor the gateway's `sourceIPs` had the caller, though the manual promised it.

**Cause.** HAProxy passes TLS through, so the gateway sees only HAProxy's address. Our tests of audit records called the gateway itself.

**Fix.** HAProxy sends version 2 of the PROXY protocol, and the gateway reads such a header if a connection begins with one (`front/proxyheader.go`). Both logs get the stated address and then the connection's.

| Option | Why not |
|---|---|
| A flag that names the balancers, whose word then replaces the connection's address | The default would stay wrong. And it would guard nothing: any caller can already put an address first, with `X-Forwarded-For` |
| A library's listener | It wraps the connection in a buffer, and the poll loops need the bare socket |

**Cost.** Older gateways do not read the header, so all must be upgraded before HAProxy's file is.

**Tests.** `TestALoadBalancersWordForTheCallerIsPassedOn`, which failed before, and `TestARecordHasTheAddressesInTheOrderOfTheWay`. The tests that run HAProxy use the shipped file.
