package controller

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/keyspace.git/internal/cluster/catalog"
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
	err := h.attempt(condition{"displace", id}, h.wait/10, func() (err error) {
		for _, fits := range []func(string) bool{hasCopy, func(machine string) bool { return h.steady[machine] }, func(string) bool { return true }} {
			if err = h.relocate(id, nil, fits, why); err == nil {
				break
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

// sendHome gives the home up if that has no room any more.
func (h *healer) sendHome(id string) {
	pins := topology.Pins(h.State.Healing.Homes[id])
	_ = h.relocate(id, pins, func(machine string) bool { return machine == pins.Machine(id) }, pins.Machine(id)+" is back")
	delete(h.record().Homes, id)
}

// relocate places a process on the best of the sound machines that fit, and have the room.
func (h *healer) relocate(id string, pins topology.Pins, fits func(machine string) bool, why string) error {
	from, replica := h.File.WantedOn(id), h.File.Replica(id)
	unfit := slices.DeleteFunc(h.File.MachineNames(), func(name string) bool {
		crowded := replica != nil && slices.ContainsFunc(replica.Shard.Replicas, func(r *topology.Replica) bool { return r.Machine.Name == name && r.ID != id })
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
		if refusal = h.CheckRoom(h.File, target, to); refusal == nil {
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
