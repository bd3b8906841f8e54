# With TLS, `apply` did not see a replaced machine's router

**Found by** an independent test of access rules. It killed a supervisor, replaced its machine with `--force` and applied a denial.
`apply` exited 0, and the dropped router served the denied key from its own replica for all 12 s watched, in 2 of 2 runs.

**Cause.** `apply` learns of [such a router](a-router-that-apply-cannot-see.md) from the replicas that it dials. They refused the removed certificate in the TLS handshake, before the router had said who it was.
Our first guess, that `checkHello` refused it, was wrong.

**Fix.** On a replica's link port, a removed machine may finish the handshake and send its Hello. The replica notes a router that the file has dropped, and then refuses, whatever the purpose.
Frames keep the Hello's limit on size until a link is accepted. Two more gaps of the same kind, found by reading, are closed:

- A dropped router whose map was from before a split was refused for that, and not noted.
- A router was forgotten from the end of its connection until it dialed again, and the removal of its certificate ends all of its connections. It now counts for 2 s more.

| Option | Verdict |
|---|---|
| Note the certificate as the handshake refuses it | The dialer has not yet proved that it has the key, so anyone with a copy of the certificate could fail every `apply`. So would a leftover replica with no router |
| Have `apply` ask the removed machine's old addresses | No file has them any more |

**Cost.** An `apply` of a denial waits up to 2 s longer just after a router was dropped. Whoever has a removed machine's key and reaches a replica can make that `apply` fail, though only after the change is made.
The ways on are to stop that router, cut its machine off, or replace the authority.

**Tests.** `TestAnApplyOfADenialFailsWhileAReplacedMachinesRouterRuns` also checks that the other routers deny, and that `apply` succeeds once the router has stopped, beside its replica.
`TestOnlyTheHolderOfARemovedKeyIsHeardOut` and `TestARefusedRouterIsMadeKnown` have the parts.
The tests of removed machines took a finished handshake on a replica's port for admission. They now send a valid Hello for each of the six purposes, and require a refusal that names the removal.
