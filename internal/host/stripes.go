package host

import (
	"cmp"
	"fmt"
	"slices"

	"keyspace/internal/topology"
)

// AllReplicas returns the shard's replicas, with those of its ordering group if it is striped.
func (s ShardStatus) AllReplicas() []ReplicaStatus { return slices.Concat(s.Replicas, s.Order) }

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
		shards = append(shards, whole)
	}
	return shards
}

// addStripes turns the status of an ordering group into that of its shard.
func (s *ShardStatus) addStripes(stripes []ShardStatus) {
	orders := s.Committing
	s.Stripes, s.Order, s.Replicas = len(stripes), s.Replicas, nil
	var down []string
	for number, stripe := range stripes {
		for _, r := range stripe.Replicas {
			r.Stripe = &number
			s.Replicas = append(s.Replicas, r)
		}
		if !stripe.Committing {
			down = append(down, stripe.Name)
		}
		s.Committing, s.Healthy = s.Committing && stripe.Committing, s.Healthy && stripe.Healthy
		s.obstacle, s.Problem = cmp.Or(s.obstacle, stripe.obstacle), cmp.Or(s.Problem, stripe.Problem)
	}
	switch {
	case !orders:
		s.Problem = "its ordering group is down, which stops all its keys"
	case len(down) > 0:
		s.Problem = fmt.Sprintf("%d of its %d stripes cannot commit (%s), which stops their keys and all lists", len(down), len(stripes), abridge(down, false))
	}
}

// sizes returns the figures of the most advanced replica that answers, or their sums over a shard's stripes. ok is false if none answers.
func (s ShardStatus) sizes() (sum ReplicaStatus, ok bool) {
	newest := make([]ReplicaStatus, max(s.Stripes, 1))
	for _, r := range s.Replicas {
		if own := &newest[*cmp.Or(r.Stripe, new(0))]; r.Role != RoleDown && r.Applied >= own.Applied {
			*own, ok = r, true
		}
	}
	for _, r := range newest {
		sum.Revision, sum.Keys = max(sum.Revision, r.Revision), sum.Keys+r.Keys
		sum.Bytes, sum.BudgetBytes = sum.Bytes+r.Bytes, sum.BudgetBytes+r.BudgetBytes
	}
	return sum, ok
}
