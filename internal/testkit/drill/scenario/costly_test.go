package scenario

import (
	"testing"

	"example.com/keyspace.git/internal/cluster/quota"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/testkit/drill/objects"
	"example.com/keyspace.git/internal/testkit/drill/plan"
)

// All the nodes' leases may be stored before their shard has a dictionary. In the reserve the last would be refused.
func TestPlainNodeLeasesStopShortOfTheReserve(t *testing.T) {
	for _, s := range All() {
		if s.Budget == nil {
			continue
		}
		for _, scale := range []float64{0.001, 0.02, 0.05, 1} {
			p := plan.New(scale)
			s.Shape(p)
			p.Flood = 1 // the budget is least for the shortest flood
			shard, budget := s.Budget(p)
			if shard != plan.Leases.Shard() {
				continue
			}
			var used int64
			values := objects.NewMaker(objects.Lease(), p.Seed)
			for node := range p.Nodes {
				key := []byte(p.LeaseKey(node))
				used += int64(len(key) + len(values.Append(nil, key, objects.Stamp{Sequence: uint64(node)})) + state.KeyOverheadBytes)
			}
			if quota.NewBudget(budget, false).InReserve(used) {
				t.Errorf("%s at scale %g: the leases take %d bytes of %d", s.Name, scale, used, budget)
			}
		}
	}
}
