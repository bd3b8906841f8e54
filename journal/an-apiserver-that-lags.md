# An apiserver that is ready, and whose cache lags

## The problem

The [sixth run at full size](where-the-time-goes.md#sixth-run-fc4a5772-with-twenty-gateways) ended with 13,984 watches "closed or out of date", and its undo's new pods began 100 s late. One apiserver's watch of Leases was 154 s late.
The drill could not tell a closed watch from a stale one, so a wrong answer was not ruled out.

## First the drill

| It now | Before |
|---|---|
| Says of each watch whether it has never listed, is closed (and what refused it), or is open and behind (at which gateway, and whether bookmarks came), and for how long | One count |
| Takes a watch for right once it has all that the store had at its first look. It counts only what lasts from one look to the next | It needed equality with the latest list, which a cluster that still changes never gives. Each mount that had just begun counted too |
| Calls it a wrong answer if a bookmark, a list or a later change has passed a change that never came, or if an object differs at the same version | That was only "out of date", and only if it lasted to the end |
| Lists only its own namespaces' ConfigMaps and Secrets, and rests as long as a look took | Each part listed all parts' once a second, and compared each with each watch |
| Logs each step of an undo. The pods' steps come from one list at the end, so no late watch distorts them | One time for the whole |

So some of the 13,984 were the check's own doing. We cannot say how many.

## What the gateway did

A feed counted as current while its apiserver passed `/readyz`. That says nothing of a cache. So a feed at a lagging apiserver sent bookmarks, and its watches never ended, against our own rule.
No bookmark was false, since each had the feed's own version. The feed chose another apiserver at random every 30 s.

Nodes' watches of their pods are relayed, and were worse off. They stayed at such an apiserver for their 5 to 10 minutes, and it got its share of statuses and tokens too.

## What it does now

| Question | Chosen | Instead of, and why not |
|---|---|---|
| What proves a feed current | A consistent read of one absent object, every 10 s, that ends within 3 s. An apiserver holds it that long for its cache. Each round made one already, and ignored its failure | The version of the round's last bookmark. It comes once in 30 s |
| When a proof fails | No bookmark, and no shared list at version 0. The feed goes to another apiserver, and avoids this one for two minutes | |
| When its watches end | After five minutes with no proof anywhere | One minute, as with no apiserver at all. These watches would reopen at once on the same feed: 3 million a minute are 33 cores of apiservers that are probably short of them |
| How a late cache of pods is found | Every 2 s each apiserver is asked for one absent pod, no older than the newest version that any gave in the round before. A 504 marks it | Comparing the caches' versions. A quiet cache moves only when asked, so it would look late. A consistent read would also blame apiservers for a store that is down |
| What follows | A level of health below "the store is in doubt". All that exists then applies: new requests go elsewhere, watches are resumed elsewhere after 10 s, and it still serves if it is the only one | |
| How many may be left | The latest quarter, and one of two. None if most are behind | All. Caches lag when cores are short, and the rest would get their load and lag in turn. At first a quarter were left even then. But at full size a watch of pods that resumes costs an apiserver about 150 ms, so each change of that quarter would cost thousands of core-seconds |

The role needs one more rule: `list` of one name of pod, in `kube-public`. Without it no apiserver is marked.

## On real apiservers

Kubernetes 1.34.3 had two apiservers for 40 nodes with 3 pods, behind one gateway. A TCP proxy limited each connection from the store to the first apiserver, from the case's start on. Its checks have a connection of their own, and went on passing.
The case was `calm`, for 70 and 80 s. Each column is one run, on a very busy machine. No answer was wrong in any.

| | Before, 15 KB/s | Now | Before, 4 KB/s | Now |
|---|--:|--:|--:|--:|
| The gateway marked it after | Never | 9 s | Never | 8 s |
| Watches of pods, of 40, open and behind at the end | **21** | 0 | **19** | 0 |
| Served watches of Nodes: p99 of delivery | 0.14 s | 0.17 s | **29 s** | 0.22 s |
| Unrelated Deployments that finished | 1 of 2 | 12 of 12 | 1 of 2 | 10 of 10 |
| The slowest of them in the last third | | 2.8 s | 70 s | 3.7 s |
| Healthy statuses' p99 in the last third | 19 s | 0.34 s | 60 s | **30 s** |

This is the picture of the sixth run: new pods that begin a minute or more late, and watches that are behind at the end. It is a likely cause there, and not a proven one.

## What is left

- A status that is already at such an apiserver stays there, and holds its node for up to the apiserver's minute. That is the 30 s above. There the answer itself crawled through the slow link, which a cache that lacks cores would not cause.
- A watch of pods that moves makes its new apiserver filter every change since its last bookmark. Answering 410 would have the kubelet list by the index of nodes, which is cheap. But a list by `sendInitialEvents` filters all the cluster's pods, and a gateway cannot tell which kind will follow. So we did not.
- If most caches lag, none is marked. Feeds then withhold their bookmarks, and relayed watches are as late as without a gateway.
- Where an apiserver does not serve consistent reads from its cache, as before Kubernetes 1.31, a feed's proof shows only that the store answers.
- The controller manager and the scheduler do not pass the gateway. HAProxy leaves their apiserver only when it is not ready.

## Moving watches went round

With [60,000 nodes](where-the-time-goes.md#eighth-run-do-the-caches-keep-up), two faults made a few caches late. Each late apiserver lost its 4,000 watches of pods after 10 s, and their replays took about 600 core-seconds of the others, which then became late in turn.
That was still going on after 100 s. That build had no rule for when most are behind. But such a rule only ends a circle that has begun, and lets it begin again.

| Option | Verdict |
|---|---|
| Move each watch just after its next bookmark | Its replay is then the cache's lag, which can be as long, and a stuck cache sends none |
| Never move them | A cache that is stuck would hold its nodes for ten minutes |
| **Wait a minute, while the pods' version has lately risen by over 100 a second** | Built. A late apiserver gets no new requests, and most caught up in 4 to 25 s. Below that rate a replay takes under 10 ms, and the 10 s stay |
