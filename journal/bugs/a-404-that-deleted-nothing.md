# The drill took a 404 for a deletion

**Seen.** With [60,000 nodes](../where-the-time-goes.md#the-wrong-answer), the drill said of one pod that its deletion was acknowledged and a later list had it. Its kubelet took any 404 around its DELETE for success, and never tried again.

**A real apiserver gives that 404 for a pod that exists.** Two of 1.34.3 shared a store, with NodeRestriction. A gRPC proxy held back the second one's watch of pods, and passed all its other calls. A pod was then made, and its deletion begun.

| Call | The sound apiserver | The late one |
|---|---|---|
| The node's GET | 200 | 403, "no relationship found" |
| An administrator's GET | | 200 |
| The node's DELETE, with no grace | 200 | **404, `pod "web" not found`**, and the pod stays |
| A DELETE of a pod that the store lacks, and the informer has or need not have | | 404, `pods "web" not found` |

The answers were the same on etcd. So the two 404s differ: the informer's names the kind `pod`, and the store's `pods`.

A kubelet that keeps to one apiserver hardly meets this, since its GET is refused first. A gateway spreads a node's calls: of 40 pods deleted through one, 11 got 200 for the GET and then that 404, on either store. That costs a kubelet one more try.

**What this shows.** The drill could report a lost deletion where none was lost, in just the state that the large run was in. It does not show that this is what happened to that pod, since the drill kept no message.

**Fix.** Only a success acknowledges a deletion. After a 404 to its GET, PATCH or DELETE, the kubelet tries again until its watch says that the pod is gone. The drill keeps the 404, and if a later get or list has the pod:

| The 404 | The report |
|---|---|
| The informer's, to a DELETE | A count, with the message. If the pod is still there at the end, the drill fails |
| Any other | A wrong answer, with the verb and the message. Before, a 404 to the first GET or the PATCH was only counted |

So "the deletion was acknowledged" now means that the DELETE succeeded.

**Test.** `TestA404IsNoAcknowledgement`.

**The other reading was sought too.** The fault checker ran for 300 s on four stripes of the class normal, as pods have, through 140 kills, pauses, crashes of a machine and spells of up to 21% packet loss.
Its record of 325,000 answered writes and 60,000 reads broke no promise, so no get missed a key and no delete was lost. By reading, the gateway gives a 404 of its own only for a missing Event and for its health check. It treats a DELETE as any other forwarded call.
