package adminapi

import (
	"context"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/wire/pause"
)

// A NoLeaderError says that a shard has stayed without a leader.
type NoLeaderError struct{ Shard string }

func (e NoLeaderError) Error() string { return e.Shard + " has no leader: see `keyspace status`" }

// AwaitLeader waits briefly for a replica of a group to pass as its leader. Of several, it returns the one with the highest term.
func (c *Client) AwaitLeader(ctx context.Context, group *topology.Shard, passes func(*replica.Status) bool) (*topology.Replica, *replica.Status, error) {
	for began := time.Now(); ; {
		switch leader := c.findLeader(ctx, group, passes); {
		case leader.status != nil:
			return leader.replica, leader.status, nil
		case !pause.For(ctx, lookEvery):
			return nil, nil, context.Cause(ctx)
		case time.Since(began) > leaderTimeout:
			return nil, nil, NoLeaderError{group.Name}
		}
	}
}

type replicasAnswer struct {
	replica *topology.Replica
	status  *replica.Status // nil if it gave none
}

// findLeader waits for no silent replica once most are in the leader's term.
func (c *Client) findLeader(ctx context.Context, group *topology.Shard, passes func(*replica.Status) bool) (leader replicasAnswer) {
	ctx, cancel := context.WithTimeout(ctx, patientTimeout)
	defer cancel()
	answers := make(chan replicasAnswer, len(group.Replicas))
	for _, r := range group.Replicas {
		go func() {
			a := replicasAnswer{r, new(replica.Status)}
			if c.Get(ctx, r.AdminAddress, "/status", a.status) != nil || a.status.ID != r.ID {
				a.status = nil
			}
			answers <- a
		}()
	}
	termOf := func(s *replica.Status) [2]uint64 { return [2]uint64{s.History, s.Term} }
	inTerm := map[[2]uint64]int{}
	for range group.Replicas {
		a := <-answers
		if a.status == nil {
			continue
		}
		if inTerm[termOf(a.status)]++; passes(a.status) && (leader.status == nil || a.status.Term > leader.status.Term) {
			leader = a
		}
		if leader.status != nil && 2*inTerm[termOf(leader.status)] > len(group.Replicas) {
			break
		}
	}
	return leader
}

func (c *Client) leadersAccess(ctx context.Context, group *topology.Shard) (replica.Access, error) {
	_, status, err := c.AwaitLeader(ctx, group, func(s *replica.Status) bool { return s.Role == replica.RoleLeader })
	if err != nil {
		return replica.Access{}, err
	}
	return status.Access, nil
}
