# A serializable list spun while the ordering group was down

**Found by** an independent test of stripes.

**How it showed.** The ordering group lost its quorum just after a Compact to the present. A serializable count then had no answer until its deadline.

**Cause.** With no ordering group, a list reads at the least of the stripes' revisions. Another stripe had compacted that, and the list began again, for ever.

**Fix.** It begins again at no less than the compaction. A stripe that is behind gets there from any replica of the ordering group that has it. If none does, the list gets `no leader`.

**Test.** `TestASerializableListPassesACompactionWithNoOrderingGroup` in `internal/router/stripes`.

**Cost.** None known.

## The list then got `no leader`

**Cause.** A quiet stripe hears of the shard's revision late. If the ordering group stopped once one stripe had heard of the Compact, no revision was left that every stripe could read.

**Fix** (`internal/router/stripes/compact.go`). The router has every stripe reach the revision before it sends the Compact. It waits 0.5 s at most, so that a stripe that is down stops no compaction.

**Test.** `TestASerializableListOutlivesAnOrderingGroupThatStopsAsItCompacts`, which fails without it. It uses fake groups.

**Left.** It still happens with two faults: a stripe that is out of reach during the Compact, and an ordering group that stops before that stripe has caught up. `TestASerializableListPassesACompactionThatAStripeCannotReach` shows that.

**Cost.** A Compact takes one read of each group first. It was not measured.
