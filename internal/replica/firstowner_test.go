package replica_test

import (
	"path/filepath"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/wal"
)

// A state from the first release has no ownership, as a new one has none. One machine's file is from before a split.
func TestALeaderWithAnOldFileDoesNotRecordKeysThatWereSplitOff(t *testing.T) {
	for stale := range 3 {
		t.Run("", func(t *testing.T) {
			old := topology.Default(2379)
			split, err := old.BeginSplit(topology.NewShard{Name: "sales", Prefix: "/sales/"})
			if err == nil {
				split, err = split.EndSplit()
			}
			if err != nil {
				t.Fatal(err)
			}
			for i, r := range old.Default().Replicas {
				r.Address = freeAddress(t)
				split.Default().Replicas[i].Address = r.Address
			}
			var machines []*testShard
			for i := range 3 {
				s := &testShard{t: t, cluster: split, dir: t.TempDir(), budget: 1 << 30, running: map[*topology.Replica]*testReplica{}}
				if i == stale {
					s.cluster = old
				}
				r := s.replicas()[i]
				s.must(replica.Found(s.cluster, r.ID, s.dataDir(r)))
				s.start(r)
				t.Cleanup(func() {
					s.stop(r)
					s.must(wal.RemoveMachineWitness(wal.Identity{Cluster: old.ID, Shard: r.Shard.Name, Replica: r.RaftID}, filepath.Join(s.dir, r.ID)))
				})
				machines = append(machines, s)
			}
			s, r := machines[stale], old.Default().Replicas[stale]
			s.await("an ownership", func() bool { return s.statusOf(r).Access.Owned != nil })
			if s.statusOf(r).Access.Owned.Includes(old.Ownership(old.Default())) {
				t.Error("the shard owns the keys of sales")
			}
		})
	}
}
