package host

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// A directory that turns up at a new address after a boot may be a copy, whose original can still run.
// So its replicas wait until all their peers' machines have the new address.

// noteRenumbered adds to Renumbered the replicas whose address the site's file changes in the given one.
func (s *site) noteRenumbered(given *topology.Cluster) {
	if given == nil {
		return
	}
	for _, id := range s.cluster.Readdressed(given) {
		if r := s.replica(id); r != nil && given.ReplicaOn(id, r.Machine.Name) != nil && len(r.Shard.Replicas) > 1 && !s.ranSinceBoot(r.Process()) {
			s.Renumbered = append(s.Renumbered, id)
		}
	}
}

// admitRenumbered starts the waiting replicas whose peers all know, and says what the others wait for.
func (l *Local) admitRenumbered(ctx context.Context, now *site) error {
	if len(now.Renumbered) == 0 {
		return nil
	}
	client, err := now.asker()
	if err != nil {
		return err
	}
	defer client.Close()
	answers := client.filesOn(ctx, peersOf(now.cluster, now.cluster.Machine(now.Machines[0])), -1)
	waiting := slices.DeleteFunc(slices.Clone(now.Renumbered), func(id string) bool {
		r := now.replica(id)
		if r == nil {
			return true
		}
		unknown := client.checkKnownToAll(ctx, r, answers)
		if unknown != nil {
			err = fmt.Errorf("%s has a new address, and %w", id, unknown)
		}
		return unknown == nil
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cancel == nil || l.cluster.Generation != now.cluster.Generation || len(waiting) == len(l.Renumbered) {
		return err
	}
	l.Renumbered = waiting
	defer l.startMissing()
	return errors.Join(err, l.saveHost())
}

// checkKnownToAll goes by the machines' files too, since peers that were renumbered together wait for each other.
func (c asker) checkKnownToAll(ctx context.Context, r *topology.Replica, answers map[string]adminapi.MachineFile) error {
	for _, peer := range r.Shard.Replicas {
		switch a := answers[peer.Machine.Name]; {
		case peer == r || a.Unconfirmed:
		case a.Cluster == nil:
			return fmt.Errorf("%s does not answer: bring it back, or start a machine with an empty directory under its name", peer.Machine.Name)
		case a.Cluster.Same(r) != nil && a.Cluster.Same(r).Address != r.Address:
			return fmt.Errorf("%s does not know it: run `keyspace apply`", peer.Machine.Name)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	if err := c.CheckArrival(ctx, r, nil); !errors.Is(err, adminapi.ErrSilentPeer) {
		return err
	}
	return nil
}
