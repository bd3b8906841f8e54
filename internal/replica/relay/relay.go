// Package relay spares a leader's link: one follower passes the leader's appends on to another, so that
// no machine sends the log twice.
//
// It works below Raft, to which a relayed message is one that took longer or was lost. So it can
// cost time, and never a right answer. It takes the time as an input, and needs its caller's lock.
package relay

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// leastBytes of entries in one append are worth a longer way.
	leastBytes = 16 << 10

	// A follower that has entries to acknowledge, and acknowledges none for lateAfter, has stopped or is behind one that has.
	// It neither relays nor is relayed to until it has been on time for lateFor.
	lateAfter = 100 * time.Millisecond
	lateFor   = time.Second

	// A relay sets the speed of the follower behind it too, and so of the shard, whose credit then keeps both from looking late.
	// Only a trial tells a slow relay from a busy shard. So one whose acknowledgements have each taken slowAfter,
	// for slowFor, loses the role for as long again. A trial loads the leader's link, so there is one in trialEvery at most.
	slowAfter  = 25 * time.Millisecond
	slowFor    = 250 * time.Millisecond
	trialEvery = 5 * time.Second
	// A relay that takes so many bytes a second, most of a full flood, has no trial. The leader's own link is then the likelier limit.
	ampleRate = 25e6
)

// A Planner chooses the way for each of a leader's appends. The zero Planner is ready to use.
type Planner struct {
	term      uint64
	followers []*follower
	nextTrial time.Duration
}

type follower struct {
	id          uint64
	via         *follower     // what relayed its last append, or nil
	sent, acked uint64        // log indexes
	movedAt     time.Duration // when it last acknowledged more, or had nothing to acknowledge
	lateUntil   time.Duration

	// One append at a time is timed: that which ends at timed, and was sent at timedAt.
	timed            uint64
	timedAt, quickAt time.Duration // quickAt is when it last acknowledged one within slowAfter, or owed none
	recent, before   span          // of what it was sent
	benchedUntil     time.Duration // it does not relay before this
}

// A span counts bytes since a time.
type span struct {
	since time.Duration
	bytes int
}

func (p *Planner) find(id uint64) *follower {
	if i := slices.IndexFunc(p.followers, func(f *follower) bool { return f.id == id }); i >= 0 {
		return p.followers[i]
	}
	return nil
}

// Route returns the follower through which a message should go, or 0. mayRelay says whether one is reachable, and has a link that suits.
func (p *Planner) Route(m *raftpb.Message, now time.Duration, mayRelay func(id uint64) bool) uint64 {
	if m.GetType() != raftpb.MsgApp {
		return 0
	}
	if m.GetTerm() != p.term {
		*p = Planner{term: m.GetTerm()}
	}
	to := p.find(m.GetTo())
	if to == nil {
		to = &follower{id: m.GetTo()}
		p.followers = append(p.followers, to)
	}
	if to.via != nil && to.via.slow(now) && !to.via.ample(now) && now >= p.nextTrial {
		to.via.benchedUntil, p.nextTrial = now+slowFor, now+trialEvery
	}
	able := func(f *follower, sent uint64) bool {
		return f != to && f.via == nil && f.sent >= sent && f.onTime(now) && now >= f.benchedUntil && mayRelay(f.id)
	}
	// A slow follower does not take the role for one that is ahead of it, unless that may not have it.
	fit := func(f *follower) bool {
		return !p.relays(f) && (f.acked >= to.acked || !f.slow(now) || !mayRelay(to.id))
	}
	bytes, last := DataBytes(m), Last(m)
	large := bytes >= leastBytes
	// Raft sends to the followers in a fixed order. A slow one must be able to go through one that is about to get the append,
	// or the leader's link would stay full for as long as the first is behind the second.
	has := func(f *follower) bool {
		return able(f, last) || (to.slow(now) && f.acked > to.acked || !mayRelay(to.id)) && able(f, m.GetIndex())
	}
	switch {
	case !to.onTime(now):
		to.via = nil
	case to.via != nil && (large || to.acked < to.sent) && able(to.via, m.GetIndex()):
		// It keeps its way even for a small append, which would be rejected if it overtook a large one.
	default:
		to.via = nil
		if i := slices.IndexFunc(p.followers, func(f *follower) bool { return large && has(f) && fit(f) }); i >= 0 {
			to.via = p.followers[i]
		}
	}
	if to.send(last, bytes, now); to.via == nil {
		return 0
	}
	return to.via.id
}

func (p *Planner) relays(f *follower) bool {
	return slices.ContainsFunc(p.followers, func(other *follower) bool { return other.via == f })
}

// Heard takes a message from a follower.
func (p *Planner) Heard(m *raftpb.Message, now time.Duration) {
	from := p.find(m.GetFrom())
	if from != nil && m.GetType() == raftpb.MsgAppResp && m.GetTerm() == p.term && !m.GetReject() && m.GetIndex() > from.acked {
		from.onTime(now)
		if m.GetIndex() >= from.timed && from.acked < from.timed && now-from.timedAt <= slowAfter {
			from.quickAt = now
		}
		from.acked, from.movedAt = m.GetIndex(), now
	}
}

func (f *follower) send(last uint64, bytes int, now time.Duration) {
	if now-f.recent.since > slowFor {
		f.before, f.recent = f.recent, span{since: now}
	}
	f.recent.bytes += bytes
	if f.acked >= f.sent && now-f.timedAt > slowFor { // it has been idle
		f.quickAt, f.before = now, span{since: now}
	}
	if f.sent = last; f.acked >= f.timed && last > f.acked {
		f.timed, f.timedAt = last, now
	}
}

func (f *follower) slow(now time.Duration) bool { return f.acked < f.sent && now-f.quickAt > slowFor }

func (f *follower) ample(now time.Duration) bool {
	return float64(f.before.bytes+f.recent.bytes) > ampleRate*(now-f.before.since).Seconds()
}

func (f *follower) onTime(now time.Duration) bool {
	if f.acked >= f.sent {
		f.movedAt = now
	} else if now-f.movedAt > lateAfter {
		f.lateUntil = now + lateFor
	}
	return now >= f.lateUntil
}

// DataBytes returns the size of an append's entries.
func DataBytes(m *raftpb.Message) (n int) {
	for _, e := range m.GetEntries() {
		n += len(e.GetData())
	}
	return n
}

// Last returns the index at which an append ends.
func Last(m *raftpb.Message) uint64 { return m.GetIndex() + uint64(len(m.GetEntries())) }

// Strip returns an append whose entries are only their terms. The follower that relays it has the rest.
func Strip(m *raftpb.Message) *raftpb.Message {
	stripped := &raftpb.Message{Type: m.Type, To: m.To, From: m.From, Term: m.Term, LogTerm: m.LogTerm, Index: m.Index, Commit: m.Commit}
	for _, e := range m.GetEntries() {
		stripped.Entries = append(stripped.Entries, &raftpb.Entry{Term: e.Term})
	}
	return stripped
}

// Fill undoes Strip with a follower's entries. It reports false unless each has the index and the term
// that was meant, which within a lineage makes it the same entry.
func Fill(m *raftpb.Message, own []*raftpb.Entry) bool {
	if len(own) != len(m.GetEntries()) {
		return false
	}
	for i, e := range own {
		if e.GetIndex() != m.GetIndex()+1+uint64(i) || e.GetTerm() != m.GetEntries()[i].GetTerm() {
			return false
		}
	}
	m.Entries = own
	return true
}
