# A write that a backend had taken was sent again, and called not applied

**Found** by a review of the code, and shown by an independent tester. A pod took a POST through `pods/proxy`, acted on it, and answered 403, while both apiservers restarted.
Of 121 orders, 16 came twice, and 49 that had come got 503 with Retry-After.

**Cause.** The gateway [doubts some 403s](refusals-of-ill-informed-apiservers.md), on the ground that nothing is applied before one. That holds for an apiserver's own 403, and not for one that it passes on.

**The first fix was too narrow.** It left `proxy` paths out of the doubt of an apiserver that starts, and the tester's case passed. Two ways remained:

- A node's 403 is also put to the apiserver that serves its pods. Through net/http that had no such exception, and needed no restart.
- The server of an aggregated API is a backend too.

**Fix.** One function, `apicall.Repeatable`, says whether a 403 proves that nothing was done, and every second try asks it. It holds for the built-in groups but for `proxy`, and for plain reads in other groups.
No path tells a custom resource from an aggregated API, so writes of both count as a backend's.

That alone would pass a starting apiserver's false 403 on to each write of a custom resource. So a request that is not repeatable is not sent to an apiserver that is known to be starting. It goes to another, or gets a 503 that is true.

| Option | Why not |
|---|---|
| Tell the apiserver's own 403 by its Status | An aggregated server is built from the same library, and words its own alike |
| Read the APIServices to learn which groups are aggregated | One more right and one more finding that can be stale, to save a second try that is not needed |

**Cost.** With no other apiserver, proxied requests and writes of custom resources wait until the one that starts is ready, or has failed its checks for a minute.

**Tests.** `TestWhatABackendMayHaveActedOnIsSentOnce` failed in both protocols before. `TestARestartingAPIServersRefusalIsNotPassedOn` used to demand that a proxied request gets a starting apiserver's 403. It now demands that the request does not reach that apiserver.
No real aggregated server was run.
