# A loading cluster called live leases expired, and looked healthy

**Found by** an independent test of clients.

**How it showed.** Between an import's copy and its cutover, TimeToLive gave leases with 600 s left as expired, or with 0 s. Leases listed only some.
`/health` and `/readyz` passed on client ports that refused every get.

**Cause.** Until the cutover a lease is absent, or a placeholder with no time. Those reads and the probes looked only for a shard that had moved out.

**Fix.** A loading shard refuses Leases, and a TimeToLive that the router marks as a client's. The two probes fail on its client ports.
The admin ports' probes, on which the kubelet's rest, are unchanged.

**Not chosen.** Refusing every TimeToLive. The import reads a loading shard's leases with it, and so do routers before a leased write, which may reach a split's new shard before it opens.

**Cost.** None measured. A replica of an earlier release ignores the mark.

**Test.** `TestALoadingClusterSaysNothingOfLeasesAndFailsItsClientsProbes`.
