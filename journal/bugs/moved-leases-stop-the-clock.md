# Moved Leases stop the clock

**Found by** an independent tester, with a real apiserver.

**How it showed.** The apiserver restarted with its Leases and Events in an etcd, and was never ready in the gateway's eyes: it had lost its front-proxy flags, or listened at another address.
A minute later the gateway still confirmed Events and renewals that the apiserver did not have.

**Cause.** With none ready, findings aged only while an apiserver renewed its own Lease in this store. One that had moved its Leases looked dead, though in the first case it answered every probe.

**Fix.** An apiserver that passes its own checks serves, whatever it takes the gateway for. Events then end in 30 s, and so do renewals unless its Lease is renewed here.
Any HTTP answer would have been too wide a sign: an apiserver that starts in the default shard's outage may answer without ever renewing its Lease.
The second case stays open, with [a proof and a bound](../when-findings-end.md#what-is-left).

**Tests.** `TestClearanceFollowsItsModel` now loses its apiservers in both ways of losing trust. It had also grown lax: any restart excused renewals at once, and any doubt excused Events.
Each apiserver now has its own doubt, which excuses nothing for 15 s, and renewals only if all are in doubt.

`TestAPIServersThatDieAsTheyStartStopNoWrite` passed only by a new holder at each start, which Kubernetes 1.34 does not give. It now keeps the holder, and the clock tells a start otherwise.
A crash loop whose period is 10 to 12 s still counts as serving, as does one that the gateway cannot reach.

**Cost.** Direct Events end after an hour with no apiserver ready, where they had no limit.
