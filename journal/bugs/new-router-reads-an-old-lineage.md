# A new router served reads from an abandoned lineage

**Found by** the review of [lineages](../one-name-for-each-history.md), which left it open.

**How it showed.** After a restore or a recovery, a router that had just started and heard only an old replica gave serializable reads from it.

**Cause.** Until a majority had answered, the router followed any readable replica.

**Fix.** It uses a lineage only once a majority has named it, or a replica of it is committing. It keeps to that lineage when the quorum is lost later.

**Test.** `TestALoneReplicaIsReadOnlyInAHistoryThatWasSeenToServe`.

**Cost.** A router that starts while a shard has no majority serves none of its serializable reads or watches until it has one. It cannot tell that survivor from one that was left behind.
