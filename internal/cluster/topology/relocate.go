package topology

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
)

// These let the catalog's controller change the placement, one process at a time.

// Pins are the placement's entries for one process: its own, under its ID, and those of a router's ports.
type Pins map[string]string

// Machine returns where they put the process with an ID.
func (p Pins) Machine(id string) string {
	machine, _, _ := strings.Cut(p[id], ":")
	return machine
}

// WantedOn returns the machine on which the placement has a process, or "". A replica may have yet to get there.
func (c *Cluster) WantedOn(id string) string { return Pins(c.file.Placement).Machine(id) }

// PinsOf returns the entries for a process.
func (c *Cluster) PinsOf(id string) Pins {
	pins := Pins{id: c.file.Placement[id]}
	if r := c.routers[id]; r != nil {
		for _, port := range r.Ports {
			pins[portListener(r, port)] = c.file.Placement[portListener(r, port)]
		}
	}
	return pins
}

// Drained reports whether the machine is marked to run nothing.
func (m *Machine) Drained() bool { return m.runs == runsNothing }

// RunsOnlyRouters reports whether the file keeps replicas off the machine.
func (m *Machine) RunsOnlyRouters() bool { return m.runs == runsRouters }

// CanHoldReplicas reports whether a machine has a replica, or may be given one.
func (c *Cluster) CanHoldReplicas(m *Machine) bool {
	return !m.RunsOnlyRouters() || slices.Contains(c.Stores(), m)
}

// repin gives a process other entries in a placement. Its ports for which there are none are left open.
func (c *Cluster) repin(placement map[string]string, id string, pins Pins) {
	for name := range c.PinsOf(id) {
		if placement[name] = pins[name]; pins[name] == "" {
			delete(placement, name)
		}
	}
}

// ErrNoMachine says that every machine on which a process may run is unfit, or has another replica of its group.
var ErrNoMachine = errors.New("no other machine can take it")

// Relocated returns the target of a change that moves one process: to where pins say, or else to the best machine that is not unfit.
// It gives out no port of the kept pins.
func (c *Cluster) Relocated(id string, pins Pins, unfit []string, kept []Pins) (*Cluster, error) {
	s := &source{file: c.file, reserved: c.Addresses(), dead: unfit}
	s.Placement, s.Moving = maps.Clone(s.Placement), moving{}
	if pins == nil {
		s.loose = c.PinsOf(id)
	} else {
		c.repin(s.Placement, id, pins)
	}
	for _, pins := range kept {
		for name, place := range pins {
			if p, err := (&builder{source: s, cluster: c}).readPin(nil, name, place); err == nil {
				s.reserved = append(s.reserved, p.machine.address(p.port), p.machine.address(p.port+1))
			}
		}
	}
	target, err := build(s, "", nil)
	if err != nil {
		return nil, err
	}
	to := target.MachineOf(id)
	crowds := func(r *Replica) bool { return r.Machine == to && r.ID != id }
	if r := target.Replica(id); slices.Contains(unfit, to.Name) || r != nil && slices.ContainsFunc(r.Shard.Replicas, crowds) {
		return nil, ErrNoMachine
	}
	return (Change{From: c, To: target}).Target()
}

// ZoneGain reports whether a group's replica on one machine may go to another, and by how much that thins the group out in its zones.
func (c *Cluster) ZoneGain(group *Shard, from, to *Machine) (gain int, may bool) {
	for _, place := range group.Wanted {
		switch other := c.machines[place.Machine]; {
		case other == to:
			return 0, false
		case other == from || from.Zone == to.Zone:
		case other.Zone == from.Zone:
			gain++
		case other.Zone == to.Zone:
			gain--
		}
	}
	return gain, gain >= 0 && slices.Contains(cmp.Or(group.Whole, group).candidates, to)
}
