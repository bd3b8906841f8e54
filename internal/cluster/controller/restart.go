package controller

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/cluster/topology"
)

// Invariant: a voter is restarted or removed only on evidence from after the operation began, and after the step before took effect.
// A group's report is dropped at each revision, and counts only the members that answered a roll call for it.

const (
	// ReconnectTime lets clients find a restarted router before the next one of its lane goes. gRPC waits a second after a failed attempt.
	ReconnectTime = 1500 * time.Millisecond
	// comebackTime is for a process to stop, start and answer. It may then take any time to load its data.
	comebackTime = 15 * time.Second
	// One wave restarts a replica in at most one of so many groups, or a router beside one of so many apiservers.
	groupsPerRestart, apiserversPerRestart = 8, 4
)

// restart restarts the processes that are due, and reports whether none is left.
// It goes from bulk to critical, so that a bad build shows where it costs least.
func (r *round) restart() (done bool) {
	back, last := true, r.State.Operation.Restarting
	for _, id := range slices.Sorted(maps.Keys(last.Machines)) {
		back = r.isBack(id, last) && back
	}
	for _, machine := range last.Supervisors {
		back = r.isRenewed(machine, last) && back
	}
	return back && r.restartReplicas() && r.restartRouters() && r.renewSupervisors()
}

// untouched returns a process, if it has been kept running since before the operation.
func (r *round) untouched(p topology.Process) (Process, bool) {
	process, runs := r.Machines[p.Machine.Name].Processes[p.ID]
	return process, runs && process.Started < r.State.Operation.Begun
}

func (r *round) isDue(p Process) bool {
	op := r.State.Operation
	return p.Up && (p.OldSettings || op.Kind == catalog.Restart && (op.All || p.OldProgram))
}

// isBack reports whether a process of the last wave works again. It calls the operation off if that stays down.
func (r *round) isBack(id string, last catalog.Restarting) bool {
	machine := last.Machines[id]
	r.AskMachines = append(r.AskMachines, machine)
	report := r.Machines[machine]
	process, replica := report.Processes[id], r.File.ReplicaOn(id, machine)
	switch up := process.Up && process.Started >= last.Revision; {
	case !up && r.hasFailedUnder(id, machine):
		return true
	case !up && report.Revision >= last.Revision && r.Age > comebackTime:
		r.end(fmt.Sprintf("%s has not come back, and nothing else was touched; see logs/%[1]s.stderr on %s", id, machine))
	case !up:
		r.wait("%s is restarting", id)
	case replica == nil:
		return true
	default:
		group, _ := r.group(replica.Shard.Name)
		askedSince := r.held(condition{"restarted", fmt.Sprint(id, " ", last.Revision)}) // or the group may have answered before the old process ended
		if askedSince && (process.Current && group.Health[replica.RaftID] == roster.Well || group.Settled && group.Member(replica.RaftID).Role != roster.Voter) {
			return true
		}
		r.wait("%s is catching up", id)
	}
	return false
}

// hasFailedUnder reports whether the machine of a router that an Apply restarts has itself failed. That says nothing against the new settings,
// so the operation goes on, as it would have if the machine had been away from the start.
func (r *round) hasFailedUnder(id, machine string) bool {
	router := r.File.Router(id)
	return r.State.Operation.Kind == catalog.Apply && router != nil && (router.Machine.Name != machine || r.Contacts[machine].Down && r.Age > comebackTime)
}

// restartReplicas orders a wave, unless none is due. That has one replica from each of some groups of one class, and grows from one by doubling.
// So the number of waves, each of which is a revision for every machine, does not grow with the cluster.
func (r *round) restartReplicas() (done bool) {
	room := max(1, min(2*len(r.State.Operation.Restarting.Machines), len(r.File.Shards)/groupsPerRestart))
	var groups []*topology.Shard
	var wave []topology.Process
	for _, group := range slices.SortedStableFunc(slices.Values(r.File.Shards), func(a, b *topology.Shard) int { return byImportance(b.Class, a.Class) }) {
		if len(groups) == room || len(groups) > 0 && group.Class != groups[0].Class {
			break
		}
		due := slices.DeleteFunc(slices.Clone(group.Replicas), func(replica *topology.Replica) bool {
			process, untouched := r.untouched(replica.Process())
			return !untouched || !r.isDue(process)
		})
		if len(due) == 0 {
			continue
		}
		groups = append(groups, group)
		if next := r.spareReplica(group, due); next != nil {
			wave = append(wave, next.Process())
			r.shorten(next)
		}
	}
	if len(wave) > 0 && len(r.Shorten) == 0 && !slices.ContainsFunc(groups, func(g *topology.Shard) bool { _, fresh := r.Groups[g.Name]; return !fresh }) {
		r.order(wave...)
	} else if len(r.Shorten) > 0 {
		r.wait("%s is saving a snapshot, so that it restarts quickly", r.Shorten[0].ID)
	}
	return len(groups) == 0
}

// shorten asks a replica to save a snapshot while it still serves, until it has, or needs none. Its first word counts, since its log grows on.
func (r *round) shorten(replica *topology.Replica) {
	short := condition{"shortened " + r.State.Operation.ID, replica.ID}
	if _, before := r.Memory[short]; before || r.Shortened[replica.ID] {
		r.lasted(short)
	} else {
		r.Shorten = append(r.Shorten, replica)
	}
}

// spareReplica returns the one that may restart now, or nil. It leaves the leader to the end, so that leadership moves once.
// One that is unwell goes first, since the group may be unable to spare any other until a restart has mended it.
func (r *round) spareReplica(group *topology.Shard, due []*topology.Replica) *topology.Replica {
	report, fresh := r.group(group.Name)
	if slices.Contains(r.State.Moving, group.Name) {
		r.wait("a replica of %s is moving", group.Name)
		return nil
	} else if !fresh {
		return nil
	}
	next := slices.MinFunc(due, func(a, b *topology.Replica) int {
		return cmp.Or(count(a.RaftID == report.Leader)-count(b.RaftID == report.Leader),
			count(report.Health[a.RaftID] == roster.Well)-count(report.Health[b.RaftID] == roster.Well))
	})
	voters, well, trouble := report.In(roster.Voter), 0, "its shard has no leader, and no majority"
	for _, id := range voters {
		switch health := report.Health[id]; {
		case id == next.RaftID:
		case health == roster.Well:
			well++
		case health == roster.Down:
			trouble = group.ReplicaID(id) + " is down, so the shard would have no majority"
		default:
			trouble = group.ReplicaID(id) + " does not keep up, so the shard would have no majority that does"
		}
	}
	if 2*well <= len(voters) && len(voters) != 1 { // a lone voter has no way but a pause
		r.block("%s cannot restart safely: %s", next.ID, trouble)
		return nil
	}
	return next
}

// restartRouters orders a wave in one lane, unless none is due.
func (r *round) restartRouters() (done bool) {
	routers := slices.SortedStableFunc(slices.Values(r.File.Routers), func(a, b *topology.Router) int { return byImportance(b.Class, a.Class) })
	// One that does not answer may be listening at the ports of an older file, or waiting for one that another has yet to give up. So it goes last.
	for _, isDue := range []func(Process) bool{r.isDue, func(p Process) bool { return !p.Up }} {
		due := slices.DeleteFunc(slices.Clone(routers), func(router *topology.Router) bool {
			process, untouched := r.untouched(router.Process())
			return !untouched || !isDue(process)
		})
		if len(due) > 0 {
			r.restartInLane(due)
			return false
		}
	}
	return true
}

// restartInLane restarts the first of some routers. A client may know only two, so others go with it only if each is beside an apiserver of its own.
func (r *round) restartInLane(due []*topology.Router) {
	first, last := due[0], r.State.Operation.Restarting.Machines
	room := 1
	for id, machine := range last {
		if previous := r.File.Router(id); previous == nil || previous.Lane != first.Lane {
			continue
		} else if process := r.Machines[machine].Processes[id]; process.Up && process.Age < ReconnectTime {
			r.wait("clients are finding %s again", id)
			return
		}
		room = min(2*len(last), len(r.File.Apiservers())/apiserversPerRestart)
	}
	wave := []topology.Process{first.Process()}
	for _, router := range due {
		if len(wave) < room && first.ForApiserver && router.ForApiserver && router.Lane == first.Lane &&
			!slices.ContainsFunc(wave, func(p topology.Process) bool { return p.Machine == router.Machine }) {
			wave = append(wave, router.Process())
		}
	}
	r.order(wave...)
}

func (r *round) order(wave ...topology.Process) {
	next := r.edit()
	next.Operation.Restarting = catalog.Restarting{Machines: map[string]string{}, Revision: next.Revision}
	var names []string
	for _, p := range wave {
		next.Operation.Restarting.Machines[p.ID] = p.Machine.Name
		names = append(names, p.ID+" on "+p.Machine.Name)
	}
	r.Step = "restarting " + strings.Join(names, ", ")
}
