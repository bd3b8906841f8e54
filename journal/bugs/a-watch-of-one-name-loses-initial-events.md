# A watch of one name in all namespaces loses initial events

**Found by** an independent tester, as a hole in [the fix for resumed watches](a-resumed-watch-loses-deletions.md).

**How it showed.** An apiserver was killed among the initial events of a watch with no version, no namespace and `metadata.name=bundle`. The watch ended cleanly after 23 of 150 ConfigMaps, and its client never learned of the rest.

**Cause.** The gateway took any selector of a name for one object, whose watch can be cut anywhere.

**Fix** (`resume/cut.go`). That takes a namespace too. The client now gets 410, and then all 150.

**Test.** The case "among namesakes" of `TestAWatchEndsCleanlyOnlyWhereItsCallerCanResume`, which failed before.
Its case "after its one object" watched pods in all namespaces and demanded a clean end, which is this bug. It now names a namespace.

**Cost.** The gateway does not know which resources have no namespaces. So a watch of one Node that names no version, and has had only ADDED, also gets 410 when it is cut. Kubelets name a version.
