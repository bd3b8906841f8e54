# An export of very many leases never cut over

**Found by** an independent test of the operator's tools. With 400,000 TTL leases on three cores, every freeze reached 20 s.

**Cause.** Each lease was renewed in the freeze, and those without keys were granted there.

**Fix.** A shard lists its leases with the time that each has left. The export renews only those that would end sooner in etcd, and does so once before the fence too. That leaves the freeze what clients have renewed in between.
Granting ahead of the fence, alone, left a freeze of 5.6 s for 100,000 leases without keys. With both, the case above froze for 4.6 s, in one run.

**Test.** `TestAnExportRenewsInItsFreezeOnlyWhatClientsHaveRenewed`.

**What remains.** An import still reads each lease in its freeze, since etcd lists only their IDs.
