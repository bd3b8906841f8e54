package consensus

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/cluster/roster"
)

// membership is what one replica knows of who belongs to its group. It has the roster at every point of
// the log from the applied entry on, so a replica can tell that without waiting for its state to replay.
// The log alone decides who votes. The cluster file only names more replicas to talk to, which an old or empty log cannot know.
type membership struct {
	self   uint64
	listed []roster.Member // by the cluster file
	active loggedRoster    // the one that Raft counts by
	ahead  []loggedRoster  // those that the log has after it, committed or not
	passed []loggedRoster  // those before it that the state has yet to go through, as far as they are known; only after a leap

	voters []uint64 // of the active roster, ascending; those listed, while the log is empty
	others []uint64 // ascending; every other replica that is listed, or in one of these rosters
	edits  int      // counts the changes to all the above
}

// A loggedRoster holds from an index of the log on.
type loggedRoster struct {
	roster.Roster
	index uint64
}

// list takes the members that the cluster file has.
func (m *membership) list(listed []roster.Member) {
	m.listed = listed
	m.recount()
}

// restore starts again from a snapshot, which replaces the whole log.
func (m *membership) restore(meta *raftpb.SnapshotMetadata) {
	m.active, m.ahead, m.passed = loggedRoster{rosterIn(meta), meta.GetIndex()}, nil, nil
	m.recount()
}

// leap goes on from the roster at the end of a gap, which begins after an index.
func (m *membership) leap(after uint64, to loggedRoster) {
	m.passed = append([]loggedRoster{m.active}, slices.DeleteFunc(m.ahead, func(r loggedRoster) bool { return r.index > after })...)
	m.active, m.ahead = to, nil
	m.recount()
}

// pass notes a roster in the gap, before the state gets there.
func (m *membership) pass(index uint64, r roster.Roster) {
	if n := len(m.passed); n > 0 && index > m.passed[n-1].index {
		m.passed = append(m.passed, loggedRoster{r, index})
	}
}

// passChanges is pass for the changes that fill the gap.
func (m *membership) passChanges(changes []*raftpb.Entry) {
	for _, e := range changes {
		if n := len(m.passed); n > 0 {
			m.pass(e.GetIndex(), rosterAfter(m.passed[n-1].Roster, e))
		}
	}
}

// ofState returns the roster of a state that has applied so much, or nil if a snapshot has overtaken that.
func (m *membership) ofState(applied uint64) *roster.Roster {
	if applied >= m.active.index {
		return new(m.at(applied)) // a snapshot that fills a gap can bring the state past a change that is not active yet
	}
	for _, r := range slices.Backward(m.passed) {
		if r.index <= applied {
			return new(r.Roster)
		}
	}
	return nil
}

// appended takes entries that replace any from the first one's index on, and reports whether one of them is a change.
func (m *membership) appended(entries []*raftpb.Entry) (changes bool) {
	before := len(m.ahead)
	m.ahead = slices.DeleteFunc(m.ahead, func(r loggedRoster) bool { return r.index >= entries[0].GetIndex() })
	for _, e := range entries {
		if isChange(e) {
			m.ahead, changes = append(m.ahead, loggedRoster{rosterAfter(m.latest(), e), e.GetIndex()}), true
		}
	}
	if changes || len(m.ahead) != before {
		m.recount()
	}
	return changes
}

// activate makes the roster of an applied entry the one that counts, and returns what Raft must be told.
func (m *membership) activate(index uint64) []*raftpb.ConfChange {
	if index <= m.active.index {
		return nil // a snapshot or a leap has overtaken it
	}
	before := m.active.Roster
	m.active, m.ahead, m.passed = m.ahead[0], m.ahead[1:], nil
	m.recount()
	return raftChanges(before, m.active.Roster)
}

func (m *membership) recount() {
	if m.voters = m.active.In(roster.Voter); len(m.voters) == 0 {
		m.voters = roster.IDs(m.listed)
	}
	m.others = roster.IDs(m.peers())
	m.edits++
}

// peers returns every other replica that is listed or in a roster, at its latest known place.
func (m *membership) peers() []roster.Member {
	all := m.active.Roster
	for _, r := range m.ahead {
		for _, member := range r.Members {
			all = all.With(member)
		}
	}
	for _, member := range m.listed {
		all = all.With(member)
	}
	return all.Without(m.self).Members
}

// at returns the roster at an index of the log, or the active one if that is later.
func (m *membership) at(index uint64) roster.Roster {
	for _, r := range slices.Backward(m.ahead) {
		if r.index <= index {
			return r.Roster
		}
	}
	return m.active.Roster
}

// latest returns the roster with which the log ends.
func (m *membership) latest() roster.Roster { return m.at(math.MaxUint64) }

func (m *membership) quorum() int { return len(m.voters)/2 + 1 }

func (m *membership) votes(id uint64) bool { return slices.Contains(m.voters, id) }

// withSuccessors adds to a set the members that have taken the seats of removed ones in it.
// A router that still calls a removed member has an old file, and cannot reach its successor either.
func (m *membership) withSuccessors(set Set) Set {
	gone := set &^ Set(roster.Bit(m.self))
	for _, id := range m.others {
		gone &^= Set(roster.Bit(id))
	}
	for bit := range uint64(64) {
		for _, id := range m.others {
			if gone.Has(bit) && roster.Seat(bit) == roster.Seat(id) {
				set |= Set(roster.Bit(id))
			}
		}
	}
	return set
}

// steady reports whether a state that has applied so much has the roster with which the log ends.
func (m *membership) steady(applied uint64) bool {
	return len(m.ahead) == 0 && applied >= m.active.index
}

// forced returns the roster in which the listed replicas, and no others, are voters. needed is false if the log has no other.
func (m *membership) forced() (r roster.Roster, needed bool) {
	r = roster.Roster{Version: m.latest().Version, Highest: m.latest().Highest}
	for _, member := range m.listed {
		member.Role = roster.Voter
		r = r.With(member)
	}
	return r, len(m.ahead) > 0 || !slices.Equal(m.voters, r.In(roster.Voter))
}

// NextVoters returns those with which the log ends. After a crash it may not know that their change was committed.
func (n *Node) NextVoters() []uint64 { return n.members.latest().In(roster.Voter) }
