# Probes passed on a striped shard that stored nothing

**Found by** an independent test of clients.

**How it showed.** All three stripes had lost their quorum, and 0 of 6 puts were stored. `/health`, `/readyz` and the router's own `/readyz` passed, and Status named a leader.

**Cause.** They went by the router's view of the ordering group alone.

**Fix.** A port's `/health` and `/readyz`, Status and the router's `/status` need every group to commit, as `keyspace status` does. The serializable checks ask each stripe.
The router's own `/readyz` needs the ordering group and any one stripe, as it needs any one of its shards.
A stripe's leader whose writes have had no revisions for 2 s now says in its beacon that it is not healthy. The beacon's form is the same.

**Not chosen.** Adding the stripes to `View().Healthy`. That also decides whether a Compact, a check of a lease's keys and the read for kube-apiserver's probe are tried, and those can do without a stripe.

**Cost.** A balancer that goes by a port's `/readyz` drops all the port's routers while one stripe is down. `/livez` and kube-apiserver's probes are as they were.

**Tests.** `TestProbesFailWithAStripe`, `TestAStripeIsCutFromItsOrderingGroup`.
