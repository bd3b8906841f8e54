package repair

import (
	"fmt"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
)

// A log with a gap is of use only as far as the gap, but any peer that has those entries fills it, with or without a leader.
// So a recovery chooses no log while the survivors can still make a longer one between them.

// checkNoGapCanBeFilled fails if a replica holds entries that no whole log has, after a gap that one of those covers.
func checkNoGapCanBeFilled(statuses []*replica.Status) error {
	for _, s := range statuses {
		if s == nil || s.GapEnd.Index == 0 {
			continue
		}
		whole := slices.DeleteFunc(slices.Clone(statuses), func(o *replica.Status) bool { return o == nil || o.Gap || o.History != s.History })
		holder := slices.IndexFunc(whole, func(o *replica.Status) bool { return o.LastTerm >= s.GapEnd.Term && o.LastIndex >= s.GapEnd.Index })
		if holder >= 0 && !slices.ContainsFunc(whole, func(o *replica.Status) bool { return !endOf(o).Before(s.TailEnd) }) {
			return fmt.Errorf("%s holds the latest writes, and has yet to fetch entries %d to %d from %s: run the command again once it has, or give those writes up with --from %[4]s",
				s.ID, s.LastIndex+1, s.GapEnd.Index, whole[holder].ID)
		}
	}
	return nil
}

func someGapCanBeFilled(_ *topology.Shard, statuses []*replica.Status) bool {
	return checkNoGapCanBeFilled(statuses) != nil
}

// describeTail names the entries after a replica's gap, if it has told of any.
func describeTail(s *replica.Status) string {
	if s.TailEnd.Index <= s.GapEnd.Index {
		return ""
	}
	return fmt.Sprintf(" (entries %d to %d)", s.GapEnd.Index+1, s.TailEnd.Index)
}
