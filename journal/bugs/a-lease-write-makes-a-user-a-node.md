# One write of a Lease made a user count as a node

**Found** by an independent tester. After one patch in `kube-node-lease`, even a dry run, all of a service account's lists passed its cap of 0, and a cap on `system:nodes` blocked them. It also took the nodes' turns.

**Cause.** The gateway cannot read a token, and took any that had written such a Lease for a node's.

**Fix.** That write now only starts a SelfSubjectReview, once for each token. The token counts as a node's if the apiserver puts its user in `system:nodes`, as a certificate does (`identity/caller.go`).
Leaving out service accounts and dry runs would have kept the bug for an administrator's token.

**Cost.** One small request for each node's token at each gateway, 32 at a time. Until that is answered, the node counts as any other known user. Its renewals wait at no gate either way.

**Tests.** `TestOnlyANodesTokenCountsAsANodeOnceItHasRenewed`, which failed before, and `TestATokenIsReviewedAgainOnlyIfThatHasFailed`.
