# A busy apiserver's audit rule is passed

**Found by** an independent tester. One apiserver logged Events and Leases, while the other and the gateway's copy of the policy did not. With no load, the gateway objected at once.
With 400 clients at the first apiserver, it wrote directly for all 80 s of one run.

**Cause.** `Clearance.sum` let one apiserver vouch while another had [no proof yet](a-busy-apiserver-stops-direct-writes.md).

**Fix.** Every ready apiserver must have had its metrics read and, if it has a policy, have given its own proof. A proof lasts until that apiserver loads other settings.
It used to be forgotten at any timeout, so with the new rule one slow answer would have had all renewals forwarded.

**Test.** `TestNoAPIServerVouchesForTheAuditPolicyOfAnother`, with mock apiservers. The run with 400 clients was not repeated.

**Cost.** After an apiserver with a policy restarts, all writes are forwarded until its first proof. That takes seconds, or as long as it stays too busy for one.
