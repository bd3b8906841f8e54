package change

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// survey asks each machine for its file, and takes the newest for the cluster's.
// Among equals the commonest wins, since a new machine starts from the operator's file.
func (s *session) survey(ctx context.Context, machines []*topology.Machine) error {
	files, errs := make([]adminapi.ClusterFile, len(machines)), make([]error, len(machines))
	var asking sync.WaitGroup
	for i, m := range machines {
		asking.Go(func() { errs[i] = s.ask(ctx, m.AdminAddress, "/cluster", &files[i]) })
	}
	asking.Wait()
	clear(s.running)
	s.cluster = nil
	parsed, votes := map[string]*topology.Cluster{}, map[*topology.Cluster]int{}
	for i, m := range machines {
		if errs[i] != nil {
			continue
		}
		c := parsed[files[i].Text]
		if c == nil {
			var err error
			if c, err = topology.Parse([]byte(files[i].Text)); err != nil {
				return fmt.Errorf("the cluster file of %s: %w", m.Name, err)
			}
			parsed[files[i].Text] = c
		}
		if c.ID != s.client.Cluster.ID || c.Machine(m.Name) == nil {
			return fmt.Errorf("%s answers for another cluster or machine than %s", m.AdminAddress, m.Name)
		}
		s.running[m.Name], s.supervisors[m.Name] = c, files[i]
		votes[c]++
		if s.cluster == nil || c.Generation > s.cluster.Generation || c.Generation == s.cluster.Generation && votes[c] > votes[s.cluster] {
			s.cluster = c
		}
	}
	if s.cluster == nil {
		return fmt.Errorf("no machine answers: %w", errs[0])
	}
	return nil
}

// spread gives a file to every machine that answers. Machines that a replica
// leaves go first, so that it can hand over, and those that it joins go last.
func (s *session) spread(ctx context.Context, next *topology.Cluster, stamp func(generation int) error) error {
	var losers, others, gainers []string
	arriving := map[*topology.Replica]bool{}
	upToDate := map[*topology.Cluster]bool{}
	for name, running := range s.running {
		if _, known := upToDate[running]; !known {
			upToDate[running] = running.SameLayout(next)
		}
		leaves, joins := movesAt(name, running, next)
		switch {
		case upToDate[running] && running.Generation == s.cluster.Generation || next.Machine(name) == nil:
		case len(joins) > 0:
			gainers = append(gainers, name)
		case leaves:
			losers = append(losers, name)
		default:
			others = append(others, name)
		}
		for _, r := range joins {
			arriving[r] = true
		}
	}
	if len(losers)+len(others)+len(gainers) == 0 {
		return nil
	}
	next = next.WithGeneration(s.cluster.Generation + 1)
	if err := stamp(next.Generation); err != nil {
		return err
	}
	s.cluster = next
	if err := s.push(ctx, losers); err != nil {
		return err
	}
	if err := s.push(ctx, others); err != nil {
		return err
	}
	for r := range arriving {
		if err := s.await(ctx, safeTimeout, func() error { return s.client.CheckArrival(ctx, r, arriving) }); err != nil {
			return err
		}
	}
	return s.push(ctx, gainers)
}

// movesAt says whether next takes a replica from a machine, and which it brings there from another.
func movesAt(machine string, running, next *topology.Cluster) (leaves bool, joins []*topology.Replica) {
	for _, r := range moves(running, next) {
		if r.Machine.Name == machine {
			joins = append(joins, r)
		}
		leaves = leaves || running.Replica(r.ID).Machine.Name == machine
	}
	return leaves, joins
}

// moves returns the replicas of to that from has on another machine.
func moves(from, to *topology.Cluster) (moved []*topology.Replica) {
	for _, shard := range to.Shards {
		for _, r := range shard.Replicas {
			if old := from.Replica(r.ID); old != nil && old.Machine.Name != r.Machine.Name {
				moved = append(moved, r)
			}
		}
	}
	return moved
}

func (s *session) push(ctx context.Context, machines []string) error {
	text, err := s.cluster.Encode()
	if err != nil {
		return err
	}
	err = s.onEach(machines, func(address string) error {
		return s.tell(ctx, address, "/cluster", adminapi.ClusterFile{Text: string(text)})
	})
	for _, name := range machines {
		s.running[name] = s.cluster
	}
	return err
}

// tidy has every machine delete the replicas that left it.
func (s *session) tidy(ctx context.Context) error {
	return s.onEach(slices.Collect(maps.Keys(s.running)), func(address string) error {
		return s.client.Post(ctx, address, "/tidy", nil, nil) // paced, so it has no time limit
	})
}

func (s *session) onEach(machines []string, do func(supervisor string) error) error {
	var group errgroup.Group
	group.SetLimit(atOnce)
	for _, name := range machines {
		group.Go(func() error { return do(s.supervisor(name)) })
	}
	return group.Wait()
}
