package host

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// A machine can be given another address, and its replicas then keep their IDs. So a replica
// may start with an empty disk only where no peer would talk to an old self of it elsewhere.
// A peer that is silent may have missed a change of address. So each machine remembers which of its
// replicas' peers it has seen change their address, until it has seen that all the others know.

// replicasOn returns the replicas that a file puts on a machine, which may be nil.
func replicasOn(file *topology.Cluster, machine *topology.Machine) (here []*topology.Replica) {
	for _, m := range file.Processes() {
		if isReplica(m) && m.Machine == machine {
			here = append(here, m.Shard.Member(m.Member))
		}
	}
	return here
}

// peersOf returns the machines of all shards that have a replica on one.
func peersOf(file *topology.Cluster, machine *topology.Machine) (machines []*topology.Machine) {
	for _, r := range replicasOn(file, machine) {
		for _, peer := range r.Shard.Replicas {
			machines = append(machines, peer.Machine)
		}
	}
	return machines
}

// checkAdoption passes if the client's machine may run the replicas that a file puts on self, without being told to.
func (c asker) checkAdoption(ctx context.Context, given, file *topology.Cluster, self *topology.Machine, answers map[string]adminapi.MachineFile) (err error) {
	known := given
	if given == nil {
		known = c.Cluster
	}
	var checks errgroup.Group
	for _, r := range replicasOn(file, self) {
		switch old := known.Same(r); {
		case old == nil && r.Shard.Split == topology.Copying && c.checkNeverRan(ctx, r.Shard) == nil:
			err = fmt.Errorf("its shard %s has yet to be founded: run `keyspace split` again", r.Shard.Name)
		case given == nil:
			checks.Go(func() error { return c.checkRebuild(ctx, r, answers) })
		case old != nil && old.Machine.Name != self.Name:
			checks.Go(func() error { return c.CheckArrival(ctx, r, onUnconfirmed(r.Shard, answers)) })
		}
	}
	return errors.Join(err, checks.Wait())
}

// onUnconfirmed returns the replicas that do not run because their machine's directory is new.
func onUnconfirmed(shard *topology.Shard, answers map[string]adminapi.MachineFile) map[*topology.Replica]bool {
	waiting := map[*topology.Replica]bool{}
	for _, r := range shard.Replicas {
		waiting[r] = answers[r.Machine.Name].Unconfirmed
	}
	return waiting
}

// checkRebuild is CheckArrival for a new directory. It does without a silent peer if another's machine says that r has not moved.
func (c asker) checkRebuild(ctx context.Context, r *topology.Replica, answers map[string]adminapi.MachineFile) error {
	vouched, moved := false, false
	for _, peer := range r.Shard.Replicas {
		a := answers[peer.Machine.Name]
		if a.Cluster == nil || a.Unconfirmed || a.Cluster.Same(r) == nil {
			continue
		}
		if at := a.Cluster.Same(r).Address; at != r.Address {
			return fmt.Errorf("%s has %s at %s: run `keyspace apply`", peer.Machine.Name, r.ID, at)
		}
		vouched, moved = true, moved || slices.Contains(a.Relocated, r.ID)
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	err := c.CheckArrival(ctx, r, onUnconfirmed(r.Shard, answers))
	if vouched && !moved && errors.Is(err, adminapi.ErrSilentPeer) {
		return nil
	}
	return err
}

// noteRelocations adds to Relocated what the site's file changes in another, and keeps only its own shards' replicas.
func (s *site) noteRelocations(before *topology.Cluster, more ...string) {
	all := slices.Concat(s.Relocated, more)
	if before != nil {
		all = append(all, s.cluster.Readdressed(before)...)
	}
	slices.Sort(all)
	s.Relocated = slices.DeleteFunc(slices.Compact(all), func(id string) bool {
		r := s.cluster.Replica(id)
		return r == nil || !slices.ContainsFunc(r.Shard.Replicas, func(peer *topology.Replica) bool { return s.runs(peer.Machine) })
	})
}

// settled returns the relocated replicas whose peers all know where they are.
func (c asker) settled(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return slices.DeleteFunc(slices.Clone(c.site.Relocated), func(id string) bool { return c.CheckArrival(ctx, c.Cluster.Replica(id), nil) != nil })
}

// forgetRelocations takes replicas off the list, unless the file has changed since it was as then.
func (l *Local) forgetRelocations(then *site, settled []string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(settled) == 0 || l.cancel == nil || l.cluster.Generation != then.cluster.Generation {
		return nil
	}
	l.Relocated = slices.DeleteFunc(slices.Clone(l.Relocated), func(id string) bool { return slices.Contains(settled, id) })
	return l.saveHost()
}
