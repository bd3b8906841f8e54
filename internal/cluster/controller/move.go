package controller

import (
	"fmt"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/cluster/topology"
)

// These bound the members that copy their data at a time: to one machine, and in all.
const (
	copiesPerMachine = 2
	leastCopies      = 8
	machinesPerCopy  = 4
)

// A new file costs every process a reading, and an order costs next to nothing. So for this long the orders of other groups go first, and one file lists all that they change.
const gatherTime = time.Second

// move takes each group a step towards its placement, the most important first, and reports whether all are there.
// A group's log takes each step first, and the file then lists what the log has.
// With all, it then asks every other group until that has once been found there. One may have obeyed a late order, for a move that was called off.
func (r *round) move(all bool) (done bool) {
	m := mover{round: r, copying: map[string]int{}, unlisted: map[string][]roster.Member{}}
	for _, report := range r.Groups {
		for _, id := range report.In(roster.Learner) {
			m.copying[report.Member(id).Machine]++
			m.copies += count(r.answers(report.Member(id).Machine))
		}
	}
	done = true
	var arrived []string
	for _, group := range byRank(r.File.Shards) {
		moving := slices.Contains(r.State.Moving, group.Name)
		found := condition{"found " + r.State.Operation.ID, group.Name}
		if _, before := r.Memory[found]; before && !moving {
			r.keep(found)
			continue
		} else if !moving && (!all || len(r.State.Moving) > 0) {
			done = done && !all
			continue
		}
		if report, fresh := r.group(group.Name); !fresh || !m.step(group, report) {
			done = false
		} else if moving {
			arrived = append(arrived, group.Name)
		} else {
			r.lasted(found)
		}
	}
	if len(m.unlisted) > 0 && (len(r.Orders) == 0 || r.lasted(condition{kind: "unlisted"}) > gatherTime) {
		r.changeFile(r.File.WithGroups(m.unlisted))
	}
	if len(arrived) > 0 {
		r.edit().Moving = slices.DeleteFunc(slices.Clone(r.edit().Moving), func(name string) bool { return slices.Contains(arrived, name) })
	}
	if len(r.Orders) == 0 && m.obstacle != "" {
		r.block("%s", m.obstacle)
	}
	return done
}

type mover struct {
	*round
	copying  map[string]int             // learners, by machine
	copies   int                        // those on machines that answer
	unlisted map[string][]roster.Member // by group, if the file has others
	obstacle string                     // of the most important group that is stuck. It counts once no other advances
}

func (m *mover) stuck(format string, args ...any) {
	if m.obstacle == "" {
		m.obstacle = fmt.Sprintf(format, args...)
	}
}

func (m *mover) step(group *topology.Shard, report roster.Report) (done bool) {
	leader := group.Member(report.Leader)
	if leader == nil {
		return m.leaderless(group)
	}
	report.Roster = report.Placed(group.Listed()) // the leader may have yet to read a file that renames a machine
	next := roster.Next(group.Wanted, report)
	if report.Settled && next.Action != roster.Remove && !m.lists(group, report.Members) { // a member that is to go need not be started first
		return false
	}
	who := fmt.Sprintf("%s on %s", group.ReplicaID(next.Member.ID), next.Member.Machine)
	switch next.Action {
	case roster.Done:
		return true
	case roster.Crowded:
		m.stuck("the replicas of %s would only trade machines: put %s back in `placement`, or move it to a free machine", group.Name, who)
	case roster.Wait, roster.Blocked:
		m.await(group, next, report.Health[next.Member.ID], who)
	case roster.Add:
		if m.mayAdd(group, next.Member.Machine) {
			m.copying[next.Member.Machine]++
			m.copies++
			m.Orders = append(m.Orders, Order{leader, next, adding(group, next.Member, report.Members)})
		}
	default:
		m.Orders = append(m.Orders, Order{leader, next, fmt.Sprintf("  %s %s", who, doing[next.Action])})
	}
	return false
}

var doing = map[roster.Action]string{
	roster.Promote:  "has caught up, and gets a vote",
	roster.HandOver: "takes over as leader",
	roster.Demote:   "gives up its vote",
	roster.Remove:   "is removed",
}

func adding(group *topology.Shard, added roster.Member, members []roster.Member) string {
	id := group.ReplicaID(added.ID)
	if old := slices.IndexFunc(members, func(other roster.Member) bool { return group.ReplicaID(other.ID) == id }); old >= 0 {
		return fmt.Sprintf("moving %s from %s to %s", id, members[old].Machine, added.Machine)
	}
	return fmt.Sprintf("adding %s on %s", id, added.Machine)
}

// mayAdd gives a lone replica a peer only once its machine has the file. So a machine that hears of a peer by surprise knows that its directory is an old copy.
func (m *mover) mayAdd(group *topology.Shard, to string) bool {
	if lone := group.Replicas[0]; len(group.Replicas) == 1 && !m.hasFile(lone.Machine.Name) {
		m.stuck("%s is its shard's only copy, and the supervisor of %s does not answer: start `keyspace host` there", lone.ID, lone.Machine.Name)
		return false
	}
	// A critical shard is small, and does not queue behind a flood's copy.
	return group.Class.Policy().Protected || m.copying[to] < copiesPerMachine && m.copies < max(leastCopies, len(m.File.Machines)/machinesPerCopy)
}

// lists reports whether the file has a group's members. If not, the next revision does.
func (m *mover) lists(group *topology.Shard, members []roster.Member) bool {
	members = slices.DeleteFunc(slices.Clone(members), func(m roster.Member) bool { return m.Address == "" }) // a log has no places before its first change
	if slices.Equal(roster.IDs(members), roster.IDs(group.Listed())) {
		return true
	}
	m.unlisted[group.Name] = members
	return false
}

// await gives a member all the time that it needs to copy or load its data, but none if it is down or sick.
func (m *mover) await(group *topology.Shard, next roster.Step, health roster.Health, who string) {
	member := group.Member(next.Member.ID)
	if member == nil {
		m.wait("%s is committing a change of its members", group.Name)
		return
	}
	m.AskMachines = append(m.AskMachines, member.Machine.Name)
	switch process := m.Machines[member.Machine.Name].Processes[member.ID]; {
	case !process.Up && health == roster.Down:
		m.stuck("%s is down: bring it back, or move it in the same change", who)
	case next.Action == roster.Blocked && process.Current:
		m.stuck("%s does not keep up, so no other replica can be spared", who)
	default:
		m.wait("%s is catching up", who)
	}
}

// leaderless passes over a group that has nothing to move.
func (m *mover) leaderless(group *topology.Shard) (done bool) {
	if !slices.Contains(m.State.Moving, group.Name) {
		return true
	}
	if !m.replaceFounders(group) {
		m.stuck("%s has no healthy majority to copy from: bring its machines back. "+
			"If one is gone for good, start `keyspace host` under its name with a new directory, and run `keyspace apply`, `keyspace recover` and this command again", group.Name)
	}
	return false
}

// replaceFounders is for a group that has never had a leader, since one of its machines died before it was founded.
// No log can change its members. But none has voted either, so the missing founder can start elsewhere, empty.
func (m *mover) replaceFounders(group *topology.Shard) bool {
	members, founders := group.Listed(), 0
	var moved []string
	for i, r := range group.Replicas {
		m.AskMachines = append(m.AskMachines, r.Machine.Name)
		switch process := m.Machines[r.Machine.Name].Processes[r.ID]; {
		case process.Ran || len(members) != len(group.Wanted):
			return false
		case process.Founded:
			founders++
		case !process.Up && r.Leaving:
			members[i].Place, moved = group.Wanted[i], append(moved, group.Wanted[i].Machine)
		}
	}
	if 2*founders <= len(members) || len(moved) == 0 || !m.changeFile(m.File.WithGroups(map[string][]roster.Member{group.Name: members})) {
		return false
	}
	m.Next.Renumbered = slices.Concat(m.Next.Renumbered, moved)
	return true
}
