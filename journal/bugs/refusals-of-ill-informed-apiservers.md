# 403 from an apiserver that did not know yet

Both kinds come from spreading one caller's requests over several apiservers. Nothing is applied before a 403, so even a write can be sent to another.

## It has yet to read its roles

An apiserver listens a second or so before its informers have the roles, and forbids meanwhile all that they would allow. The gateway uses an apiserver that is not ready when it has no better one, or when the dial began before it knew.

The gateway now doubts a 403 from the moment that an apiserver refuses or resets a connection until it is ready, for a minute at most (`upstream/starting.go`). The request goes to another, or gets Retry-After.

| Option | Why not |
|---|---|
| Send nothing to an apiserver that is not ready | A check that fails everywhere would stop the cluster, and renewals work before the roles are read |
| Doubt any apiserver that is not ready | One that is overloaded misses its checks hundreds of times an hour, and its true refusals would become 503s |

## It has yet to see the pod

While we traced [broken watches](watches-that-broke-with-their-apiserver.md), the drill printed relists of ConfigMaps and Secrets all through its set-up, which no report counts: 37 among the 8,000 mounts of 200 nodes. At full size nodes had got 403 for their own pods 16,605 times.

A node may read what its pods use, and each apiserver learns of a pod from its own informer. A plain kubelet asks the apiserver that has just told it of the pod. Through a gateway it may ask one that is later, and then backs off for about a second.

After a node's 403 the gateway now asks once more, at the apiserver that serves that node's watch of pods (`upstream/podsources.go`). The next set-up of 200 nodes, with as many mounts, had no relist. Each is one run on busy cores, and we did not log the refusals themselves.

Sending all of a node's requests there in the first place would spare the second request. But a slow apiserver would then keep its nodes, where now it is left as soon as it owes more answers than another.
A true refusal costs two requests, and has two entries in the audit log. The 404 that a late apiserver gives [for a pod's deletion or token](a-404-that-deleted-nothing.md) is still passed on, since a true one is common.

**At full size that is not enough.** With this change (47aa449c), 60,000 nodes still got 17,088 such 403s for statuses and 8,417 for tokens, where the run before had 28,760 and 9,239. Relists still followed each wave of new pods: 250 a second in the rollout, and 2,000 in its undo.
In one part's record they went on for half a minute after the wave. So an apiserver's authorizer is probably many seconds behind that apiserver's own watch of pods, and a plain kubelet would meet the same.
Some apiservers are quicker, since the list before the refused watch was accepted. The next step is to ask the one that has last accepted that node's read.
