# The gateway reports direct writes while the store refuses them

**Found by** an independent tester. The gateway's certificate for the store expired, or a rule denied its puts. All Events were forwarded, yet `keyspace_gateway_direct` stayed 1, and no alert warned of the expiry.

**Cause.** The gauge and the log followed the evidence alone, and the gateway's probes never write to the store. The gauge of expiry left that certificate out.

**Fix.** If the store has turned a write away, and has taken none since nor for 5 s, the gauge is 0 and the log says why. Writes are still tried, so the first that is stored ends that. The gauge of expiry covers all three certificates.

**Test.** `TestAShardsRefusalStandsUntilAWriteIsStored`. The gauge of expiry was checked only with the tester's script.

**Cost.** A reading of the clock for each direct write. Not measured.
