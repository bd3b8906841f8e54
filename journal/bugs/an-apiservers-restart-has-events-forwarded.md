# An apiserver's restart has Events forwarded for a minute

**Found by** an independent tester. With an audit policy and 40 active namespaces, direct Events fell from 250 to 14 in 5 s when one of two apiservers restarted, and took about 50 s to return.

**Cause.** A restart may bring another policy, so [each namespace needs a new proof](a-rule-for-one-namespace-is-not-audited.md). The gateway made one a second.

**Fix.** One count now proves up to 128 scopes. It feigns n requests of each, and if fewer than n requests are logged meanwhile, none of the scopes is.
n is twice what the last such count saw logged, and at least 8. A count has at most 1,024 requests. One scope a second still has its own count, which finds any that is logged.

We did not keep the old proofs, or let the other apiserver vouch meanwhile. Either would pass a new rule just when it takes effect.

**Test.** `TestManyNamespacesAreTestedByOneCount`, whose two true copies failed before. In one run of the tester's case, periods of 5 s had 211, 14, 231 and then 252 direct Events. The old gateway beside it needed 50 s.

**Cost.** While scopes are untested, each second brings up to 1,024 more feigned requests, and two more readings of the metrics. A namespace that only the apiservers log can get a few thousand feigned requests in their log, and not 8.
An apiserver that logs over 256 requests during a count still proves one scope at a time.
