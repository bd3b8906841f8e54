// Package gate lets one kind of request pass to the apiservers only as fast as they take it without delaying Leases.
//
// A request needs a seat for as long as an apiserver works on it. Those that find none wait in a fair queue, which refuses the excess.
// A limit on seats, unlike one on the rate, holds back at once when an apiserver slows down, as it does in each of its collections.
package gate

import (
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
)

// A Policy is what differs among gates.
type Policy struct {
	// Level says how soon the queue takes a backlog for a flood.
	Level admission.Level
	// Backlog, unless 0, is how many waiting requests are taken for a flood at once.
	Backlog int
	// Patience, if longer than admission.MaxWait, is how long a request may wait for a seat.
	Patience time.Duration
	// LeastSeats are there however slow the apiservers are.
	LeastSeats int
	// MostOverdue slow requests may go on without their seats. That bounds what the apiservers hold while the store is down.
	MostOverdue int
	// Allowance is how much the gate's requests may slow each other down.
	Allowance time.Duration
	// AllowedPart raises that to a part of their time in calm. A slow store is uneven by more than a fixed Allowance, and fewer seats would not mend that.
	AllowedPart float64
	// LeaseAllowance is how much they may add to the time in which nine in ten Leases are written.
	LeaseAllowance time.Duration
	// OnlyFloods keeps the gate open except while its requests add LeaseAllowance to the time of most Leases. Allowance then has no effect.
	OnlyFloods bool
}

const shedEvery = 10 * time.Millisecond

// A Gate is safe for concurrent use.
type Gate struct {
	level   admission.Level
	backlog int
	began   time.Time // at a rest
	paces   paces

	mu      sync.Mutex
	queue   *admission.Queue[*Turn] // nil in a Ranked gate
	waiting line                    // that queue, or the Ranked gate's
	limit   limit
	ceiling ceiling
	seats
	firstDue, lastDue *Turn
	shedding          bool // a call of shed is due
}

// A line holds the requests that wait for seats.
type line interface {
	Len() int
	Pop(now time.Duration) (*Turn, bool)
	Shed(now time.Duration, refuse func(*Turn, time.Duration))
}

// New returns an empty gate.
func New(p Policy) *Gate {
	g := &Gate{level: p.Level, backlog: p.Backlog, began: lastRest(time.Now()), queue: admission.NewQueue[*Turn](), limit: newLimit(p), ceiling: MostSeats}
	g.seats = seats{mostOverdue: p.MostOverdue, overdueIn: map[string]int{}, marks: map[string]mark{}}
	g.queue.Grace, g.waiting = p.Patience, g.queue
	return g
}

func (g *Gate) now() time.Duration { return time.Since(g.began) }

// A Turn is one request's seat at a gate. It must be left.
type Turn struct {
	gate      *Gate
	namespace string
	verdict   func(*Turn)
	next      *Turn // among those whose verdicts are due
	refused   bool

	// The gate's lock guards these.
	seated, overdue bool
	older, newer    *Turn
	since           time.Duration // when it was seated, and before that when it joined a Ranked gate
}

// unlock then gives the verdicts that have fallen due.
func (g *Gate) unlock() {
	t := g.firstDue
	g.firstDue, g.lastDue = nil, nil
	g.mu.Unlock()
	for t != nil {
		next := t.next
		if t.next = nil; t.refused {
			t.verdict(nil)
		} else {
			t.verdict(t)
		}
		t = next
	}
}

func (g *Gate) judge(t *Turn, refused bool) {
	if g.lastDue == nil {
		g.firstDue = t
	} else {
		g.lastDue.next = t
	}
	g.lastDue, t.refused = t, refused
}

// Bars refuses a request of an account in a namespace if Join has just refused its like. It takes no lock, and makes most of a flood's refusals.
func (g *Gate) Bars(namespace string, account uint64) bool {
	now := g.now()
	return g.paces.ticket(now, g.level, namespace, account, func(ticket admission.Ticket) bool {
		_, barred := g.queue.Bars(now, ticket)
		return barred
	})
}

// Join queues a request, and never waits. verdict gets its seat, or nil if it is refused.
// That may be before Join returns, or on the goroutine of whoever frees a seat, so it must not wait either.
func (g *Gate) Join(namespace string, account uint64, verdict func(*Turn)) {
	t := &Turn{gate: g, namespace: namespace, verdict: verdict}
	g.mu.Lock()
	defer g.unlock()
	now := g.now()
	if 0 < g.backlog && g.backlog <= g.queue.Len() {
		g.queue.Overload(now, g.level)
	}
	g.paces.ticket(now, g.level, namespace, account, func(ticket admission.Ticket) bool {
		if _, ok := g.queue.Push(now, ticket, t); !ok {
			g.judge(t, true)
		}
		return true
	})
	g.seat(now)
}

// Leave gives up the seat. served says that the apiserver has done the work, so that the
// time shows how busy it is. Later calls do nothing and report false, as do those on nil.
func (t *Turn) Leave(served bool) (left bool) {
	if t == nil {
		return false
	}
	g := t.gate
	g.mu.Lock()
	defer g.unlock()
	if !t.seated {
		return false
	}
	now := g.now()
	t.seated = false
	if served {
		g.limit.own.add(now-t.since, g.seated <= g.limit.least)
	}
	g.leave(t, now, served)
	g.seat(now)
	return true
}

// LeaseTook tells the gate how long an apiserver that it guards took to write a Lease.
func (g *Gate) LeaseTook(d time.Duration) {
	g.mu.Lock()
	defer g.unlock()
	g.limit.leases.add(d, g.seated <= g.limit.least)
	g.seat(g.now())
}

// seat fills the free seats.
func (g *Gate) seat(now time.Duration) {
	g.limit.adjust(now)
	g.freeOverdue(now)
	for g.seated < min(g.limit.open(now), int(g.ceiling)) {
		t, ok := g.waiting.Pop(now)
		if !ok {
			break
		}
		if g.stuck(t.namespace) {
			g.judge(t, true)
			continue
		}
		t.seated, t.since = true, now
		g.add(t)
		g.judge(t, false)
	}
	g.limit.used = max(g.limit.used, g.seated)
	if !g.shedding && g.waiting.Len() > 0 {
		g.shedding = true
		time.AfterFunc(shedEvery, g.shed)
	}
}

func (g *Gate) shed() {
	g.mu.Lock()
	defer g.unlock()
	now := g.now()
	g.shedding = false
	g.waiting.Shed(now, func(t *Turn, _ time.Duration) { g.judge(t, true) })
	g.seat(now)
}

// Stats describes a gate at one moment.
type Stats struct{ Seats, Seated, Waiting int }

// Stats describes the gate.
func (g *Gate) Stats() Stats {
	g.mu.Lock()
	defer g.unlock()
	return Stats{min(int(g.limit.seats), int(g.ceiling)), g.seated, g.waiting.Len()}
}
