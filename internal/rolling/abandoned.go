package rolling

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"keyspace/internal/adminapi"
	"keyspace/internal/topology"
)

// checkNewestIsReal refuses to take the newest file for the cluster's when a machine has brought it back
// from before a restore. Spreading it would move many replicas at once, or name shards that have no data.
// An interrupted change leaves machines one generation behind at most, and wiped ones have no shard that commits.
func (s *session) checkNewestIsReal(ctx context.Context) error {
	seen := map[int]bool{}
	for _, old := range s.running {
		if seen[old.Generation] || old.Generation >= s.cluster.Generation-1 || len(moves(old, s.cluster)) == 0 && !s.cluster.AdvancesSplit(old) {
			continue
		}
		seen[old.Generation] = true
		stores := adminapi.Stores(old)
		agreeing := slices.DeleteFunc(slices.Clone(stores), func(m *topology.Machine) bool {
			return s.running[m.Name] == nil || s.running[m.Name].Generation != old.Generation
		})
		if 2*len(agreeing) <= len(stores) || slices.ContainsFunc(old.Shards, func(shard *topology.Shard) bool { return !s.client.DescribeShard(ctx, shard).Committing }) {
			continue
		}
		ahead := slices.DeleteFunc(slices.Sorted(maps.Keys(s.running)), func(name string) bool { return s.running[name].Generation <= old.Generation+1 })
		return fmt.Errorf("most machines run generation %d, and %s has %d, as a machine from before a restore would: stop `keyspace host` there, and start it with a new directory",
			old.Generation, adminapi.Abridge(ahead, false), s.cluster.Generation)
	}
	return nil
}
