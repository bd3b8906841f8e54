package topology

import (
	"cmp"
	"slices"
)

// A group is the replicas of one shard or the routers of one lane: processes
// that should not fail together.
type group struct {
	class      Class
	replicas   bool
	whole      *Shard // if the replicas are a stripe's
	orders     int    // the stripes whose ordering group it is
	candidates []*Machine
	members    []member
}

type member struct {
	id      string
	machine **Machine // the field to fill in
}

// A tenancy counts what has been placed on a machine.
type tenancy struct {
	replicas, routers int
	firsts            int            // replicas that are their shard's first
	leads             map[*Shard]int // those of them that are stripes', by shard
	classes           map[Class]int
	dead              bool
}

// A placer puts each process on the best machine at that moment. Pinned
// processes are counted first and never move.
type placer struct {
	on map[*Machine]*tenancy
	// evenShare is the most replicas on a machine if they are spread evenly.
	evenShare int
	// roomy says that critical replicas are few enough to be given whole machines.
	roomy bool
}

// machinesPerCritical makes a cluster roomy: bulk shards then lose a tenth of the machines at most.
const machinesPerCritical = 10

// The leader of an ordering group hears of every commit of every stripe. From this many stripes on,
// a roomy cluster gives each of its replicas a machine too.
const stripesForOwnMachines = 32

func (b *builder) place() error {
	pins, err := b.readPins()
	if err != nil {
		return err
	}
	p := placer{on: map[*Machine]*tenancy{}}
	stores := 0
	for _, m := range b.cluster.Machines {
		p.on[m] = &tenancy{classes: map[Class]int{}, leads: map[*Shard]int{}, dead: slices.Contains(b.dead, m.Name)}
		if m.runs == "" || m.runs == runsReplicas {
			stores++
		}
	}
	p.evenShare = (len(b.cluster.replicas)-1)/max(stores, 1) + 1
	critical := 0
	for _, s := range b.cluster.Shards {
		if s.Class == Critical {
			critical += len(s.Replicas)
		}
	}
	p.roomy = critical*machinesPerCritical <= stores
	for _, g := range b.groups {
		if err := b.placePinned(&p, g, pins); err != nil {
			return err
		}
	}
	// Critical processes choose first, then bulk ones keep away, and normal ones fill the gaps.
	order := map[Class]int{Critical: 0, Bulk: 1, Normal: 2}
	slices.SortStableFunc(b.groups, func(x, y *group) int { return cmp.Compare(order[x.class], order[y.class]) })
	for _, replicas := range []bool{true, false} {
		for _, g := range b.groups {
			if g.replicas == replicas {
				p.placeRest(g)
			}
		}
	}
	return b.assignPorts(pins)
}

func (b *builder) placePinned(p *placer, g *group, pins map[string]pin) error {
	taken := map[*Machine]string{}
	for i, m := range g.members {
		machine := pins[m.id].machine
		if machine == nil {
			continue
		}
		if other := taken[machine]; other != "" && g.replicas && len(b.cluster.Machines) > 1 {
			return b.errorf(path{"placement", m.id}, "%s and %s are both on %s, and would fail together", other, m.id, machine.Name)
		}
		taken[machine] = m.id
		p.put(g, i, machine)
	}
	return nil
}

func (p *placer) put(g *group, index int, machine *Machine) {
	*g.members[index].machine = machine
	t := p.on[machine]
	t.classes[g.class]++
	if p.roomy && g.orders >= stripesForOwnMachines {
		t.replicas += p.evenShare // so that it counts as full
	}
	switch {
	case !g.replicas:
		t.routers++
	case index == 0:
		if t.firsts++; g.whole != nil {
			t.leads[g.whole]++
		}
		fallthrough
	default:
		t.replicas++
	}
}

// placeRest places the members of g that are not pinned.
func (p *placer) placeRest(g *group) {
	var open []int
	perMachine, perZone := map[*Machine]int{}, map[string]int{}
	for i, m := range g.members {
		if machine := *m.machine; machine != nil {
			perMachine[machine]++
			perZone[machine.Zone]++
		} else {
			open = append(open, i)
		}
	}
	var chosen []*Machine
	for range open {
		var best *Machine
		var lowest cost
		for _, m := range g.candidates {
			if c := p.cost(g, m, perMachine[m], perZone[m.Zone]); best == nil || slices.Compare(c[:], lowest[:]) < 0 {
				best, lowest = m, c
			}
		}
		perMachine[best]++
		perZone[best.Zone]++
		chosen = append(chosen, best)
	}
	if g.replicas {
		slices.SortStableFunc(chosen, func(x, y *Machine) int {
			return cmp.Or(cmp.Compare(p.on[x].leads[g.whole], p.on[y].leads[g.whole]), cmp.Compare(p.on[x].firsts, p.on[y].firsts))
		})
	}
	for i, index := range open {
		p.put(g, index, chosen[i])
	}
}

// A cost ranks a machine for a process. An earlier term outweighs all later ones.
type cost [7]int

func (p *placer) cost(g *group, m *Machine, siblingsOnMachine, siblingsInZone int) cost {
	t := p.on[m]
	if siblingsOnMachine *= 2; t.dead && g.replicas {
		siblingsOnMachine++ // only to share a machine is worse
	} else if t.dead {
		siblingsOnMachine += 2 * len(g.members)
	}
	rivals := 0
	switch g.class {
	case Critical:
		rivals = min(t.classes[Bulk], 1)
	case Bulk:
		rivals = min(t.classes[Critical], 1)
	case Normal:
	}
	if g.replicas {
		excess := max(t.replicas+1-p.evenShare, 0)
		if p.roomy {
			excess = 0
		}
		return cost{siblingsOnMachine, siblingsInZone, excess, rivals, t.replicas, t.leads[g.whole], t.firsts}
	}
	return cost{siblingsOnMachine, siblingsInZone, rivals, t.routers, t.replicas}
}
