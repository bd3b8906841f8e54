package consensus

import (
	"slices"
	"testing"

	"example.com/keyspace.git/internal/cluster/roster"
)

func TestTallyCountsLossesAmongTheVotersThatAGrowingShardMayHave(t *testing.T) {
	all := []uint64{1, 2, 3, 4, 5}
	for name, c := range map[string]struct {
		voters    int
		lost      []uint64
		staysDown bool
	}{
		"two of the three that may vote":    {2, []uint64{1, 3, 4, 5}, true},
		"only newcomers, which start empty": {3, []uint64{4, 5}, false},
		"newcomers and one founder":         {3, []uint64{1, 4, 5}, false},
		"a minority of a grown shard":       {5, []uint64{1, 3}, false},
		"a majority of a grown shard":       {5, []uint64{1, 3, 4}, true},
	} {
		reports := map[uint64]Report{}
		for _, id := range all {
			reports[id] = Report{Nonce: 1, Last: Position{Term: 1, Index: 9}, Roster: roster.Of(all[:c.voters], all[c.voters:]), NextVoters: all[:min(c.voters+1, 5)]}
		}
		for _, id := range c.lost {
			reports[id] = Report{Nonce: 1, Lost: true}
		}
		if got := tallyOf(reports, all); (got.lost >= got.quorum) != c.staysDown {
			t.Errorf("%s: %d lost of %v", name, got.lost, got.voters)
		}
	}
}

// Member 2 has an old disk and an old file, 3 has a current disk, and 1 is moving to 9. Only 2 and 3 answer.
func TestTallyWaitsForTheMembersThatAMoveMayNeed(t *testing.T) {
	old := roster.Of([]uint64{1, 2, 3}, nil)
	added := old.With(roster.Member{ID: 9, Role: roster.Learner})
	promoted := added.With(roster.Member{ID: 9, Role: roster.Voter})
	demoted := promoted.With(roster.Member{ID: 1, Role: roster.Leaver})
	for name, c := range map[string]struct {
		committed, logged roster.Roster
		absent            []uint64
	}{
		"a learner may never have started": {added, added, []uint64{1}},
		"a promotion may be committed":     {added, promoted, []uint64{1, 9}},
		"a leaver may hold a last copy":    {demoted, demoted.Without(1), []uint64{1, 9}},
		"a removed member has no files":    {demoted.Without(1), demoted.Without(1), []uint64{9}},
	} {
		reports := map[uint64]Report{2: {Nonce: 1, Roster: old}, 3: {Nonce: 1, Roster: c.committed, NextVoters: c.logged.In(roster.Voter)}}
		if got := tallyOf(reports, old.In(roster.Voter)).absent; !slices.Equal(got, c.absent) {
			t.Errorf("%s: it waits for %v", name, got)
		}
	}
}
