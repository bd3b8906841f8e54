# One caller fills the room for lists

**Found by** an independent reader of [the room's parts](../a-full-gateway.md), before any release had them.

**Cause.** An account could hold a quarter of the whole room, and three of the new parts are smaller than that. So one account could fill them.
An anonymous caller needed only to send lists with a `Content-Length` and no body. Every node's list then got 429, and a kubelet lists a pod's ConfigMaps and Secrets before it starts the pod.
A user who left answers unread could do the same to the parts for lists' answers and for unread events.

**Fix.** An account that holds a quarter of a part gets no more of it. That goes by what it held before the claim, since in a small gateway one list's 512 KiB is over a quarter.

| Option | Verdict |
|---|---|
| Refuse a list that has a body | Closes one way in. A caller can also hold lists by not reading them |
| Half of each part | Leaves the watches' limit as it was, but strangers and one user could fill a part |
| **A quarter of each part** | Chosen. It takes four accounts to fill a part, as it does to fill the room |

**Cost.** Callers that share one certificate get a quarter of the watches' part, where they had half: 20,000 watches for each GiB.

**Tests.** `TestAStrangerWhoseListsNeverArriveStopsNoNodesList` failed 3 times of 3 before the fix, and passes on f84e26c8. `TestAnAccountGetsAQuarterOfEachPart` has all four parts.
