package host

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/disk"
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
	// The folder itself stays, since it may be a disk of its own.
	abandoned, err := os.ReadDir(s.dir.path("data"))
	for _, entry := range abandoned {
		err = errors.Join(err, os.RemoveAll(s.dir.dataDir(entry.Name())))
	}
	if err != nil {
		return err
	}
	for _, m := range s.processes() {
		if m.Kind != topology.ReplicaKind {
			continue
		}
		if err := founder(s.cluster, m.ID, s.dir.dataDir(m.ID)); err != nil {
			return fmt.Errorf("found %s: %w", m.ID, err)
		}
	}
	return nil
}

// unfoundedShard returns the shard that a split has just added, or nil. A machine
// that hears late of one that has run must copy it, as if it had lost its disk.
func (s *site) unfoundedShard(ctx context.Context, before *topology.Cluster) (*topology.Shard, error) {
	i := slices.IndexFunc(s.cluster.Shards, func(shard *topology.Shard) bool {
		return shard.Split == topology.Copying && before.Shard(shard.Name) == nil
	})
	if i < 0 {
		return nil, nil
	}
	client, err := s.asker()
	if err != nil {
		return nil, err
	}
	defer client.Close()
	if client.checkNeverRan(ctx, s.cluster.Shards[i]) != nil {
		return nil, nil // it has run, so there is nothing to found
	}
	return s.cluster.Shards[i], nil
}

// foundNewShard creates the replicas of a shard that a split adds. It comes before
// the file is saved, so no process has run on what an earlier attempt left.
func (s *site) foundNewShard(shard *topology.Shard) error {
	for _, m := range s.processes() {
		if m.Kind != topology.ReplicaKind || m.Shard != shard {
			continue
		}
		if err := os.RemoveAll(s.dir.dataDir(m.ID)); err != nil {
			return err
		}
		if err := replica.Found(s.cluster, m.ID, s.dir.dataDir(m.ID)); err != nil {
			return fmt.Errorf("found %s: %w", m.ID, err)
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
// Their answers also choose o's founder.
func (s *site) checkUnfounded(ctx context.Context, o *MachineOptions) error {
	restoring := o.Layout != ""
	client, err := s.asker()
	if err != nil {
		return err
	}
	defer client.Close()
	for _, m := range s.processes() {
		if m.Kind != topology.ReplicaKind {
			continue
		}
		if err := client.checkNeverRan(ctx, m.Shard); err != nil {
			return fmt.Errorf("%w: leave out --init, and %s will copy its data from its peers", err, m.ID)
		}
	}
	answers := client.askAll(ctx, s.informants(), -1)
	for _, file := range filesIn(answers) {
		if file.Generation > s.cluster.Generation && !restoring {
			return fmt.Errorf("the cluster is already running, and has been changed since %s was written: leave out --init", s.cluster.Path)
		}
	}
	if restoring {
		if err := s.checkAwaited(answers); err != nil {
			return err
		}
		if o.Rejoin != nil && s.runsElsewhere(answers) {
			o.Found = o.Rejoin
		}
		s.Heritage, s.Restoring = heritageOf(s.cluster, answers), s.withFellowsEpochs(answers)
	}
	for _, a := range answers {
		if a.Generation > s.cluster.Generation && len(s.ownReplicas()) > 0 { // whatever the clocks say
			s.Heritage.Epoch = max(s.Heritage.Epoch, a.Heritage.Epoch+1)
		}
	}
	return client.checkSamePlaces(answers)
}

// isBeingFounded reports whether --init has founded a replica of a file, and none that answers has gone further.
// A new directory must not join then: its replicas would start as ones that have lost their data, and --init be refused.
func (c asker) isBeingFounded(ctx context.Context, file *topology.Cluster, known adminapi.Heritage) bool {
	if file.Generation > 0 || known.Epoch > 0 || len(c.site.ownReplicas()) == 0 {
		return false
	}
	var founders int
	for _, shard := range file.Shards {
		n, ran := c.Patient().DescribeShard(ctx, shard).Founders()
		if ran {
			return false
		}
		founders += n
	}
	return founders > 0
}

func (c asker) checkNeverRan(ctx context.Context, shard *topology.Shard) error {
	for _, peer := range c.Patient().DescribeShard(ctx, shard).Replicas {
		if peer.Applied > 1 {
			return fmt.Errorf("the shard %s is already running on %s", shard.Name, peer.Machine)
		}
	}
	return nil
}

// checkSamePlaces refuses to found a cluster from a file that has a replica elsewhere than a running machine's does.
func (c asker) checkSamePlaces(answers map[string]adminapi.MachineFile) error {
	for _, store := range adminapi.Stores(c.Cluster) {
		name, theirs := store.Name, answers[store.Name].Cluster
		if theirs == nil || answers[name].Unconfirmed {
			continue
		}
		for _, m := range c.Cluster.Processes() {
			if r := theirs.Replica(m.ID); m.Kind == topology.ReplicaKind && (r == nil || r.Machine.Name != m.Machine.Name || r.RaftID != m.Member) {
				return fmt.Errorf("this file has %s on %s, and the one that %s runs does not: found every machine from the same file", m.ID, m.Machine.Name, name)
			}
		}
	}
	return nil
}
