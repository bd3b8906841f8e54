package controller

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
)

// mostDoublings keeps a machine's probation to 64 times `heal_after`.
const mostDoublings = 7

// pairWaits is how many times `heal_after` two silent machines can pause healing for.
const pairWaits = 12

// examine sorts the machines by how they are.
func (h *healer) examine() {
	for name, vitals := range h.Vitals {
		if h.answers(name) {
			h.inForce = max(h.inForce, vitals.InForce)
		}
	}
	record := h.State.Healing
	for _, m := range h.File.Machines {
		switch name := m.Name; {
		case h.answers(name) && len(h.Vitals[name].Ailing) == 0 && h.troubleOf(name) == "":
			h.sound[name] = true
			h.steady[name] = h.lasted(condition{"sound", name}) >= h.wait/2<<min(record.Failures[name], mostDoublings)
		case !h.isExpected(m):
		case h.Refusals[name] != "" && loads(h.File)[name].replicas == 0: // its disk is full, which its routers do not need
		case h.Contacts[name].Silence >= h.wait/2:
			h.silent = append(h.silent, name)
		case h.answers(name) && len(h.Vitals[name].Ailing) > 0 && record.Failures[name] == 0: // or it may be healing's own second try at a bad disk
			h.ailing = append(h.ailing, name)
		}
	}
}

// isExpected reports whether it is news if a machine fails.
func (h *healer) isExpected(m *topology.Machine) bool {
	return h.mayRun(m.Name) && !h.isHeld(m.Name) && !slices.Contains(h.State.Healing.Dead, m.Name)
}

func (h *healer) mayRun(machine string) bool {
	m := h.File.Machine(machine)
	return m != nil && !m.Drained() && !slices.Contains(h.State.Departing, machine)
}

func (h *healer) isHeld(machine string) bool { return h.Now.Before(h.State.Healing.Holds[machine]) }

// setBrakes takes many failures at once for one of the network or the build. To copy their replicas would only load the machines that are left.
func (h *healer) setBrakes() {
	record, op := h.State.Healing, h.State.Operation
	if record.Off {
		h.note(catalog.Idle, "it is off, until `keyspace heal on`")
	}
	for _, machine := range slices.Sorted(maps.Keys(record.Holds)) {
		if h.isHeld(machine) {
			h.note(catalog.Idle, "%s is on hold for another %v", cmp.Or(machine, "every machine"), record.Holds[machine].Sub(h.Now).Round(time.Second))
		}
	}
	switch outage := h.widely(h.silent); {
	case record.Off || h.isHeld(catalog.AllMachines):
		h.brake.phase = catalog.Held
	case op.Running() && op.Kind == catalog.Hold:
		h.brake = obstacle{catalog.Held, fmt.Sprintf("it waits for `keyspace %s` to end", op.Command)}
	case outage != "" && slices.ContainsFunc(h.silent, h.hasMovable) && !h.isLastingPair(h.silent):
		h.brake = obstacle{catalog.Stuck, "it is paused, since " + outage + " do not answer: bring them back, or `keyspace drain` those that are gone for good"}
	}
	if outage := h.widely(h.ailing); outage != "" {
		h.ailingBrake = obstacle{catalog.Stuck, "replicas fail on " + outage + ", and are left there, since others would be likely to fail too"}
	}
}

// widely describes some machines if they are over a tenth of all, or most of a zone. One machine is never that.
func (h *healer) widely(failed []string) string {
	if len(failed) < 2 {
		return ""
	}
	all, inZone, failedIn := 0, map[string]int{}, map[string]int{}
	for _, m := range h.File.Machines {
		if h.isExpected(m) {
			all++
			inZone[m.Zone]++
		}
	}
	for _, name := range failed {
		zone := h.File.Machine(name).Zone
		if failedIn[zone]++; zone != "" && failedIn[zone] > max(1, inZone[zone]/2) {
			return "most machines of the zone " + zone
		}
	}
	if 10*len(failed) > all {
		return fmt.Sprintf("%d of %d machines", len(failed), all)
	}
	return ""
}

// isLastingPair reports whether some silent machines are just two, and have been away for too long to wait for. Even a small cluster can lose two by chance.
func (h *healer) isLastingPair(silent []string) bool {
	return len(silent) == 2 && min(h.Contacts[silent[0]].Unanswered, h.Contacts[silent[1]].Unanswered) >= pairWaits*h.wait
}

func (h *healer) hasMovable(machine string) bool {
	return loads(h.File)[machine].replicas > 0 || slices.ContainsFunc(h.File.Routers, func(r *topology.Router) bool { return r.Machine.Name == machine && !r.ForApiserver })
}

// isBraked says why, if a failure on a machine is to be left alone. Nobody then witnesses it, so machines that return one by one have half of the wait again.
func (h *healer) isBraked(machine string, by obstacle) bool {
	switch {
	case h.isHeld(machine):
		h.enter(catalog.Held)
	case by.why != "":
		h.note(by.phase, "%s", by.why)
	case by.phase != "":
		h.enter(by.phase)
	default:
		return false
	}
	return true
}

// keepRecords gives machines up and takes them back, and forgets what no longer applies.
func (h *healer) keepRecords() {
	record := h.State.Healing
	for _, name := range h.silent {
		if h.brake.phase == "" && h.Contacts[name].Unanswered >= h.wait {
			h.record().Dead = append(h.record().Dead, name)
			h.record().Failures[name]++
		}
	}
	for _, name := range record.Dead {
		if h.steady[name] || h.File.Machine(name) == nil {
			h.record().Dead = without(h.record().Dead, name)
		}
	}
	for name := range record.Failures {
		if !h.mayRun(name) {
			delete(h.record().Failures, name)
		}
	}
	for id, pins := range record.Homes {
		if !h.mayRun(topology.Pins(pins).Machine(id)) {
			delete(h.record().Homes, id)
		}
	}
	for name := range record.Holds {
		if !h.isHeld(name) {
			delete(h.record().Holds, name)
		}
	}
}

func without(names []string, name string) []string {
	return slices.DeleteFunc(names, func(other string) bool { return other == name })
}

// setBrake puts an operator's word into a revision.
func setBrake(record *catalog.Healing, file *topology.Cluster, b catalog.Brake, now time.Time) error {
	if unknown := absentFrom(file, b.Machines); len(unknown) > 0 {
		return fmt.Errorf("the cluster has no machine %q", unknown[0])
	}
	switch all := len(b.Machines) == 0; {
	case b.For < 0 || b.Off && (!all || b.For > 0):
		return errors.New("healing is either off for all machines, or on hold for some time from now")
	case b.Off:
		record.Off = true
	case all && b.For == 0:
		record.Off, record.Holds = false, nil
	case all:
		record.Holds[catalog.AllMachines] = now.Add(b.For)
	}
	for _, name := range b.Machines {
		record.Holds[name] = now.Add(b.For)
	}
	return nil
}
