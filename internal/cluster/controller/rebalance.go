package controller

import (
	"maps"
	"slices"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
)

// rebalance moves replicas that are well: one at a time, with a rest after each, and only while nothing else happens.
// It undoes only what healing did, and fills only new machines, so it never works against an operator's moves.
func (h *healer) rebalance() {
	quiet := condition{kind: "quiet"}
	if h.Next != nil || h.brake.phase != "" || h.Diagnosis.Phase != catalog.Idle || h.State.Operation.Running() || len(h.State.Moving) > 0 || h.lasted(quiet) < h.wait/10 {
		return
	}
	delete(h.Noted, quiet)
	for _, id := range slices.Sorted(maps.Keys(h.State.Healing.Homes)) {
		if r := h.File.Replica(id); r != nil && h.Next == nil && h.isWell(r.Shard) {
			h.resettle(r)
		}
	}
	for _, name := range h.State.Healing.Newcomers {
		if h.Next == nil && h.welcomes(name) {
			h.fill(h.File.Machine(name))
		}
	}
}

func (h *healer) welcomes(machine string) bool {
	return h.steady[machine] && h.mayRun(machine) && !h.isHeld(machine)
}

func (h *healer) isWell(group *topology.Shard) bool {
	return len(group.Replicas) > 1 && !slices.ContainsFunc(group.Replicas, func(r *topology.Replica) bool { return !h.sound[r.Machine.Name] || h.isHeld(r.Machine.Name) })
}

// resettle takes a displaced replica home, or out of a zone into which it had to crowd.
func (h *healer) resettle(r *topology.Replica) {
	home := h.File.Machine(topology.Pins(h.State.Healing.Homes[r.ID]).Machine(r.ID))
	if _, may := h.File.ZoneGain(r.Shard, r.Machine, home); may && h.welcomes(home.Name) && h.sendHome(r.ID) {
		return
	}
	_ = h.relocate(r.ID, nil, func(machine string) bool { // or it stays
		gain, may := h.File.ZoneGain(r.Shard, r.Machine, h.File.Machine(machine))
		return h.steady[machine] && may && gain > 0
	}, "that spreads its group over more zones")
}

// fill gives a new machine the replica whose move does most good. With none left, the machine is new no more.
func (h *healer) fill(to *topology.Machine) {
	var best *topology.Replica
	var most []int
	on := loads(h.File)
	for _, group := range h.File.Shards {
		if !h.isWell(group) || on[to.Name].with(group.Class).isMixed() {
			continue
		}
		for _, r := range group.Replicas {
			zones, may := h.File.ZoneGain(group, r.Machine, to)
			from := on[r.Machine.Name]
			good := []int{zones, count(from.isMixed() && group.Class == topology.Bulk), from.replicas, group.Class.Policy().Rank}
			if may && (zones > 0 || from.replicas > on[to.Name].replicas+1) && slices.Compare(good, most) > 0 {
				best, most = r, good
			}
		}
	}
	if best == nil || h.relocate(best.ID, nil, func(machine string) bool { return machine == to.Name }, to.Name+" has joined") != nil {
		h.record().Newcomers = without(h.record().Newcomers, to.Name)
	}
}

// A load is the replicas that the placement has on a machine.
type load struct {
	replicas       int
	critical, bulk bool
}

func (l load) with(class topology.Class) load {
	return load{l.replicas + 1, l.critical || class == topology.Critical, l.bulk || class == topology.Bulk}
}

func (l load) isMixed() bool { return l.critical && l.bulk }

func loads(file *topology.Cluster) map[string]load {
	on := map[string]load{}
	for _, group := range file.Shards {
		for _, place := range group.Wanted {
			on[place.Machine] = on[place.Machine].with(group.Class)
		}
	}
	return on
}

// followOperator begins a generation, whose file has all of healing's moves. What the operator has placed has no other home.
func followOperator(record *catalog.Healing, from, to *topology.Cluster) {
	record.Left = nil
	maps.DeleteFunc(record.Homes, func(id string, _ map[string]string) bool { return from.WantedOn(id) != to.WantedOn(id) })
	on, waiting := loads(to), record.Newcomers
	record.Newcomers = slices.DeleteFunc(to.MachineNames(), func(name string) bool {
		isNew := from.Machine(name) == nil || from.Machine(name).Drained() || slices.Contains(waiting, name)
		return !isNew || to.Machine(name).Drained() || on[name].replicas > 0
	})
}
