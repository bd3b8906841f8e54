# A list at its caller's last version waits a minute for the store

**Found by** an independent tester, as a hole in [the fix for version 0](lists-at-version-0-wait-for-the-store.md).

**How it showed.** With the store out of the apiservers' reach, an informer's second list took 60 s through the gateway, and 12 ms at an apiserver. client-go names its last version there, and not 0.

**Cause.** Only callers of version 0 left a consistent read that brought nothing.

**Fix** (`served/snapshots.go`). All that name a version leave it. The gateway reads the cache's version before its objects, and gives those to each caller that names no later one. The others go back to the consistent read.

| Option | Verdict |
|---|---|
| Forward those that are ahead | A busy apiserver is slow and late at once, and would get every node's list |
| Read at the newest version that any caller names | One caller that is ahead would fail the read for all |

**Test.** `TestAListThatNamesAVersionIsAnsweredByACacheOnlyIfThatHasComeToIt`, which failed before.

**Cost.** One small read before each from a cache. **Left.** A caller that is ahead of the chosen cache still waits for the store, though another cache may have its version.
