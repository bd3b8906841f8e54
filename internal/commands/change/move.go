package change

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// stepPoll is how soon a group is asked again. Most steps take one commit.
const stepPoll = 20 * time.Millisecond

// moveAll brings each group's members to where target wants them, the most important first, and then drops the machines that it lacks.
func (s *session) moveAll(ctx context.Context, target *topology.Cluster, stamp Stamp) error {
	for _, shard := range slices.SortedStableFunc(slices.Values(s.cluster.Shards), func(a, b *topology.Shard) int { return byImportance(a.Class, b.Class) }) {
		if err := (&mover{s, shard.Name, stamp}).run(ctx); err != nil {
			return err
		}
	}
	last, err := target.WithMembersOf(s.cluster)
	if err != nil {
		return err
	}
	return s.spread(ctx, last, stamp)
}

// A mover takes one group through the steps that roster.Next chooses, and keeps the machines' file in step with the group's log.
type mover struct {
	*session
	name  string
	stamp Stamp
}

func (m *mover) group() *topology.Shard { return m.cluster.Shard(m.name) }

// A holdup is why a group has taken no step, and how long that may last.
type holdup struct {
	why      error
	patience time.Duration
}

func (m *mover) run(ctx context.Context) error {
	if err := m.replaceFounders(ctx); err != nil {
		return err
	}
	for done := false; !done; {
		var failure error
		var last holdup
		since := time.Now()
		err := m.await(ctx, recoveryTimeout, func() error {
			var h holdup
			if done, h, failure = m.step(ctx); h.patience != last.patience {
				last, since = h, time.Now()
			}
			if h.why != nil && time.Since(since) > h.patience {
				failure, h.why = h.why, nil
			}
			return h.why
		})
		switch {
		case err != nil:
			return err
		case failure != nil:
			return failure
		case !done:
			time.Sleep(stepPoll)
		}
	}
	return nil
}

// step gives the group's next order, if it can take one.
func (m *mover) step(ctx context.Context) (done bool, h holdup, err error) {
	leader, report, err := m.client.Members(ctx, m.group())
	if err != nil {
		return false, m.leaderless(ctx, err), nil
	}
	report.Roster = report.Placed(m.group().Listed()) // the leader may have yet to read a file that renames a machine
	next := roster.Next(m.group().Wanted, report)
	if report.Settled && next.Action != roster.Remove { // whose member need not be started first
		if err := m.list(ctx, report.Members); err != nil {
			return false, h, err
		}
	}
	who := fmt.Sprintf("%s on %s", m.group().ReplicaID(next.Member.ID), next.Member.Machine)
	switch next.Action {
	case roster.Done:
		return true, h, nil
	case roster.Crowded:
		return false, h, fmt.Errorf("the replicas of %s would only trade machines: put %s back in `placement`, or move it to a free machine", m.name, who)
	case roster.Wait, roster.Blocked:
		return false, m.waitingFor(ctx, next.Member.ID, who), nil
	default:
		if err := m.tell(ctx, leader.AdminAddress, "/members", next); err != nil {
			return false, holdup{fmt.Errorf("%s: %w", who, err), logTimeout}, nil
		}
		m.announce(next, report.Members)
		return false, h, nil
	}
}

func (m *mover) announce(step roster.Step, members []roster.Member) {
	id, machine := m.group().ReplicaID(step.Member.ID), step.Member.Machine
	old := slices.IndexFunc(members, func(other roster.Member) bool {
		return other.ID != step.Member.ID && m.group().ReplicaID(other.ID) == id
	})
	switch {
	case step.Action == roster.Add && old >= 0:
		m.say("moving %s from %s to %s", id, members[old].Machine, machine)
	case step.Action == roster.Add:
		m.say("adding %s on %s", id, machine)
	default:
		m.say("  %s on %s %s", id, machine, doing[step.Action])
	}
}

var doing = map[roster.Action]string{
	roster.Promote:  "has caught up, and gets a vote",
	roster.HandOver: "takes over as leader",
	roster.Demote:   "gives up its vote",
	roster.Remove:   "is removed",
}

// leaderless waits long for a group that has nothing to move, since an operator may be recovering it.
func (m *mover) leaderless(ctx context.Context, err error) holdup {
	group := m.group()
	arrived := len(group.Replicas) == len(group.Wanted) && !slices.ContainsFunc(group.Replicas, func(r *topology.Replica) bool { return r.Leaving })
	if arrived || m.client.DescribeShard(ctx, group).HasMajority() {
		return holdup{fmt.Errorf("%w: see `keyspace status`", err), recoveryTimeout}
	}
	return holdup{fmt.Errorf("%s has no healthy majority to copy from: bring its machines back. "+
		"If one is gone for good, start `keyspace host` under its name with a new directory, and run `keyspace apply`, `keyspace recover` and this command again", m.name), safeTimeout}
}

// waitingFor gives a member all the time that it needs to copy or load its data, but little if it is down or sick.
func (m *mover) waitingFor(ctx context.Context, id uint64, who string) holdup {
	group := m.group()
	if group.Member(id) == nil {
		return holdup{fmt.Errorf("%s is committing a change of its members", m.name), logTimeout}
	}
	switch status := m.client.DescribeShard(ctx, group).Replicas[slices.Index(group.Replicas, group.Member(id))]; {
	case status.Role == adminapi.RoleDown:
		return holdup{fmt.Errorf("%s is down: bring it back, or move it in the same change", who), safeTimeout}
	case status.Voting():
		return holdup{fmt.Errorf("%s does not keep up, so no other replica can be spared", who), safeTimeout}
	default:
		return holdup{fmt.Errorf("%s is catching up, and has applied entry %d", who, status.Applied), recoveryTimeout}
	}
}

// list gives the machines a file with the group's members, unless they have one. It returns once the routers that answer know them.
func (m *mover) list(ctx context.Context, members []roster.Member) error {
	members = slices.DeleteFunc(members, func(m roster.Member) bool { return m.Address == "" }) // a log has no places before its first change
	if slices.Equal(roster.IDs(members), roster.IDs(m.group().Listed())) {
		return nil
	}
	return m.relist(ctx, members)
}

func (m *mover) relist(ctx context.Context, members []roster.Member) error {
	next, err := m.cluster.WithGroup(m.name, members)
	if err != nil {
		return fmt.Errorf("a step on the way is not possible: %w", err)
	}
	if err := m.spread(ctx, next, m.stamp); err != nil {
		return err
	}
	var asking errgroup.Group
	asking.SetLimit(atOnce)
	for _, p := range m.cluster.Processes() {
		if m.running[p.Machine.Name] != nil && (p.Shard == nil || p.Shard.Name == m.name || p.Shard.Served().Name == m.name) {
			asking.Go(func() error {
				_, _ = m.client.Report(ctx, p.ID, p.AdminAddress) // this has it read the file, as it otherwise does within a second
				return nil
			})
		}
	}
	return asking.Wait()
}

// replaceFounders is for a group that has never had a leader, since one of its machines died before it was founded.
// No log can change its members. But none has voted either, so the missing founder can start elsewhere, empty.
func (m *mover) replaceFounders(ctx context.Context) error {
	group := m.group()
	if len(group.Replicas) != len(group.Wanted) || !slices.ContainsFunc(group.Replicas, func(r *topology.Replica) bool { return r.Leaving }) {
		return nil
	}
	status, members := m.client.DescribeShard(ctx, group), group.Listed()
	if !status.Unstarted() {
		return nil
	}
	for i, r := range status.Replicas {
		if r.Role == adminapi.RoleDown {
			members[i].Place = group.Wanted[i]
		}
	}
	return m.relist(ctx, members)
}
