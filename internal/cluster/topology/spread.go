package topology

import (
	"cmp"
	"slices"

	"go.yaml.in/yaml/v3"
)

// SpreadStripes returns the edits that give machines with no replica their part of each striped shard. There are none if all have one.
func (c *Cluster) SpreadStripes() []Edit {
	return c.SpreadStripesTo(func(*Machine) bool { return true })
}

// SpreadStripesTo is SpreadStripes for some machines only.
func (c *Cluster) SpreadStripesTo(takes func(*Machine) bool) []Edit {
	busy := map[*Machine]bool{}
	for _, r := range c.replicas {
		busy[r.Machine] = true
	}
	moves := map[*Replica]*Machine{}
	for _, shard := range c.Shards {
		if len(shard.Stripes) > 0 {
			added := slices.DeleteFunc(slices.Clone(shard.candidates), func(m *Machine) bool { return busy[m] || !takes(m) })
			newSpread(shard, moves).fill(added, deal(added, shard.candidates, len(shard.Wanted)))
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

// WouldBreakSets reports whether some empty machines are too few to be a set, for a shard whose stripes are in several.
func (c *Cluster) WouldBreakSets(takes func(*Machine) bool) bool {
	return slices.ContainsFunc(c.Shards, func(shard *Shard) bool {
		added := slices.DeleteFunc(slices.Clone(shard.candidates), func(m *Machine) bool { return !takes(m) })
		return len(shard.Stripes) > 0 && len(added) > 0 && len(newSpread(shard, nil).replicas) >= fewestSets*len(shard.Wanted) && deal(added, shard.candidates, len(shard.Wanted)) == nil
	})
}

// SpreadingStripesTo is SpreadStripesTo, for the file as earlier edits leave it.
func SpreadingStripesTo(takes func(*Machine) bool) Edit {
	return func(top *yaml.Node, c *Cluster) (err error) {
		for _, edit := range c.SpreadStripesTo(takes) {
			err = cmp.Or(err, edit(top, c))
		}
		return err
	}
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

// fill makes every move to some machines that is worth it. The rest of a stripe follows a replica into its set.
func (s *stripeSpread) fill(added []*Machine, sets [][]*Machine) {
	for r := s.moveOne(s.stripes, added); r != nil; r = s.moveOne(s.stripes, added) {
		for _, set := range sets {
			for slices.Contains(set, s.moves[r]) && s.moveOne([]*Shard{r.Shard}, set) != nil {
			}
		}
	}
}

// moveOne makes the best move from some stripes to some machines, and returns the replica, or nil.
func (s *stripeSpread) moveOne(stripes []*Shard, added []*Machine) (best *Replica) {
	var to *Machine
	var bestGain [3]int
	for _, m := range added {
		for _, stripe := range stripes {
			for _, r := range stripe.Replicas {
				if gain, ok := s.gain(r, m); ok && (best == nil || slices.Compare(gain[:], bestGain[:]) > 0) && s.mayMove(r, m) {
					best, to, bestGain = r, m, gain
				}
			}
		}
	}
	if best == nil {
		return nil
	}
	s.moves[best] = to
	s.replicas[best.Machine]--
	s.replicas[to]++
	if best == best.Shard.Replicas[0] {
		s.firsts[best.Machine]--
		s.firsts[to]++
	}
	return best
}

// gain ranks a move, if it is worth making. Leaders are evened out first, and then the rest. Of equal moves a leader's is best, since followers can always follow it.
func (s *stripeSpread) gain(r *Replica, to *Machine) (gain [3]int, ok bool) {
	replicas, firsts := s.replicas[r.Machine]-s.replicas[to], s.firsts[r.Machine]-s.firsts[to]
	switch {
	case r != r.Shard.Replicas[0]:
		return [3]int{0, replicas, 0}, replicas > 1
	case firsts > 1:
		return [3]int{firsts, replicas, 0}, true
	}
	return [3]int{0, replicas, 1}, replicas > 1 && firsts == 1
}

// mayMove keeps a stripe's replicas on different machines, and in no fewer zones.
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
	return s.moves[r] == nil && inZone[to.Zone] <= inZone[r.Machine.Zone]
}
