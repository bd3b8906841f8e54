// Package relay spares a leader's link: one follower passes the leader's appends on to another, so that
// no machine sends the log twice.
//
// It works below Raft, to which a relayed message is one that took longer or was lost. So it can
// cost time, and never a right answer. It takes the time as an input, and needs its caller's lock.
package relay

import (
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
)

// A Planner chooses the way for each of a leader's appends. The zero Planner is ready to use.
type Planner struct {
	term      uint64
	followers map[uint64]*follower

	// The last append with entries that went straight to a follower.
	direct   span
	directTo uint64
}

type follower struct {
	via         uint64        // the follower that relayed its last append, or 0
	sent, acked uint64        // log indexes
	movedAt     time.Duration // when it last acknowledged more, or had nothing to acknowledge
	lateUntil   time.Duration
}

// A span names the entries of an append. Within a term, an index is only ever one entry.
type span struct {
	term, after uint64
	count       int
}

func spanOf(m *raftpb.Message) span { return span{m.GetTerm(), m.GetIndex(), len(m.GetEntries())} }

// Route returns the follower through which a message should go, or 0. usable says whether a follower can relay.
func (p *Planner) Route(m *raftpb.Message, now time.Duration, usable func(id uint64) bool) (via uint64) {
	if m.GetType() != raftpb.MsgApp {
		return 0
	}
	if m.GetTerm() != p.term {
		*p = Planner{term: m.GetTerm(), followers: map[uint64]*follower{}}
	}
	to, s := p.followers[m.GetTo()], spanOf(m)
	if to == nil {
		to = new(follower)
		p.followers[m.GetTo()] = to
	}
	// An append that overtook a relayed one would be rejected, so a small one goes the same way.
	follows := to.via != 0 && to.acked < to.sent
	switch {
	case s.count == 0 && follows:
		via = to.via
	case s == p.direct && p.directTo != m.GetTo() && (follows || dataBytes(m) >= leastBytes):
		via = p.directTo
	}
	if !to.onTime(now) || via != 0 && !(p.followers[via].onTime(now) && usable(via)) {
		via = 0
	}
	if via != 0 {
		p.direct = span{} // a follower passes each append on only once
	} else if s.count > 0 {
		p.direct, p.directTo = s, m.GetTo()
	}
	to.via, to.sent = via, s.after+uint64(s.count)
	return via
}

// Heard takes a message from a follower.
func (p *Planner) Heard(m *raftpb.Message, now time.Duration) {
	from := p.followers[m.GetFrom()]
	if from != nil && m.GetType() == raftpb.MsgAppResp && m.GetTerm() == p.term && !m.GetReject() && m.GetIndex() > from.acked {
		from.onTime(now)
		from.acked, from.movedAt = m.GetIndex(), now
	}
}

func (f *follower) onTime(now time.Duration) bool {
	if f.acked >= f.sent {
		f.movedAt = now
	} else if now-f.movedAt > lateAfter {
		f.lateUntil = now + lateFor
	}
	return now >= f.lateUntil
}

func dataBytes(m *raftpb.Message) (n int) {
	for _, e := range m.GetEntries() {
		n += len(e.GetData())
	}
	return n
}

// Strip returns an append without its entries, which the follower that relays it already has, and how many those were.
func Strip(m *raftpb.Message) (stripped *raftpb.Message, count int) {
	return &raftpb.Message{Type: m.Type, To: m.To, From: m.From, Term: m.Term, LogTerm: m.LogTerm, Index: m.Index, Commit: m.Commit}, len(m.GetEntries())
}

// A Carrier is a follower's side: it remembers the last entries that came over one connection from the leader.
type Carrier struct {
	span    span
	entries []*raftpb.Entry
}

// Received takes a message that was sent to this replica.
func (c *Carrier) Received(m *raftpb.Message) {
	if m.GetType() == raftpb.MsgApp && len(m.GetEntries()) > 0 {
		c.span, c.entries = spanOf(m), m.GetEntries()
	}
}

// Fill undoes Strip. It reports false if the entries are not the last that were received, and the append is then lost.
func (c *Carrier) Fill(m *raftpb.Message, count int) bool {
	if count == 0 {
		return true
	}
	if c.span != (span{m.GetTerm(), m.GetIndex(), count}) {
		return false
	}
	m.Entries = c.entries
	return true
}
