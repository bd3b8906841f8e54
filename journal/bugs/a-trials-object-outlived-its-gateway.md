# A trial's object outlived its gateway, and failed every list

**Found by** reading, and shown by an independent tester on fa530fa4.

**Seen.** An apiserver's KMS plugin could not decrypt the gateway's seed, which the trial is there to find. The gateway was killed in that trial. From then on every list of Events and of Leases in all namespaces got 500, and so did a DELETE of the object.

**Cause.** Only the process that had stored the trial's bytes put the old ones back.

**Fix.** The trial's value has a TTL lease of 10 s, so the store removes it whatever becomes of the gateway. The trial's own deadline begins before the grant, and an answer after it counts for nothing: a dry PUT of a Lease that has expired could otherwise pass.

Having every gateway delete old trials' objects was the other way. It needs a gateway that runs, and a rule for telling an old trial from a neighbour's present one.

**Test.** `TestATrialsValueExpiresIfItsGatewayDies`. **Cost.** Two grants for each trial, which is made once for each seed and apiserver. A plugin that takes over 10 s never passes one.
