# A serializable list spun while the ordering group was down

**Found by** an independent test of stripes.

**How it showed.** The ordering group lost its quorum just after a Compact to the present. A serializable count then had no answer until its deadline.

**Cause.** With no ordering group, a list reads at the least of the stripes' revisions. Another stripe had compacted that, and the list began again, for ever.

**Fix.** It begins again at no less than the compaction. A stripe that is behind gets there from any replica of the ordering group that has it. If none does, the list gets `no leader`.

**Test.** `TestASerializableListPassesACompactionWithNoOrderingGroup` in `internal/router/stripes`.

**Cost.** None known.
