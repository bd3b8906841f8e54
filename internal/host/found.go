package host

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"keyspace/internal/disk"
	"keyspace/internal/replica"
	"keyspace/internal/topology"
)

// foundingMark is present from before the first replica is founded until
// cluster.yaml is durable. No process has run on the data while it stands
// alone, so an interrupted founding can be thrown away and done again.
const foundingMark = "founding"

// A Founder makes the files of one replica of a new cluster, as replica.Found does.
type Founder func(c *topology.Cluster, id, dataDir string) error

// found creates the site's replicas. It is for a directory with no cluster.yaml.
func (s *site) found(founder Founder) error {
	mark := s.dir.path(foundingMark)
	if _, err := os.Stat(mark); errors.Is(err, fs.ErrNotExist) {
		if entries, err := os.ReadDir(s.dir.path("data")); err != nil || len(entries) > 0 {
			return errors.Join(err, fmt.Errorf("%s holds data but has no cluster.yaml: put that file back, or use a new directory", s.dir))
		}
	}
	if err := s.dir.writeFile(mark, nil); err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(s.dir.path("data")), s.dir.create()); err != nil {
		return err
	}
	for _, m := range s.members() {
		if m.kind != Replica {
			continue
		}
		if err := founder(s.cluster, m.id, s.dir.dataDir(m.id)); err != nil {
			return fmt.Errorf("found %s: %w", m.id, err)
		}
	}
	return nil
}

// foundNewShard creates the replicas of a shard that a split adds. It comes before
// the file is saved, so no process has run on what an earlier attempt left.
func (s *site) foundNewShard(before *topology.Cluster) error {
	for _, m := range s.members() {
		if m.kind != Replica || before.Shard(m.shard.Name) != nil {
			continue
		}
		if err := os.RemoveAll(s.dir.dataDir(m.id)); err != nil {
			return err
		}
		if err := replica.Found(s.cluster, m.id, s.dir.dataDir(m.id)); err != nil {
			return fmt.Errorf("found %s: %w", m.id, err)
		}
	}
	return disk.OS().SyncDir(s.dir.path("data"))
}

// endFounding must come after cluster.yaml is durable, and before any process starts.
func (d dir) endFounding() error {
	return errors.Join(os.RemoveAll(d.path(foundingMark)), disk.OS().SyncDir(string(d)))
}

// checkUnfounded refuses to found a replica whose shard has already had a
// leader: it would claim to hold all that it ever acknowledged, and hold nothing.
// Only peers that answer can tell, so this catches a mistake and proves nothing.
func (s *site) checkUnfounded(ctx context.Context) error {
	client, err := s.client()
	if err != nil {
		return err
	}
	defer client.Close()
	for _, m := range s.members() {
		if m.kind != Replica {
			continue
		}
		for _, peer := range client.Patient().DescribeShard(ctx, m.shard).Replicas {
			if peer.Applied > 1 {
				return fmt.Errorf("the shard %s is already running on %s: leave out --init, and %s will copy its data from its peers", m.shard.Name, peer.Machine, m.id)
			}
		}
	}
	return nil
}
