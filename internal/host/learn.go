package host

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/pause"
)

// A machine can miss changes: it was down, or lost its directory and starts from the file that
// it was installed with. So it asks other machines which file they run, before it starts any process.
// If too few answer it starts all the same, which is safe because shards refuse an old map and
// a replica's old address, and goes on asking.
const (
	askTimeout = time.Second
	askAgain   = 2 * time.Second
)

// An asker is a client with which a site asks the other machines.
type asker struct {
	*adminapi.Client
	site *site
}

func (s *site) asker() (asker, error) {
	client, err := s.client()
	return asker{client, s}, err
}

// filesOn returns the file that each other machine runs, if it answers as part of this cluster.
func (c asker) filesOn(ctx context.Context, machines []*topology.Machine) map[string]*topology.Cluster {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	texts := make([]adminapi.ClusterFile, len(machines))
	var asking sync.WaitGroup
	for i, m := range machines {
		if !c.site.runs(m) {
			asking.Go(func() { _ = c.Get(ctx, m.AdminAddress, "/cluster", &texts[i]) }) // no text is no answer
		}
	}
	asking.Wait()
	files, parsed := map[string]*topology.Cluster{}, map[string]*topology.Cluster{}
	for i, file := range texts {
		if _, seen := parsed[file.Text]; !seen {
			parsed[file.Text], _ = c.Cluster.ParseLater([]byte(file.Text))
		}
		if running := parsed[file.Text]; running != nil {
			files[machines[i].Name] = running
		}
	}
	return files
}

// learn returns a file that is later than the generation which the machine was last given, or nil.
// settled says that there is no need to ask again.
func (s *site) learn(ctx context.Context, generation int) (later *topology.Cluster, settled bool, err error) {
	client, err := s.asker()
	if err != nil {
		return nil, false, err
	}
	defer client.Close()
	own := adminapi.Stores(s.cluster)
	asked := slices.Concat(own, slices.DeleteFunc(slices.Clone(s.cluster.Machines), func(m *topology.Machine) bool { return slices.Contains(own, m) }))
	files := client.filesOn(ctx, asked[:min(len(asked), 2*adminapi.MostAsked)])
	newer := slices.DeleteFunc(slices.Collect(maps.Values(files)), func(c *topology.Cluster) bool { return c.Generation <= generation })
	if len(newer) == 0 {
		silent := slices.DeleteFunc(slices.Clone(own), func(m *topology.Machine) bool { return s.runs(m) || files[m.Name] != nil })
		return nil, 2*len(silent) < len(own), nil
	}
	slices.SortFunc(newer, func(a, b *topology.Cluster) int { return cmp.Compare(b.Generation, a.Generation) })
	for _, later := range slices.CompactFunc(newer, func(a, b *topology.Cluster) bool { return a.Generation == b.Generation }) {
		refusal := client.checkAdoption(ctx, later)
		if refusal == nil {
			return later, true, nil
		}
		err = cmp.Or(err, fmt.Errorf("another machine runs generation %d, but %w", later.Generation, refusal))
	}
	return nil, false, err
}

// checkAdoption passes if the client's machine may take a later file without being told to.
func (c asker) checkAdoption(ctx context.Context, later *topology.Cluster) error {
	name := c.site.Machines[0]
	if m := later.Machine(name); m == nil || m.Host != c.Cluster.Machine(name).Host {
		return fmt.Errorf("that has no machine %s at this address", name)
	}
	// One machine that comes back from before a restore must not be followed.
	voters := adminapi.Stores(later)
	files := c.filesOn(ctx, voters)
	maps.DeleteFunc(files, func(_ string, file *topology.Cluster) bool { return file.Generation != later.Generation })
	if 2*len(files) < len(voters) {
		return fmt.Errorf("only %d of its %d machines with replicas say so", len(files), len(voters))
	}
	for _, m := range later.Processes() {
		if m.Kind != topology.ReplicaKind || m.Machine.Name != name {
			continue
		}
		switch known := c.Cluster.Replica(m.ID); {
		case known != nil && known.Machine.Name == name:
		case c.Cluster.Shard(m.Shard.Name) == nil && m.Shard.Split == topology.Copying && c.checkNeverRan(ctx, m.Shard) == nil:
			return fmt.Errorf("its shard %s has yet to be founded: run `keyspace split` again", m.Shard.Name)
		case c.Cluster.Shard(m.Shard.Name) == nil && m.Shard.Split == topology.Copying:
		default:
			if err := c.CheckArrival(ctx, later.Replica(m.ID), nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// keepLearning restarts the machine's processes from a later file, if its peers turn out to run one.
func (l *Local) keepLearning(ctx context.Context) {
	for said := ""; pause.For(ctx, askAgain); {
		l.mu.Lock()
		now := l.site
		l.mu.Unlock()
		later, settled, err := now.learn(ctx, now.cluster.Generation)
		if later != nil {
			err = l.adopt(now.cluster, later)
		}
		if err == nil && settled {
			return
		}
		if err != nil && err.Error() != said {
			said = err.Error()
			l.log.Warn("this machine's cluster file may be out of date", "why", err)
		}
	}
}

func (l *Local) adopt(over, later *topology.Cluster) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cancel == nil || l.cluster.Generation != over.Generation {
		return nil // it is stopping, or a command has been here meanwhile
	}
	return l.changeTo(later, l.processes(), nil)
}
