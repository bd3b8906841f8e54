package front

import (
	"container/list"
	"sync"
	"sync/atomic"

	"example.com/keyspace.git/internal/gateway/identity"
)

// holders shares the connections of known callers by who asks. It is safe for concurrent use.
//
// Each node, and each user with a certificate, has one connection in reserve. When there are too many, spares
// mostly go first, which are an account's connections beyond its first. See journal/bugs/many-tokens-throw-out-other-users.md.
type holders struct {
	most int
	held atomic.Int64

	mu      sync.Mutex
	added   uint64
	flows   map[uint64]*flow
	ranking ranking[*flow] // by their connections that are not reserved

	flowsBySpares    ranking[*flow]
	accountsBySpares ranking[*account]
}

type flow struct {
	rank
	spares   rank
	id       uint64
	accounts map[uint64]*account
	ranking  ranking[*account]
}

type account struct {
	rank
	spares   rank
	id       uint64
	flow     *flow
	node     bool
	shared   bool // its credential names no node or pod, so each connection may be another caller's
	reserved int
	peers    list.List // of *Peer, the oldest first
}

// A holding is a peer's part in holders, whose lock guards it.
type holding struct {
	account *account // or nil
	place   *list.Element
	number  uint64 // higher for newer ones
	over    bool   // its connection has ended, or must
}

// add counts a peer as the caller's, and no longer as any other's. It returns the peer that must give way, or nil.
func (h *holders) add(p *Peer, caller identity.Caller) (loser *Peer) {
	flowID := caller.Flow()
	h.mu.Lock()
	defer h.mu.Unlock()
	if p.holding.over {
		return nil
	}
	h.releaseLocked(p)
	f := h.flows[flowID]
	if f == nil {
		f = &flow{id: flowID, accounts: map[uint64]*account{}}
		h.flows[flowID] = f
	}
	a := f.accounts[caller.Account()]
	if a == nil {
		a = &account{id: caller.Account(), flow: f, node: caller.Node}
		a.shared = !caller.Node && identity.ClaimsOf(caller.Authorization).Pod == ""
		if caller.Node || caller.User != nil {
			a.reserved = 1
		}
		f.accounts[a.id] = a
	}
	h.added++
	p.holding = holding{account: a, place: a.peers.PushBack(p), number: h.added}
	h.recountLocked(a)
	if h.held.Add(1) <= int64(h.most) {
		return nil
	}
	if a, ok := h.losingLocked(a); ok {
		loser = a.leastNeeded()
		h.releaseLocked(loser)
		loser.holding.over = true
	}
	return loser
}

// losingLocked returns the account that must lose a connection, or false if all are reserved.
//
// That is the greediest, unless its spares may be other callers' only connections, and another flow holds more.
// No count tells a shared credential from a leak, so then the later of the two gives way. A few such spares, as an operator's, always stay.
func (h *holders) losingLocked(newcomer *account) (*account, bool) {
	f, ok := h.ranking.highest()
	if !ok {
		return nil, false
	}
	largest, _ := f.ranking.highest()
	greediest, ok := h.greediestLocked()
	switch {
	case !ok:
		return largest, true
	case !greediest.shared || greediest.flow.count == f.count:
		return greediest, true
	case !newcomer.shared && newcomer.spares.squared() > f.count:
		return newcomer, true // since a pod's leak must cost neither
	case greediest.flow.spares.squared() <= f.count || largest.leastNeeded().holding.number > greediest.leastNeeded().holding.number:
		return largest, true
	}
	return greediest, true
}

// greediestLocked returns the account whose spares go first, or false if none has any.
//
// That is the largest account of the flow with most spares, so that a leak in each pod of a DaemonSet costs no other user.
// But a sound DaemonSet may have a spare in each pod too. So one account's spares weigh as their square against a flow's sum.
func (h *holders) greediestLocked() (*account, bool) {
	f, ok := h.flowsBySpares.highest()
	if !ok {
		return nil, false
	}
	if a, _ := h.accountsBySpares.highest(); a.spares.squared() > f.spares.count {
		return a, true
	}
	return f.ranking.highest()
}

func (r rank) squared() int { return r.count * r.count }

// leastNeeded is mostly the newest, so that those who lose do not take each other's places in turn.
// But a node's older connection may be one that it has left, and must not keep its new one out.
func (a *account) leastNeeded() *Peer {
	if oldest := a.peers.Front().Value.(*Peer); a.node && !oldest.renewing() {
		return oldest
	}
	return a.peers.Back().Value.(*Peer)
}

func (h *holders) remove(p *Peer) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.releaseLocked(p)
	p.holding.over = true
}

func (h *holders) releaseLocked(p *Peer) {
	a := p.holding.account
	if a == nil {
		return
	}
	a.peers.Remove(p.holding.place)
	p.holding.account = nil
	h.held.Add(-1)
	if h.recountLocked(a); a.peers.Len() == 0 {
		delete(a.flow.accounts, a.id)
	}
	if len(a.flow.accounts) == 0 {
		delete(h.flows, a.flow.id)
	}
}

func (h *holders) recountLocked(a *account) {
	f, count := a.flow, max(a.peers.Len()-a.reserved, 0)
	h.ranking.set(f, &f.rank, f.count+count-a.count)
	f.ranking.set(a, &a.rank, count)
	spares := max(a.peers.Len()-1, 0)
	h.flowsBySpares.set(f, &f.spares, f.spares.count+spares-a.spares.count)
	h.accountsBySpares.set(a, &a.spares, spares)
}
