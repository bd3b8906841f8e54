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
	edition    uint64 // of that stripe
	orders     int    // the stripes whose ordering group it is
	candidates []*Machine
	members    []member
	running    bool // some members are pinned, so the others replace or join them
}

type member struct {
	id      string
	machine **Machine // the field to fill in
}

// A tenancy counts what has been placed on a machine.
type tenancy struct {
	replicas, routers int
	firsts            int            // replicas that are their shard's first
	stripes           map[*Shard]int // replicas of stripes, by shard
	leads             map[*Shard]int // those of them that are first
	classes           map[Class]int
	critical, heavy   bool // it has such replicas
	light             bool // it has one of a shard that a spacious plan gives whole machines, and so their memory, or it leads an ordering group
	needed            int  // see markNeeded
	dead              bool
	kept              bool // from stripes, if they can do without it
}

// A placer puts each process on the best machine at that moment. Pinned
// processes are counted first and never move.
type placer struct {
	on map[*Machine]*tenancy
	// evenShare is the most replicas on a machine if they are spread evenly.
	evenShare int
	census
	isNew  bool
	groups []*group
	sets   map[*Shard][][]*Machine
}

// The leader of an ordering group hears of every commit of every stripe. From this many stripes on,
// a roomy cluster gives each of its replicas a machine too.
const stripesForOwnMachines = 32

func (b *builder) place() error {
	pins, err := b.readPins()
	if err != nil {
		return err
	}
	p := placer{on: map[*Machine]*tenancy{}, groups: b.groups, census: b.census, isNew: b.isNew(), sets: map[*Shard][][]*Machine{}}
	for _, m := range b.cluster.Machines {
		p.on[m] = &tenancy{classes: map[Class]int{}, stripes: map[*Shard]int{}, leads: map[*Shard]int{}}
	}
	for _, name := range b.dead {
		if m := b.cluster.machines[name]; m != nil {
			p.on[m].dead = true
		}
	}
	p.evenShare = (len(b.cluster.replicas)-1)/max(p.stores, 1) + 1
	for _, g := range b.groups {
		if err := b.placePinned(&p, g, pins); err != nil {
			return err
		}
	}
	// Critical processes choose first, then bulk ones keep away, and normal ones fill the gaps.
	order := map[Class]int{Critical: 0, Bulk: 1, Normal: 2}
	slices.SortStableFunc(b.groups, func(x, y *group) int { return cmp.Compare(order[x.class], order[y.class]) })
	slices.SortStableFunc(b.groups, func(x, y *group) int { return cmp.Compare(b.turn(x), b.turn(y)) })
	for _, g := range b.groups {
		p.placeRest(g)
	}
	return b.assignPorts(pins)
}

// turn puts routers last. In a new cluster that is spacious, stripes take the machines that other replicas leave.
func (b *builder) turn(g *group) int {
	switch {
	case !g.replicas:
		return 2
	case g.whole != nil && b.isNew() && b.census.isSpacious():
		return 1
	}
	return 0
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
		taken[machine], g.running = m.id, true
		p.put(g, i, machine)
	}
	return nil
}

func (p *placer) put(g *group, index int, machine *Machine) {
	*g.members[index].machine = machine
	t := p.on[machine]
	if t.classes[g.class]++; g.whole != nil {
		t.stripes[g.whole]++
	}
	t.critical, t.heavy = t.critical || g.isCritical(), t.heavy || g.isHeavy() && g.orders == 0
	t.light = t.light || p.isLight(g) || p.isSpacious() && g.orders > 1 && index == 0
	t.kept = t.kept || g.replicas && g.whole == nil && (g.class == Critical || p.isSpacious())
	if p.isRoomy() && g.orders >= stripesForOwnMachines {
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

// choose returns the best of some machines for the members of g that have none.
func (p *placer) choose(g *group, among []*Machine) (chosen []*Machine) {
	open, perMachine, perZone := len(g.open()), map[*Machine]int{}, map[string]int{}
	for _, m := range g.members {
		if machine := *m.machine; machine != nil {
			perMachine[machine]++
			perZone[machine.Zone]++
		}
	}
	fellows := p.fellows(g, perMachine)
	if g.running && g.replicas {
		p.markNeeded()
	}
	for range open {
		var best *Machine
		var lowest cost
		for _, m := range among {
			if c := p.cost(g, m, perMachine[m], perZone[m.Zone], fellows[m]); best == nil || slices.Compare(c[:], lowest[:]) < 0 {
				best, lowest = m, c
			}
		}
		perMachine[best]++
		perZone[best.Zone]++
		chosen = append(chosen, best)
	}
	return chosen
}

// open returns the indexes of the members that have no machine yet.
func (g *group) open() (indexes []int) {
	for i, m := range g.members {
		if *m.machine == nil {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// placeRest places the members of g that are not pinned.
func (p *placer) placeRest(g *group) {
	open, among := g.open(), g.candidates
	if open == nil {
		return
	}
	if g.whole != nil && (p.isNew || g.edition > 0) && len(open) == len(g.members) {
		among = p.emptiestSet(g)
	}
	chosen := p.choose(g, among)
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
type cost [11]int

func (p *placer) cost(g *group, m *Machine, siblingsOnMachine, siblingsInZone int, fellow bool) cost {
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
		if p.isRoomy() {
			excess = 0
		}
		stranger := 1
		if fellow {
			stranger = 0
		}
		smallness := 0 // a group that is no stripe has all of its shard's keys or reports, so it gets the largest free machine
		if g.whole == nil && p.isSpacious() {
			smallness = -int(m.plannedMemory() >> 20)
		}
		return cost{siblingsOnMachine, siblingsInZone, p.intrusion(t, g), excess, rivals, stranger, t.replicas, smallness, t.needed, t.leads[g.whole], t.firsts}
	}
	return cost{siblingsOnMachine, siblingsInZone, rivals, t.routers, t.replicas}
}

func (g *group) isCritical() bool { return g.replicas && g.class == Critical }
func (g *group) isHeavy() bool {
	return g.replicas && (g.class == Bulk || g.class == Normal && g.whole != nil)
}

func (p *placer) isLight(g *group) bool {
	return p.isSpacious() && g.replicas && g.class == Normal && g.whole == nil && g.orders <= 1
}

// intrusion ranks a new member that would end a separation of critical or light replicas from stripes and floods. That outweighs an even share, as it did in the plan.
func (p *placer) intrusion(t *tenancy, g *group) int {
	ends := func(has, is bool) bool { return has != t.heavy && (has && g.isHeavy() || t.heavy && is) }
	switch {
	case !g.running:
	case ends(t.critical, g.isCritical()):
		return 2
	case ends(t.light, p.isLight(g)):
		return 1
	}
	return 0
}

// markNeeded counts, for each machine, its replicas' peers that are on dead or busier machines. A group commits at the pace of its
// majority, so it can spare one member to a new neighbour, and not two.
func (p *placer) markNeeded() {
	for _, t := range p.on {
		t.needed = 0
	}
	for _, g := range p.groups {
		for i := 0; g.replicas && i < len(g.members); i++ {
			own := p.on[*g.members[i].machine]
			for _, m := range g.members {
				if peer := p.on[*m.machine]; own != nil && peer != nil && (peer.dead || peer.replicas > own.replicas) {
					own.needed++
				}
			}
		}
	}
}
