package topology

import (
	"cmp"
	"slices"
)

// A shard's lists stop when any one of its stripes loses a quorum. So the machines are divided into sets, of as many as a
// stripe has replicas, and each stripe stays within one. Two deaths then matter only if they are in the same set.

// fewestSets must be left for stripes to keep off other machines altogether.
const fewestSets = 2

// spareSets returns how many of a spacious cluster's sets stay empty. Healing then finds a free machine in each zone, and need not slow a stripe with a neighbour.
func spareSets(sets int) int {
	const fewest, setsPerSpare = 8, 30
	return divideUp(max(sets-fewest, 0), setsPerSpare)
}

// setsFor divides the machines that a shard's stripes may use. They stay one set if they are too few, or their zones too uneven.
func (p *placer) setsFor(g *group) [][]*Machine {
	pool := slices.DeleteFunc(slices.Clone(g.candidates), func(m *Machine) bool { return p.on[m].kept || p.on[m].dead })
	if p.isSpacious() { // the last sets are the last to be used, so large machines are left as spares for the other groups
		slices.SortStableFunc(pool, func(x, y *Machine) int { return cmp.Compare(x.plannedMemory(), y.plannedMemory()) })
	}
	sets := deal(pool, g.candidates, len(g.members))
	switch used := len(sets) - spareSets(len(sets)); {
	case len(sets) < fewestSets:
		return [][]*Machine{g.candidates}
	case p.isSpacious() && p.isNew && len(g.whole.Stripes) <= used:
		return sets[:used]
	}
	return sets
}

// deal divides some of a shard's candidates into as many sets as can each spread a stripe over zones as well as all of them can.
func deal(pool, candidates []*Machine, replicas int) [][]*Machine {
	inZone := countZones(pool)
	pool = slices.SortedStableFunc(slices.Values(pool), func(x, y *Machine) int {
		return cmp.Or(cmp.Compare(inZone[y.Zone], inZone[x.Zone]), cmp.Compare(x.Zone, y.Zone))
	})
	perZone := 1
	for perZone < replicas && room(candidates, perZone) < replicas {
		perZone++
	}
	for count := len(pool) / replicas; count > 0; count-- {
		sets := make([][]*Machine, count)
		for i, m := range pool {
			sets[i%count] = append(sets[i%count], m)
		}
		if !slices.ContainsFunc(sets, func(set []*Machine) bool { return room(set, perZone) < replicas }) {
			return sets
		}
	}
	return nil
}

func countZones(machines []*Machine) map[string]int {
	inZone := map[string]int{}
	for _, m := range machines {
		inZone[m.Zone]++
	}
	return inZone
}

// room returns how many replicas of one group fit on some machines, with no more than perZone in a zone.
func room(machines []*Machine, perZone int) (replicas int) {
	for _, n := range countZones(machines) {
		replicas += min(n, perZone)
	}
	return replicas
}

// emptiestSet returns the set in which a new stripe would meet the least of its shard, and then the least of anything.
func (p *placer) emptiestSet(g *group) (best []*Machine) {
	if p.sets[g.whole] == nil {
		p.sets[g.whole] = p.setsFor(g)
	}
	var least [3]int
	for _, set := range p.sets[g.whole] {
		var meets [3]int
		for _, m := range p.choose(g, set) {
			meets = [3]int{max(meets[0], p.on[m].stripes[g.whole]), max(meets[1], p.on[m].replicas), meets[2] + p.on[m].replicas}
		}
		if best == nil || slices.Compare(meets[:], least[:]) < 0 {
			best, least = set, meets
		}
	}
	return best
}

// fellows returns the machines that would keep a stripe's set whole: those that share another stripe with all its placed replicas, and hold less than they do.
func (p *placer) fellows(g *group, placed map[*Machine]int) map[*Machine]bool {
	if g.whole == nil || len(placed) == 0 {
		return nil
	}
	fellows, most := map[*Machine]bool{}, 0
	for m := range placed {
		most = max(most, p.on[m].replicas)
	}
	for _, stripe := range g.whole.Stripes {
		others := slices.DeleteFunc(slices.Clone(stripe.Replicas), func(r *Replica) bool { return placed[r.Machine] > 0 })
		if len(stripe.Replicas)-len(others) < len(placed) {
			continue
		}
		for _, r := range others {
			fellows[r.Machine] = r.Machine != nil && p.on[r.Machine].replicas < most
		}
	}
	return fellows
}
