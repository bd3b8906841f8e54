# A key whose create timed out passes for one that was lost

**Fixed** in cluster version 11.

**How it shows.** A leader logs a create and dies. Its peers give the same revision to another client's create of that key, and are then lost. After `recover`, the second client compares the key's `create_revision` with its own, passes, and deletes or overwrites a key that is not its own.
The survivor's log is the same as if its own create had been acknowledged, so the shard cannot know who is asking.

| Option | Result |
|---|---|
| Give such keys a new `create_revision`, [as they get a new `mod_revision`](recover-gives-a-revision-two-values.md) | [It gave a mutex two holders](recover-gives-a-mutex-two-holders.md). Unrenewable leases do not save it, since clientv3's mutex compares revisions in the client |
| Skip revisions at each election | It broke consecutive revisions |
| Refuse every compare with a revision of the log's unsure end | A client that repeats its compare would be refused for ever, even once the key has gone |
| **Refuse it only while the key has such a `create_revision`** | Chosen. Once the key is deleted or created anew, the compare simply fails |

**Fix.** A recovery keeps the span of the create revisions that its live keys have from the unsure end, if there are any. The refusal is "compacted", which clients already take to mean that a revision is no longer known.

Our first plan kept the span in the shard alone. But keys take their `create_revision` to other stores, so the bug would have returned with the next change of stripes, split or restore into another layout.
The spans therefore go with the keys: in a new stripe's pages of leases, in the end of a split's load, and in a rebuilt backup. A striped shard makes none of its own, since its stripes follow only committed directives.

**Cost.** An elected leader whose key is unsure cannot proclaim or resign, but [its lease runs out](../leases-across-a-recovery.md). Kubernetes compares only `mod_revision`.
If the chosen replica restarts between the command and its first commit, it no longer knows where its sure part ends, and every key counts as unsure.

**Not helped:** a client that compares the two revisions in its own memory. [Exports](an-export-forgets-unsure-creates.md) and [pairs of compares](a-pair-of-compares-passes-for-a-lost-key.md) were closed later.

**Tests.** `TestRecoverGivesNoCreateRevisionASecondCreator` follows such a key through a restore into stripes and a split. The package `mirror` has a recovery during a change of stripes.
