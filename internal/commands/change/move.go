package change

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
)

// moveAll makes every move that target asks for. Replicas that do not vote go first, since they may be
// what an interrupted move or growth waits for. A voter goes only after those have been finished.
func (s *session) moveAll(ctx context.Context, target *topology.Cluster, stamp Stamp) error {
	for _, shard := range s.shardsToMove(target) {
		pending := s.pendingIn(shard)
		if slices.ContainsFunc(s.describe(ctx, shard).Replicas, func(r adminapi.ReplicaStatus) bool { return !r.Voting() && find(pending, r.ID) != nil }) {
			if err := s.move(ctx, target, shard, stamp); err != nil {
				return err
			}
		}
	}
	growing := slices.DeleteFunc(s.shardsToMove(target), func(shard *topology.Shard) bool {
		return !slices.ContainsFunc(s.describe(ctx, shard).Replicas, func(r adminapi.ReplicaStatus) bool { return r.Joining })
	})
	if len(growing) > 0 {
		if err := s.settle(ctx, growing); err != nil {
			return err
		}
	}
	for shards := s.shardsToMove(target); len(shards) > 0; shards = s.shardsToMove(target) {
		if err := s.move(ctx, target, shards[0], stamp); err != nil {
			return err
		}
	}
	return nil
}

// shardsToMove returns the shards of target with a replica that has yet to move, the most important first.
func (s *session) shardsToMove(target *topology.Cluster) []*topology.Shard {
	shards := slices.DeleteFunc(slices.Clone(target.Shards), func(shard *topology.Shard) bool { return len(s.pendingIn(shard)) == 0 })
	slices.SortStableFunc(shards, func(a, b *topology.Shard) int { return byImportance(a.Class, b.Class) })
	return shards
}

// pendingIn returns the replicas of a shard of the target that have yet to move.
func (s *session) pendingIn(shard *topology.Shard) []*topology.Replica {
	return slices.DeleteFunc(slices.Clone(shard.Replicas), func(r *topology.Replica) bool {
		now := s.cluster.Replica(r.ID)
		return now == nil || now.Machine.Name == r.Machine.Name
	})
}

func find(replicas []*topology.Replica, id string) *topology.Replica {
	if i := slices.IndexFunc(replicas, func(r *topology.Replica) bool { return r.ID == id }); i >= 0 {
		return replicas[i]
	}
	return nil
}

// describe says how a shard is where the present file has it.
func (s *session) describe(ctx context.Context, shard *topology.Shard) adminapi.ShardStatus {
	return s.client.DescribeShard(ctx, s.cluster.Shard(shard.Name))
}

// isUnderway reports whether a replica's machine answers, and has yet to be told to run it.
func (s *session) isUnderway(id string) bool {
	machine := s.cluster.Replica(id).Machine.Name
	_, joins := s.movesAt(machine, s.cluster)
	return find(joins, id) != nil
}

// move moves some replicas of a shard of the target, and waits for them to recover.
func (s *session) move(ctx context.Context, target *topology.Cluster, shard *topology.Shard, stamp Stamp) error {
	pending := s.pendingIn(shard)
	// An interrupted move may still be recovering.
	err := s.await(ctx, recoveryTimeout, func() error {
		status := s.describe(ctx, shard)
		for _, r := range status.Replicas {
			if status.Committing && r.Role == replica.RoleRecovering && !r.Joining && find(pending, r.ID) == nil {
				return fmt.Errorf("%s is recovering: %s", r.ID, r.Problem)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	var moving []*topology.Replica
	err = s.await(ctx, safeTimeout, func() (err error) {
		moving, err = chooseMoves(s.describe(ctx, shard), pending, s.isUnderway)
		return err
	})
	if err != nil {
		return fmt.Errorf("no replica of %s can move safely: %w", shard.Name, err)
	}
	for _, r := range moving {
		s.say("moving %s from %s to %s", r.ID, s.cluster.Replica(r.ID).Machine.Name, r.Machine.Name)
	}
	start := time.Now()
	if err := s.step(ctx, target, moving, stamp); err != nil {
		return err
	}
	for _, r := range moving {
		if s.isUnderway(r.ID) {
			continue // its machine waits for another shard's dead replica to move
		}
		if err := s.awaitReplica(ctx, s.cluster.Replica(r.ID)); err != nil {
			return err
		}
		state := "is back, and will get its vote later"
		if slices.ContainsFunc(s.client.DescribeShard(ctx, s.cluster.Replica(r.ID).Shard).Replicas, func(now adminapi.ReplicaStatus) bool { return now.ID == r.ID && now.Voting() }) {
			state = "votes again"
		}
		s.say("  %s %s, after %v", r.ID, state, time.Since(start).Round(10*time.Millisecond))
	}
	return nil
}

// chooseMoves picks every pending replica that does not vote, since nothing is lost with those. The rest must then
// vote and be a majority, but for those that have yet to join or are underway. Or else it picks one voter.
func chooseMoves(shard adminapi.ShardStatus, pending []*topology.Replica, underway func(id string) bool) (moving []*topology.Replica, err error) {
	unstarted := shard.Unstarted()
	var short error // why no voter can be spared
	for _, status := range shard.Replicas {
		up := status.Role != adminapi.RoleDown
		switch r := find(pending, status.ID); {
		case status.Voting():
		case r != nil && (!up || !unstarted):
			moving = append(moving, r)
		default:
			short = fmt.Errorf("%s on %s is %s: bring it back, or move it in the same change", status.ID, status.Machine, status.Role)
			if !underway(status.ID) && (!up || !status.Joining && !unstarted) {
				return nil, short
			}
		}
	}
	switch {
	case len(moving) > 0 && (shard.Committing || unstarted):
		return moving, nil
	case !shard.Committing:
		return nil, errors.New("the shard has no healthy majority to copy from: bring its machines back. " +
			"If one is gone for good, start `keyspace host` under its name with a new directory, and run `keyspace apply` and `keyspace recover`")
	case short != nil:
		return nil, short
	}
	err = errors.New("its replicas would only trade machines")
	for _, r := range pending {
		// A replica can take only a machine that no other of its shard is still on.
		if !slices.ContainsFunc(shard.Replicas, func(status adminapi.ReplicaStatus) bool { return status.Machine == r.Machine.Name }) {
			if err = shard.CheckSpare(r.ID); err == nil {
				return []*topology.Replica{r}, nil
			}
		}
	}
	return nil, err
}
