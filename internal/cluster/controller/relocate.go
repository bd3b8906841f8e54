package controller

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/cluster/topology"
)

// These bound the work of one decision. Each try builds the whole file.
const (
	movesPerRevision = 16
	mostTries        = 8 // of machines that turn out to lack the room
)

// displace takes a process off the machine on which it has failed, and remembers that as its home.
func (h *healer) displace(id, why string) (moved bool) {
	if len(h.vacated) >= movesPerRevision {
		return false
	}
	from, pins := h.File.WantedOn(id), h.File.PinsOf(id)
	hasCopy := func(machine string) bool { return h.File.ReplicaOn(id, machine) != nil } // so a move is only called off
	free := func(machine string) bool { return h.fellowOn(machine, id) == nil }
	steady := func(machine string) bool { return h.steady[machine] && free(machine) }
	beingLeft := func(machine string) bool { return h.makesWay(h.fellowOn(machine, id), h.File.ReplicaOn(id, from)) }
	err := h.attempt(condition{"displace", id}, h.wait/10, func() (err error) {
		for _, fits := range []func(string) bool{hasCopy, steady, free, beingLeft} {
			refusal := h.relocate(id, nil, fits, why)
			if refusal == nil {
				return nil
			} else if err == nil || !errors.Is(refusal, topology.ErrNoMachine) {
				err = refusal
			}
		}
		return err
	})
	if err != nil {
		h.note(catalog.Stuck, "%s cannot leave %s, so bring that back or add a machine: %v", id, from, err)
	} else if h.State.Healing.Homes[id] == nil {
		h.record().Homes[id] = pins
	}
	return err == nil
}

// fellowOn returns the member that a replica's group has on a machine in another seat, or nil.
func (h *healer) fellowOn(machine, id string) *topology.Replica {
	if replica := h.File.Replica(id); replica != nil {
		for _, r := range replica.Shard.Replicas {
			if r.Machine.Name == machine && r.ID != id {
				return r
			}
		}
	}
	return nil
}

// makesWay reports whether a member will leave its machine for the successor of one that has failed. Either may be nil.
// It does so only while the failed one still counts among the voters: see roster.Next.
func (h *healer) makesWay(leaver, failed *topology.Replica) bool {
	return leaver != nil && failed != nil && leaver.Leaving && h.sound[h.File.WantedOn(leaver.ID)] &&
		slices.Contains(h.Groups[failed.Shard.Name].In(roster.Voter), failed.RaftID)
}

// sendHome keeps the home for another try, if that cannot take the process back yet.
func (h *healer) sendHome(id string) (moved bool) {
	pins := topology.Pins(h.State.Healing.Homes[id])
	home := pins.Machine(id)
	return h.attempt(condition{"go home", id}, h.wait/10, func() error {
		return h.relocate(id, pins, func(machine string) bool { return machine == home }, home+" is back")
	}) == nil
}

// describeExiles names the processes whose homes are back, and have refused them.
func (h *healer) describeExiles() {
	for _, id := range slices.Sorted(maps.Keys(h.State.Healing.Homes)) {
		home, tried := topology.Pins(h.State.Healing.Homes[id]).Machine(id), condition{"go home", id}
		if _, now := h.Noted[tried]; !now && h.answers(home) {
			h.keep(tried)
		}
		if err := h.Noted[tried].failure; err != nil {
			h.note(catalog.Idle, "%s cannot return to %s yet: %v", id, home, err)
		}
	}
}

// relocate places a process on the best of the sound machines that fit, and have the room.
func (h *healer) relocate(id string, pins topology.Pins, fits func(machine string) bool, why string) error {
	from, replica := h.File.WantedOn(id), h.File.Replica(id)
	unfit := slices.DeleteFunc(h.File.MachineNames(), func(name string) bool {
		crowded := replica != nil && slices.ContainsFunc(replica.Shard.Wanted, func(p roster.Place) bool { return p.Machine == name })
		return name != from && (h.sound[name] || pins != nil) && h.mayRun(name) && !h.isHeld(name) && !crowded && fits(name)
	})
	var homes []topology.Pins
	for _, home := range h.State.Healing.Homes {
		homes = append(homes, home)
	}
	refusal := topology.ErrNoMachine
	for tries := 0; tries < mostTries && len(unfit) < len(h.File.Machines); tries++ {
		target, err := h.File.Relocated(id, pins, unfit, append(homes, h.vacated...))
		if home := topology.Pins(h.State.Healing.Homes[id]); err == nil && pins == nil && replica == nil && target.WantedOn(id) == home.Machine(id) {
			target, err = h.File.Relocated(id, home, unfit, nil) // at the ports that clients know
		}
		if errors.Is(err, topology.ErrNoMachine) {
			break
		} else if err != nil {
			return err
		}
		to := target.WantedOn(id)
		// A router's return only restores the operator's layout, and clients need it there.
		returns := replica == nil && to == topology.Pins(h.State.Healing.Homes[id]).Machine(id)
		if refusal = h.CheckRoom(h.File, target, to); refusal == nil || returns {
			return h.aimAt(target, id, fmt.Sprintf("%s goes from %s to %s: %s", id, from, to, why))
		}
		unfit = append(unfit, to)
	}
	return refusal
}

// aimAt makes a target that moves one process the catalog's. The generation stays, so that operators' files can still be applied.
func (h *healer) aimAt(target *topology.Cluster, id, step string) error {
	pins := h.File.PinsOf(id)
	if err := h.takeFile((topology.Change{From: h.File, To: target}).FirstStep()); err != nil {
		return err
	}
	record := h.record()
	record.Left[id] = append(slices.Clip(record.Left[id]), pins.Machine(id))
	if topology.Pins(record.Homes[id]).Machine(id) == target.WantedOn(id) {
		delete(record.Homes, id)
	}
	h.vacated = append(h.vacated, pins)
	h.Step = strings.TrimPrefix(h.Step+"; "+step, "; ")
	h.enter(catalog.Moving)
	return nil
}

// record returns the next revision's, for changing.
func (h *healer) record() *catalog.Healing { return &h.edit().Healing }
