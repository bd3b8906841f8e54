package adminapi

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
)

// AllReplicas returns the shard's replicas, with those of its ordering group if it is striped.
func (s ShardStatus) AllReplicas() []ReplicaStatus { return slices.Concat(s.Replicas, s.Order) }

// groups returns the replicas of each of the shard's Raft groups.
func (s ShardStatus) groups() []ShardStatus {
	if s.Stripes == 0 {
		return []ShardStatus{s}
	}
	groups := make([]ShardStatus, s.Stripes)
	for _, r := range s.Replicas {
		groups[*r.Stripe].Replicas = append(groups[*r.Stripe].Replicas, r)
	}
	return append(groups, ShardStatus{Replicas: s.Order})
}

// joinStripes makes one entry of each striped shard, given one for each of the cluster's Raft groups.
func joinStripes(c *topology.Cluster, groups []ShardStatus) (shards []ShardStatus) {
	for i, shard := range c.Shards {
		if shard.Whole != nil {
			continue
		}
		whole := groups[i]
		if len(shard.Stripes) > 0 {
			whole.addStripes(groups[i+1:][:len(shard.Stripes)])
		}
		if shard.Spares != nil && slices.ContainsFunc(groups[i].Replicas, func(r ReplicaStatus) bool { return r.edition == shard.Spares[0].Edition.Number }) {
			whole.addSuccessors(groups[i+1+len(shard.Stripes):][:len(shard.Spares)])
		}
		shards = append(shards, whole)
	}
	return shards
}

// addStripes turns the status of an ordering group into that of its shard.
func (s *ShardStatus) addStripes(stripes []ShardStatus) {
	orders := s.Committing
	s.Stripes, s.Order, s.Replicas = len(stripes), s.Replicas, nil
	var down, unordered, open []string
	for number, stripe := range stripes {
		for _, r := range stripe.Replicas {
			r.Stripe = &number
			s.Replicas = append(s.Replicas, r)
		}
		if stripe.Committing && stripe.Obstacle == "" {
			open = append(open, stripe.Name)
		}
		if !stripe.Committing {
			down = append(down, stripe.Name)
		} else if slices.ContainsFunc(stripe.Replicas, func(r ReplicaStatus) bool { return r.Role == replica.RoleLeader && r.unordered }) {
			unordered, stripe.Committing, stripe.Healthy = append(unordered, stripe.Name), false, false
		}
		s.Committing, s.Healthy = s.Committing && stripe.Committing, s.Healthy && stripe.Healthy
		s.Obstacle, s.Problem = cmp.Or(s.Obstacle, stripe.Obstacle), cmp.Or(s.Problem, stripe.Problem)
	}
	switch {
	case !orders:
		s.Problem = "its ordering group is down, which stops all its keys"
	case len(down) > 0:
		s.Problem = fmt.Sprintf("%d of its %d stripes cannot commit (%s), which stops their keys and all lists", len(down), len(stripes), Abridge(down, false))
	case len(unordered) > 0:
		s.Problem = fmt.Sprintf("the writes of %s get no revisions: check the links to the ordering group, and if they are sound run `keyspace recover`", Abridge(unordered, false))
	case s.Problem == exported && len(open) > 0:
		s.Problem = fmt.Sprintf("an unfinished export has fenced a part of it, and writes still reach %s: repeat `keyspace export`, or run `keyspace reopen`", Abridge(open, false))
	}
}

// addSuccessors takes account of new stripes to which the shard has switched, though the file does not say so yet.
func (s *ShardStatus) addSuccessors(stripes []ShardStatus) {
	next := ShardStatus{Committing: true, Healthy: true}
	if next.addStripes(stripes); !next.Committing {
		s.Committing, s.Healthy, s.Problem = false, false, next.Problem
	}
}

// Abridge joins names or addresses, and cuts a long list short unless all is set.
func Abridge(addresses []string, all bool) string {
	const most = 3
	if len(addresses) > most && !all {
		addresses = append(slices.Clip(addresses[:most-1]), fmt.Sprintf("+%d more", len(addresses)-most+1))
	}
	return strings.Join(addresses, ",")
}
