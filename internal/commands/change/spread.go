package change

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// survey asks each machine for its file, and takes the newest for the cluster's.
// Among equals the commonest wins, since a machine may have been started with an edit. A new directory's file does not count.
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
			if c, err = topology.ParseSaved([]byte(files[i].Text)); err != nil {
				return fmt.Errorf("the cluster file of %s: %w", m.Name, err)
			}
			parsed[files[i].Text] = c
		}
		if c.ID != s.client.Cluster.ID || c.Machine(m.Name) == nil {
			return fmt.Errorf("%s answers for another cluster or machine than %s", m.AdminAddress, m.Name)
		}
		s.running[m.Name], s.supervisors[m.Name] = c, files[i]
		s.heritage.Reserved = max(s.heritage.Reserved, files[i].Heritage.Reserved)
		if files[i].Unconfirmed {
			continue
		}
		votes[c]++
		if s.cluster == nil || c.Generation > s.cluster.Generation || c.Generation == s.cluster.Generation && votes[c] > votes[s.cluster] {
			s.cluster = c
		}
	}
	if s.cluster == nil && len(s.running) > 0 {
		return errors.New("only machines with new directories answer: the file must also list those that run the cluster now, until their replicas have moved")
	} else if s.cluster == nil {
		return fmt.Errorf("no machine answers: %w", errs[0])
	}
	for name, running := range s.running {
		if !s.isNew(name) && (s.isStore(name) || adminapi.LayoutName(running) == adminapi.LayoutName(s.cluster)) { // another may be trying a backup out
			s.heritage = s.heritage.With(s.supervisors[name].Heritage)
		}
	}
	return nil
}

// isStore reports whether the newest file or the caller's puts a replica on a machine.
func (s *session) isStore(name string) bool {
	return slices.ContainsFunc(slices.Concat(adminapi.Stores(s.cluster), adminapi.Stores(s.client.Cluster)), func(m *topology.Machine) bool { return m.Name == name })
}

// spread gives a file to every machine that answers. Those go last on which a member starts empty under an ID that may have run elsewhere.
func (s *session) spread(ctx context.Context, next *topology.Cluster, stamp Stamp) error {
	if s.allRun(next) && !s.renew {
		return nil
	}
	var first, last []string
	arriving := s.arrivals(next)
	for r := range arriving {
		last = append(last, r.Machine.Name)
	}
	last = slices.Compact(slices.Sorted(slices.Values(last)))
	for name := range s.running {
		if next.Machine(name) != nil && !slices.Contains(last, name) {
			first = append(first, name)
		}
	}
	generation, err := s.reserve(ctx)
	if err != nil {
		return err
	}
	next = next.WithGeneration(generation)
	s.heritage = s.heritage.With(adminapi.Heritage{FirstMachines: firstMachines(s.cluster, next), Removals: s.removals(next)})
	if err := stamp(s.notes(next)...); err != nil {
		return err
	}
	s.cluster, s.renew = next, false
	if err := s.push(ctx, first); err != nil {
		return err
	}
	for r := range arriving {
		if err := s.await(ctx, safeTimeout, func() error { return s.client.CheckArrival(ctx, r, arriving) }); err != nil {
			return err
		}
	}
	return s.push(ctx, last)
}

// notes returns what the operator's file must record. A restore has no other word of a machine that came and went after the backup.
func (s *session) notes(next *topology.Cluster) []topology.Edit {
	notes := []topology.Edit{topology.SetGeneration(next.Generation), topology.SetMembers(next)}
	if s.client.Trust != nil {
		notes = append(notes, topology.SetRemoved(s.heritage.Removals.Names()))
	}
	return notes
}

// allRun reports whether each of a file's machines that answers runs it, at the newest generation.
func (s *session) allRun(file *topology.Cluster) bool {
	same := map[*topology.Cluster]bool{}
	for name, running := range s.running {
		if file.Machine(name) == nil {
			continue
		}
		if s.isNew(name) || running.Generation != s.cluster.Generation || !same[running] && !running.SameLayout(file) {
			return false
		}
		same[running] = true
	}
	return true
}

// reserve returns a generation that no file has had. A command that is interrupted may leave its file on one machine
// alone, which the next may not reach. So the machines that hold the lock note the number before any gets the file.
func (s *session) reserve(ctx context.Context) (int, error) {
	generation := max(s.cluster.Generation, s.client.Cluster.Generation, s.heritage.Reserved) + 1
	s.heritage.Reserved = generation
	stores := slices.DeleteFunc(slices.Collect(maps.Keys(s.running)), func(name string) bool { return !s.isStore(name) })
	return generation, s.onEach(stores, func(address string) error {
		return s.tell(ctx, address, fmt.Sprint("/reserve?generation=", generation), nil)
	})
}

// firstMachines returns the supervisors' addresses of the replicas that are alone in from, and not in to.
func firstMachines(from, to *topology.Cluster) (addresses []string) {
	for _, shard := range from.Shards {
		if grown := to.Shard(shard.Name); len(shard.Replicas) == 1 && grown != nil && len(grown.Replicas) > 1 {
			addresses = append(addresses, shard.Replicas[0].Machine.AdminAddress)
		}
	}
	return addresses
}

// removals shuts out the machines that next drops, but no certificate that one of its own presents. A silent one sees to that when it is back.
func (s *session) removals(next *topology.Cluster) adminapi.Removals {
	removals := s.heritage.Removals.Dropping(s.cluster, next)
	for _, m := range next.Machines {
		name := s.supervisors[m.Name].Certificate
		if removals.Has(name) && next.Machine(name) == nil {
			s.say("certificates named %s stay good, since %s presents one: to shut them out, replace the authority", name, m.Name)
		}
		removals = removals.Keeping(name)
	}
	return removals
}

// isNew reports whether a machine's directory is new, so that it runs no replica whatever its file says.
func (s *session) isNew(machine string) bool { return s.supervisors[machine].Unconfirmed }

// arrivals returns the members that next starts on a new directory, or on another machine than they were listed on.
func (s *session) arrivals(next *topology.Cluster) map[*topology.Replica]bool {
	arriving := map[*topology.Replica]bool{}
	for _, shard := range next.Shards {
		for _, r := range shard.Replicas {
			machine, running := r.Machine.Name, s.running[r.Machine.Name]
			if s.isNew(machine) && s.cluster.Same(r) != nil || !s.isNew(machine) && running != nil && running.Same(r) != nil && running.Same(r).Machine.Name != machine {
				arriving[r] = true
			}
		}
	}
	return arriving
}

func (s *session) push(ctx context.Context, machines []string) error {
	text, err := s.cluster.Encode()
	if err != nil {
		return err
	}
	err = s.onEach(machines, func(address string) error {
		return s.tell(ctx, address, "/cluster", adminapi.ClusterFile{Text: string(text), Heritage: s.heritage})
	})
	for _, name := range machines {
		said := s.supervisors[name]
		said.Unconfirmed = false
		s.running[name], s.supervisors[name] = s.cluster, said
	}
	return err
}

// tidy has every machine delete the replicas that left it, once no shard could need them.
func (s *session) tidy(ctx context.Context) error {
	for _, shard := range s.cluster.Shards {
		if err := s.checkVoting(ctx, shard); ctx.Err() != nil || s.lock.Err() != nil {
			return err
		} else if err != nil {
			s.say("%v, so the files of replicas that have moved are kept until a later `keyspace apply`", err)
			return nil
		}
	}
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
