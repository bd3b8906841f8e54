package catalog

import (
	"slices"
	"time"
)

// A campaign is what a machine keeps in memory while it leads, or tries to.
type campaign struct {
	ballot   Ballot
	began    time.Duration
	until    time.Duration // it leads
	peers    map[string]*peer
	promises map[string]promise // for this ballot and the next revision
	proposed *State

	// Poll follows each answer. Unless it has news, or a beat may be due, it looks only at the machines that have answered since.
	polled   news
	polledAt time.Duration
	answered []string
}

type promise struct {
	standing Standing
	accepted *Proposal
	asked    time.Duration
	abstains bool
}

// news is what makes a message worth sending at once.
type news struct {
	ballot          Ballot
	revision        uint64
	leads, proposes bool
}

type peer struct {
	told     news
	sent     time.Duration
	inFlight bool

	heard    time.Duration // or when it was first asked
	down     bool          // its last message got no answer
	missed   time.Duration // when the first of those was sent
	stranger bool
	revision uint64
	token    uint64 // 0 until it has answered
}

// Leads reports whether a quorum has lately backed this machine. Only progress depends on that.
func (n *Node) Leads(now time.Duration) bool { return n.campaign != nil && now < n.campaign.until }

// Ballot returns the one with which the machine leads, or tries to.
func (n *Node) Ballot() Ballot {
	if n.campaign == nil {
		return Ballot{}
	}
	return n.campaign.ballot
}

// Ready reports whether Propose may be called.
func (n *Node) Ready() bool {
	return n.campaign != nil && n.campaign.proposed == nil && n.backed(func(promise) bool { return true })
}

// Propose asks for a state to be the next revision, and sets its Reached. It may lose to another leader's.
func (n *Node) Propose(next *State) {
	if !n.Ready() || next.Revision != n.State().Revision+1 {
		panic("catalog: a proposal out of turn")
	}
	next.Reached = n.reached(next.Voters)
	n.campaign.proposed = next
}

func (n *Node) backed(counts func(promise) bool) bool {
	return isQuorum(n.State().Voters, func(machine string) (Standing, bool) {
		p, ok := n.campaign.promises[machine]
		return p.standing, ok && counts(p)
	})
}

// Poll returns the messages that are due. Hear must be called once for each. Call it after any other call, and several times a second.
func (n *Node) Poll(now time.Duration) (due []Message) {
	state := n.State()
	if _, votes := state.Voter(n.self); n.campaign == nil && votes && now >= n.standAt {
		n.campaign = &campaign{began: now, peers: map[string]*peer{}}
		n.raise(n.disk.Promised)
	}
	c := n.campaign
	if c == nil {
		return nil
	}
	names, busy := c.answered, true
	if all := (news{c.ballot, state.Revision, n.Leads(now), c.proposed != nil}); all != c.polled || now-c.polledAt >= voterBeat/10 {
		names, busy, c.polled, c.polledAt = n.machines, false, all, now
	}
	c.answered = nil
	for _, name := range names {
		_, votes := state.Voter(name)
		latest := news{c.ballot, state.Revision, n.Leads(now), votes && c.proposed != nil}
		if !votes && !latest.leads {
			continue
		}
		p := c.peers[name]
		if p == nil {
			p = &peer{heard: now}
			c.peers[name] = p
		}
		if busy = busy || p.inFlight || p.told != latest; p.inFlight || p.told == latest && now-p.sent < n.beat(votes) {
			continue
		}
		p.told, p.sent, p.inFlight = latest, now, true
		m := Message{Lineage: state.Lineage.ID, From: n.self, To: name, Ballot: c.ballot, Leads: latest.leads, Revision: state.Revision, sent: now}
		if p.token != 0 && !p.down && p.revision < state.Revision {
			m.Committed = state
		}
		if latest.proposes {
			m.Proposed = c.proposed
		}
		due = append(due, m)
	}
	if !busy && !slices.Contains(n.machines, n.self) { // it has told the others that it was dropped
		n.standDown(now)
	}
	return due
}

// beat is shorter for the machines without a seat while they are few. A silence counts only from the first message that is missed.
func (n *Node) beat(votes bool) time.Duration {
	if votes {
		return voterBeat
	}
	return min(max(voterBeat, time.Duration(len(n.machines))*otherBeat/100), otherBeat)
}

func (n *Node) raise(above Ballot) {
	c := n.campaign
	c.ballot, c.promises, c.proposed = Ballot{max(above.Term, n.outbid) + 1, n.rand.Uint64()}, map[string]promise{}, nil
}

// Hear takes the reply to a message, which is nil if none came.
func (n *Node) Hear(now time.Duration, m Message, r *Reply) {
	if r != nil && r.Committed != nil {
		n.Learn(r.Committed)
	}
	c := n.campaign
	if c == nil || m.sent < c.began || c.peers[m.To] == nil {
		return
	}
	p := c.peers[m.To]
	if c.answered = append(c.answered, m.To); !p.down {
		p.missed = m.sent
	}
	// A founder that has lost its disk has no committed state to copy. It counts as any lost disk does, which may forget its vote at once.
	if r != nil && r.Empty && n.State().Revision == 0 && m.Ballot == c.ballot {
		c.promises[m.To] = promise{asked: m.sent, abstains: true}
		n.advance()
	}
	if p.inFlight, p.down, p.stranger = false, r == nil || r.Stranger, r != nil && r.Stranger; p.down {
		return
	}
	if p.heard, p.revision, p.token = now, r.Revision, r.Token; r.Revision < m.Revision {
		p.told = news{}
	}
	switch outbid := r.Promised.compare(c.ballot) > 0; {
	case outbid && n.Leads(now):
		n.raise(r.Promised)
	case outbid:
		n.outbid = r.Promised.Term
		n.standDown(now)
	case m.Ballot == c.ballot && r.Promised == c.ballot && r.Revision == n.State().Revision:
		c.promises[m.To] = promise{standing: r.Standing, accepted: r.Accepted, asked: m.sent}
		n.advance()
	}
}

// advance draws the conclusions from the promises.
func (n *Node) advance() {
	c := n.campaign
	for _, since := range c.promises {
		if n.backed(func(p promise) bool { return p.asked >= since.asked }) {
			c.until = max(c.until, since.asked+LeaderLife)
		}
	}
	switch {
	case n.Ready():
		c.proposed = n.owed()
	case c.proposed != nil && n.backed(func(p promise) bool { return p.abstains || p.accepted != nil && p.accepted.Ballot == c.ballot }):
		n.replace(c.proposed)
	}
}

// owed returns what must be proposed before anything else: a state that may be committed, or the lineage's first.
func (n *Node) owed() *State {
	var latest Proposal
	for _, p := range n.campaign.promises {
		if p.accepted != nil && p.accepted.Ballot.compare(latest.Ballot) > 0 {
			latest = *p.accepted
		}
	}
	if latest.State != nil || n.State().Revision > 0 {
		return latest.State
	}
	first := n.State().Next()
	first.Founding = n.State().Lineage.ID
	first.Lineage.ID, first.FileRevision, first.Voters = n.rand.Uint64()|1, first.Revision, slices.Clone(first.Voters)
	for i, v := range first.Voters {
		first.Voters[i].Token = n.campaign.peers[v.Machine].token
	}
	return first
}

// A Contact is what a leader has heard of a machine.
type Contact struct {
	Token    uint64        // 0 until it has answered
	Down     bool          // its last message got no answer
	Stranger bool          // or one from a machine that has yet to join
	Silence  time.Duration // since it last answered this leader
	// Unanswered is the time since the first message that a machine which is Down has missed. It has been away for at least that.
	Unanswered time.Duration
}

// Contacts has an entry for each machine that has been asked.
func (n *Node) Contacts(now time.Duration) map[string]Contact {
	contacts := map[string]Contact{}
	if n.campaign == nil {
		return contacts
	}
	for _, name := range n.machines {
		if p := n.campaign.peers[name]; p != nil {
			contact := Contact{Token: p.token, Down: p.down, Stranger: p.stranger, Silence: now - p.heard}
			if p.down {
				contact.Unanswered = now - p.missed
			}
			contacts[name] = contact
		}
	}
	return contacts
}
