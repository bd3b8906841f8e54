# `etcdctl endpoint health` missed a dead stripe

**Fixed.**

**Found by** a review of the manual, in which one page promised the failure and another denied it.

**How it showed.** With one of two stripes paused, the get of the key `health` passed, if that key belonged to the other.

**Cause.** A get needs only its key's stripe.

**Fix.** A linearizable get of `health` says `no leader` while any stripe of the port's shard does not commit, as `/health` does. kube-apiserver's own probe has another key and is left alone, or one stripe would take every apiserver out of service.
gRPC's health service still says `SERVING`, as etcd's does without a quorum.

**Test.** `TestEndpointHealthFailsWhileAnyStripeIsDown`.

**Cost.** A client's own key named `health` needs every stripe.
