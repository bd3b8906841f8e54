# True refusals held the nodes' turns

**Found** by an independent tester, in [the fix for overruled refusals](a-late-apiserver-overrules-a-refusal.md).

**How it showed.** Two of three apiservers were late, so neither was marked. Beside 40 gets a second of a pod that was gone, a sound node's get had 429 in 7 of 10 tries. Beside 150 refused mounts a second, its mount took about 4 s.

**Cause.** Each refusal waited 2 to 4 s for the other cache to catch up, and kept its turn meanwhile.

**What must hold together.** An apiserver that is ahead is asked at once, even if it was just late. One that is behind is never asked. Refusals do not wait for it over and over.

**Fix** (`upstream/overrule.go`). The gateway reads both caches' versions as they are, which even a late apiserver answers at once, and compares them.
It waits for one that is behind only if that was level at the look before, and for 500 ms. So a lag of any length costs one wait.

| Option | Why not |
|---|---|
| Let refusals stand for some seconds after a failed comparison | The other may be ahead by then, and a pod that exists is not found. A steady lag under 2 s would still hold turns |
| Never wait | Sound caches pass each other all the time, and an authorizer may be behind its own |

**Cost.** An apiserver that is behind at two looks in a row, however little, gives no second opinion. That matters only where the refuser's authorizer is behind its own cache. It has not been run at full size.

**Tests.** `TestARefusalWaitsOnlyOnceForACacheThatIsBehind` fails if every refusal waits. In the tester's case the sound node has no 429, and its mounts take under 20 ms. The longest refusal took 527 ms.
