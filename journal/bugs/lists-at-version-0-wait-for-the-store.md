# Lists at version 0 wait a minute for the store

**Found by** an independent tester.

**How it showed.** With the store out of the apiservers' reach, a kubelet's first list of Services took 60 s through the gateway, and 5 to 13 ms at an apiserver.

**Cause.** Served lists share one consistent read, also for callers that asked for any version. It waited 30 s at each of two apiservers before those were forwarded.

**Fix.** If that read has brought no byte for a second, the callers of version 0 leave it, and share a read at version 0. That one is never used again for later callers, since the feed cannot vouch for it.

| Option | Verdict |
|---|---|
| Forward them after a second | A busy apiserver is slow too, and would get every node's list |
| Always read at version 0 for them | A late apiserver would give every node old objects, beside one that is current |

**Test.** `TestAListAtVersion0IsAnsweredWithoutTheStoreAndAConsistentOneIsNot`, which failed before.

**Cost.** Such a list still takes about a second. Under load an apiserver may have two lists of one resource to make at once, and a caller of version 0 may get one as old as that apiserver's cache, as it would with no gateway.
