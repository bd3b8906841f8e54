# A resumed watch loses deletions, and shows no break

**Found by** an independent tester. Our journal had it under "Left", and the manual did not.

**How it showed.** 600 Events expired, hundreds at one version. An apiserver was killed while a watcher was among those. The watch went on at another, without 91 to 375 of the deletions.

**Cause.** The gateway took a version for complete at its first event, and resumed after it.
The same mistake was wherever the gateway ends a watch cleanly: when it sends a caller away, after a minute with no apiserver, for a slow reader, and for every watch through net/http. The client then resumes from its last event.
That also loses objects among initial events, which come in no order of versions.

**Fix.** A deletion's version is complete only once a later one, or a bookmark, has come (`watchstream/place.go`). Until then a watch resumes from the version before, and drops the events that it has passed on, by their names.
A watch of Events that is cut there ends with status 410, and so does one that is cut among unmarked initial events (`resume/cut.go`). If the gateway has dropped bytes or cannot follow the frames, it resets the stream.

| Option | Verdict |
|---|---|
| Drop as many events as were passed on | Nothing promises one order within a version at two routers |
| Hold deletions back until their version is complete | A quiet watcher would hear of one up to a minute late, or never |
| End with a bookmark of the version before | Saves the list, but a caller's version would go back |
| 410 after a deletion of any resource | Many kubelets would list their pods at each restart of a gateway. Only Events have leases |

**Tests.** The model of `resume` now has deletions that share a version, in another order at each apiserver, and checks where a watch ends. 31 of its 200 seeds failed before.
`TestAWatchEndsCleanlyOnlyWhereItsCallerCanResume`, `TestAWatchOfEventsThatLosesItsUnreadBytesShowsTheBreak` and `TestABodyThatBreaksInAnInitialEventDoesNotEndQuietly`.
Two older tests of slow readers watched with no version and demanded a clean end at any byte, which is this bug. They now name a version, as kubelets do.

**Cost.** When its gateway sends it away, a watcher lists again if its last event was an Event's deletion, or if it named no version and has had only ADDED. A bookmark ends either state.

**Left.** A client that resumes by itself can still lose what it would lose with no gateway: when the apiserver itself ends the watch cleanly there, when an operator's range delete of another resource is cut, or in CBOR or gzip, which the gateway does not read.
