# A flood wore out an aesgcm key, and nothing counted

**Found by** a review of outside software. It is arithmetic, and was not played: 2^32 writes take eight hours at 150,000 a second.

**Cause.** `aesgcm` has random nonces of 96 bits, so k8s.io/apiserver allows a key 2^32 writes. Two values with one nonce give both away, and let values be forged. Apiservers alone take weeks to store that many Events. A wildcard entry gives Secrets the same key.

| Option | Verdict |
|---|---|
| Forward all Events under `aesgcm` | Safe, but it takes direct writes from clusters that will never near the limit |
| Nonces from a counter | No two of ours would meet, but a machine that is resumed twice from one memory image would repeat them all |
| Count in each gateway | Forgotten at a restart, and blind to the others |
| **Count by the store's revision** | Chosen. Every stored write raises it, whoever made it, so it is an upper bound that costs the write nothing |

**Fix.** The first gateway to meet a key stores the Events' revision under the key's hash. Each probe objects once the revision is 2^31 higher, so Events are forwarded until the key is rotated. The other half is left for whatever else has that key.
Renewals are never stopped for it: the apiservers would make just as many.

**Test.** `TestAnAESGCMKeyThatEventsHaveWornOutIsRefused`.

**Cost.** With `aesgcm`, each probe of Events reads one key of the default shard. A restore or recovery leaps in revisions, which looks like wear, and asks for a rotation that may not be needed. Writes from before the first gateway of this release are not counted.
Nor are those under an earlier name of the same secret.
