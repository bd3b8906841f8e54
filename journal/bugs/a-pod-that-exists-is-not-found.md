# A node was told that its pod does not exist

**Found** in [a run at full size](a-404-that-deleted-nothing.md), and shown by an independent tester with one of two apiservers late. A node's GET of its pod got 200, and its DELETE 404, in 25 to 37 of 60 deletions.
Tokens got such 404s too, and [403s for a new pod's needs](refusals-of-ill-informed-apiservers.md#it-has-yet-to-see-the-pod) went on though some apiserver had allowed the same.

**Cause.** Each of a node's calls goes to the apiserver that owes the fewest answers. The gateway asked again only after a 403, and only at the apiserver that serves the node's watch of pods.
NodeRestriction gives 404 for a pod that its informer lacks. And an apiserver's authorizer can be behind its own watch.

**Fix.** A node's refusal stands only once it has come from where the node's earlier calls went (`upstream/podsources.go`). The gateway asks, up to three apiservers in all:

1. The one that has last granted that node a like request. Calls for a pod itself are kept apart from those for what pods use, so that no mount comes between a pod's GET and its DELETE.
2. The one that serves its watch of pods.
3. Any other, if the first to refuse was all of those.

A 404 counts as a refusal for a pod's DELETE and for a token. Neither has had an effect by then: the apiserver's `Store.Delete` reports success if the object vanishes after it has been marked.

| Option | Why not |
|---|---|
| Send all of a node's calls to one apiserver | A slow one would keep its nodes, and all nodes would drift to the quickest. The first try still goes by load |
| Ask every apiserver | True refusals are common, as for each pod that is gone. While all are late, each call would be made 16 times in a large cluster |

**Cost.** A node's true refusal takes up to three requests and three audit records, where it took two, or one for a 404.

**It caused a bug.** [A late apiserver overruled true refusals](a-late-apiserver-overrules-a-refusal.md). Each of those three must now show first that it knows as much.

**Left.** If all that are asked are late, the refusal is passed on, as a kubelet with no gateway would get it. `TestANewPodsNeedsAreMetThoughThreeAPIServersAreLate` is the expected failure.
To ask all would not close it, since all may be late. To hold the request until an apiserver has caught up would hold every true refusal too, and an authorizer does not tell when it has. A node that moves to another gateway starts anew. This has not been run at full size.

**Tests.** `TestAPodThatANodeHasJustReadIsFound`, and `TestANewPodsNeedsAreMetIfAnyAPIServerKnowsOfIt`, which was an expected failure.
That one now reads a Secret. It had always stopped at its first few gets, and all 200 gets of one pod meet the limit on a workload's statuses.
