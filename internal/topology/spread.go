package topology

import (
	"cmp"
	"slices"

	"go.yaml.in/yaml/v3"
)

// SpreadStripes returns the edits that give machines with no replica their part of each striped shard. There are none if all have one.
func (c *Cluster) SpreadStripes() []Edit {
	busy := map[*Machine]bool{}
	for _, r := range c.replicas {
		busy[r.Machine] = true
	}
	moves := map[*Replica]*Machine{}
	for _, shard := range c.Shards {
		if len(shard.Stripes) > 0 {
			added := slices.DeleteFunc(slices.Clone(shard.candidates), func(m *Machine) bool { return busy[m] })
			for s := newSpread(shard, moves); s.moveOneTo(added); {
			}
		}
	}
	if len(moves) == 0 {
		return nil
	}
	return []Edit{func(top *yaml.Node, _ *Cluster) error {
		_, placement := child(top, "placement")
		for r, to := range moves {
			if err := set(placement, r.ID, to.Name, ""); err != nil {
				return err
			}
		}
		return nil
	}}
}

// A stripeSpread evens out the replicas of one shard's stripes, and among them the first ones, which lead.
type stripeSpread struct {
	stripes          []*Shard
	moves            map[*Replica]*Machine
	replicas, firsts map[*Machine]int
}

func newSpread(shard *Shard, moves map[*Replica]*Machine) *stripeSpread {
	s := &stripeSpread{shard.Stripes, moves, map[*Machine]int{}, map[*Machine]int{}}
	for _, stripe := range s.stripes {
		s.firsts[stripe.Replicas[0].Machine]++
		for _, r := range stripe.Replicas {
			s.replicas[r.Machine]++
		}
	}
	return s
}

// moveOneTo gives a replica to the emptiest of some machines that can take one, and reports whether any could.
func (s *stripeSpread) moveOneTo(added []*Machine) bool {
	slices.SortStableFunc(added, func(a, b *Machine) int { return cmp.Compare(s.replicas[a], s.replicas[b]) })
	for _, to := range added {
		var best *Replica
		var bestGain [2]int
		for _, stripe := range s.stripes {
			for _, r := range stripe.Replicas {
				if gain := s.gain(r, to); gain[0] > 1 && slices.Compare(gain[:], bestGain[:]) > 0 && s.mayMove(r, to) {
					best, bestGain = r, gain
				}
			}
		}
		if best != nil {
			s.moves[best] = to
			s.replicas[best.Machine]--
			s.replicas[to]++
			if best.RaftID == 1 {
				s.firsts[best.Machine]--
				s.firsts[to]++
			}
			return true
		}
	}
	return false
}

// gain is how many more replicas r's machine has than to, and then whether the move evens out leaders or the opposite.
func (s *stripeSpread) gain(r *Replica, to *Machine) (gain [2]int) {
	if gain[0] = s.replicas[r.Machine] - s.replicas[to]; r.RaftID == 1 {
		gain[1] = 2*(s.firsts[r.Machine]-s.firsts[to]) - 1
	}
	return gain
}

// mayMove keeps a stripe's replicas on different machines, and in no fewer zones. An only copy cannot move.
func (s *stripeSpread) mayMove(r *Replica, to *Machine) bool {
	inZone := map[string]int{}
	for _, other := range r.Shard.Replicas {
		machine := cmp.Or(s.moves[other], other.Machine)
		if machine == to {
			return false
		}
		if other != r {
			inZone[machine.Zone]++
		}
	}
	return s.moves[r] == nil && len(r.Shard.Replicas) > 1 && inZone[to.Zone] <= inZone[r.Machine.Zone]
}
