package controller

import (
	"fmt"
	"slices"
	"strings"

	"example.com/keyspace.git/internal/cluster/catalog"
)

// A supervisor runs its new program in its own place, and its processes run on. But a service manager ends them if that fails.
// So a wave has no two machines that share a group, a lane or the catalog's seats, with each other or with a machine that is down.

// renewSupervisors orders a wave, unless none is due.
func (r *round) renewSupervisors() (done bool) {
	if r.State.Operation.Kind != catalog.Restart {
		return true
	}
	quorums, spent := r.quorumsByMachine(), map[string]int{}
	for name, contact := range r.Contacts {
		for _, quorum := range quorums[name] {
			spent[quorum] += count(contact.Down)
		}
	}
	room := max(1, min(2*len(r.State.Operation.Restarting.Supervisors), len(r.File.Machines)/groupsPerRestart))
	due := slices.DeleteFunc(r.File.MachineNames(), func(name string) bool { return !r.Machines[name].Renewable || r.Contacts[name].Down })
	var wave []string
	for _, name := range due {
		if len(wave) < room && !slices.ContainsFunc(quorums[name], func(quorum string) bool { return spent[quorum] > 0 }) {
			wave = append(wave, name)
			for _, quorum := range quorums[name] {
				spent[quorum]++
			}
		}
	}
	if len(due) == 0 {
		return true
	} else if len(wave) == 0 {
		wave = due[:1] // the peers of a machine that is down go last, and alone
	}
	next := r.edit()
	next.Operation.Restarting = catalog.Restarting{Supervisors: wave, Revision: next.Revision}
	r.Step = "renewing the supervisor of " + strings.Join(wave, ", ")
	return false
}

func (r *round) quorumsByMachine() map[string][]string {
	quorums := map[string][]string{}
	for _, name := range r.State.Seats() {
		quorums[name] = []string{"the catalog"}
	}
	for _, group := range r.File.Shards {
		for _, replica := range group.Replicas {
			quorums[replica.Machine.Name] = append(quorums[replica.Machine.Name], group.Name)
		}
	}
	for _, router := range r.File.Routers {
		if !router.ForApiserver {
			quorums[router.Machine.Name] = append(quorums[router.Machine.Name], "the lane "+router.Lane)
		}
	}
	return quorums
}

// isRenewed is isBack for a supervisor.
func (r *round) isRenewed(machine string, last catalog.Restarting) bool {
	r.AskMachines = append(r.AskMachines, machine)
	switch report := r.Machines[machine]; {
	case report.Revision < last.Revision:
	case !report.Silent && !report.Renewable:
		return true
	case r.Age > comebackTime:
		r.end(fmt.Sprintf("the supervisor of %s has not come back with its new program, and nothing else was touched; see its output", machine))
	}
	r.wait("the supervisor of %s is starting its new program", machine)
	return false
}
