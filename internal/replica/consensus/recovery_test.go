package consensus

import "testing"

func TestTallyCountsLossesAmongTheVotersThatAGrowingShardMayHave(t *testing.T) {
	for name, c := range map[string]struct {
		voters, lost []uint64
		staysDown    bool
	}{
		"two of the three that may vote":    {[]uint64{1, 2}, []uint64{1, 3, 4, 5}, true},
		"only newcomers, which start empty": {[]uint64{1, 2, 3}, []uint64{4, 5}, false},
		"newcomers and one founder":         {[]uint64{1, 2, 3}, []uint64{1, 4, 5}, false},
		"a minority of a grown shard":       {[]uint64{1, 2, 3, 4, 5}, []uint64{1, 3}, false},
		"a majority of a grown shard":       {[]uint64{1, 2, 3, 4, 5}, []uint64{1, 3, 4}, true},
	} {
		n := &Node{id: 2, membership: membership{voters: c.voters, others: []uint64{1, 3, 4, 5}}}
		reports := map[uint64]Report{}
		for id := range uint64(5) {
			reports[id+1] = Report{Nonce: 1, Last: Position{Term: 1, Index: 9}, Members: c.voters}
		}
		for _, id := range c.lost {
			reports[id] = Report{Nonce: 1, Lost: true}
		}
		if got := n.tally(reports); (got.lost >= got.quorum) != c.staysDown {
			t.Errorf("%s: %d lost of %v", name, got.lost, got.voters)
		}
	}
}
