package change

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// checkNewestIsReal refuses to take the newest file for the cluster's when a machine has brought it back
// from before a restore. Spreading it would move many replicas at once, or name shards that have no data.
func (s *session) checkNewestIsReal(ctx context.Context) error {
	seen := map[int]bool{}
	for name, old := range s.running {
		if s.isNew(name) || seen[old.Generation] || old.Generation >= s.cluster.Generation-1 {
			continue
		}
		seen[old.Generation] = true
		stores := adminapi.Stores(old)
		agreeing := slices.DeleteFunc(slices.Clone(stores), func(m *topology.Machine) bool {
			return s.running[m.Name] == nil || s.isNew(m.Name) || s.running[m.Name].Generation != old.Generation
		})
		if 2*len(agreeing) <= len(stores) || !s.overturns(ctx, old) {
			continue
		}
		ahead := slices.DeleteFunc(slices.Sorted(maps.Keys(s.running)), func(name string) bool { return s.running[name].Generation <= old.Generation+1 })
		return fmt.Errorf("most machines run generation %d, and %s has %d, as a machine from before a restore would. "+
			"If the cluster was restored, stop `keyspace host` there, move its directory aside, and start it with a new one. If not, that may hold the last copy of a shard: "+
			"keep it, move the other machines' directories aside, and start them with new directories, one at a time",
			old.Generation, adminapi.Abridge(ahead, false), s.cluster.Generation)
	}
	return nil
}

// checkNewestEpoch refuses the newest file if only machines from before the last restore run it.
func (s *session) checkNewestEpoch(ctx context.Context) error {
	var holders, later []string
	var epoch uint64 // the latest among the holders
	for _, name := range slices.Sorted(maps.Keys(s.running)) {
		switch own := s.supervisors[name].Heritage.Epoch; {
		case s.isNew(name):
		case adminapi.LayoutName(s.running[name]) == adminapi.LayoutName(s.cluster):
			holders, epoch = append(holders, name), max(epoch, own)
		case own == s.heritage.Epoch:
			later = append(later, name)
		}
	}
	if len(later) == 0 || epoch == s.heritage.Epoch {
		return nil
	}
	if old := s.running[later[0]]; epoch >= s.client.LastRestore(ctx, old, s.heritage) || epoch == 0 && s.heritage.Restored == 0 && s.hasHandedOver(ctx, old, holders) {
		return nil
	}
	return fmt.Errorf("the file of %s, generation %d, is from before a restore that %s took part in. "+
		"If you meant to keep that file's cluster, stop the restored machines, move their directories aside, and restore them with that file. "+
		"Otherwise stop `keyspace host` on the machines whose data you have given up, move their directories aside, and start them with new directories. "+
		"Keep the old ones until `keyspace status` shows every shard whole, since one may hold a last copy",
		adminapi.Abridge(holders, false), s.cluster.Generation, adminapi.Abridge(later, false))
}

// hasHandedOver reports whether the newest file has taken the last replica from one of some machines, so that no log tells its epoch,
// and the replica's shard commits by an old file. A restored shard starts only once every replica runs, so that machine has run the old file since.
func (s *session) hasHandedOver(ctx context.Context, old *topology.Cluster, machines []string) bool {
	return slices.ContainsFunc(old.Processes(), func(r topology.Process) bool {
		return r.Shard != nil && s.cluster.Replica(r.ID) != nil && slices.Contains(machines, r.Machine.Name) && !slices.Contains(adminapi.Stores(s.cluster), s.cluster.Machine(r.Machine.Name)) &&
			s.client.DescribeShard(ctx, r.Shard).Committing
	})
}

// overturns reports whether the cluster works by an old file, and the newest goes further from that than an
// interrupted step does. Such a step drops a replica only once it has lost its vote, and adds a shard before it gets keys.
func (s *session) overturns(ctx context.Context, old *topology.Cluster) bool {
	overturned := slices.ContainsFunc(s.cluster.Shards, func(shard *topology.Shard) bool {
		return shard.Split == topology.SplitOff && old.Shard(shard.Name) == nil
	})
	for _, shard := range old.Shards {
		status := s.client.DescribeShard(ctx, shard)
		if !status.Committing {
			return false // these machines have been wiped, and their file is only old
		}
		overturned = overturned || slices.ContainsFunc(status.Replicas, func(r adminapi.ReplicaStatus) bool {
			return r.Voting() && s.cluster.ReplicaOn(r.ID, r.Machine) == nil
		})
	}
	return overturned
}
