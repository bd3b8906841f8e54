# A busy apiserver's audit rule is passed

**Open.** No fix was tried, and it has no test yet. 22ef8551 has it too.

**Found by** an independent tester. One apiserver logged Events and Leases, while the other and the gateway's copy of the policy did not. With no load, the gateway objected at once.
With 400 clients at the first apiserver, it wrote directly for all 80 s of one run.

**Cause.** `Clearance.sum` lets one apiserver vouch while another has [no proof yet](a-busy-apiserver-stops-direct-writes.md).

**Fix to try.** Require a proof from every ready apiserver that has a policy. One overloaded apiserver would then have all writes forwarded until its first proof.
