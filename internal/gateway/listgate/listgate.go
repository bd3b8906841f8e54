// Package listgate keeps a crowd of reads from exhausting the apiservers. Those are lists, watches that begin with every object, and gets.
//
// It learns what each shape of read costs from the answers. A read weighs some units by that, and a gateway has so many units under way in each pool.
// Each resource has a pool for gets, one for narrow lists and one for the rest, so that neither wide reads nor a shard that is down hold up others. One flow, such as a service account
// on every node, gets half of a pool at most, and the flows that wait take turns. Its gets also have a rate.
// What cannot wait is refused before it has cost an apiserver anything. No step walks all flows, since there can be one for each pod.
package listgate

import (
	"container/heap"
	"container/list"
	"context"
	"sync"
	"time"
)

const (
	// unitsPerAPIServer lets an apiserver work on two of the widest reads of a resource, or on eight of a few megabytes, beside 128 narrow ones.
	unitsPerAPIServer = 2 * mostUnits
	// So many reads of a flow, and of one of its accounts, may wait for a pool, each for so long.
	mostWaiting, mostWaitingOfAccount, patience = 512, 128, 10 * time.Second
)

// A Request is a read that may be wide.
type Request struct {
	Resource string
	Shape    Shape
	// Flow is whose turn it takes, and Account which of that flow's callers has sent it.
	Flow, Account uint64
	Form          Form
}

// A Gate is safe for concurrent use.
type Gate struct {
	mu    sync.Mutex
	costs costs
	units int // of each pool
	lanes lanes
	paces paces
	pools map[poolName]*pool // that have a read waiting or under way
	turns uint64             // given so far
	flows uint64             // that have come so far
	stats Stats
}

// Stats describes a gate's reads at one moment.
type Stats struct{ Waiting, UnderWay int }

type waiter struct {
	*Read
	verdict     func(*Read)
	stopWaiting func() bool
}

// New returns a gate for one gateway in front of one apiserver.
func New() *Gate {
	return &Gate{
		costs: costs{}, units: unitsPerAPIServer, lanes: lanes{count: 1, units: map[int]int{}},
		paces: paces{paidUntil: map[uint64]time.Time{}}, pools: map[poolName]*pool{},
	}
}

// Share gives the gate its whole apiservers, and at least one. rank is the gateway's place among all, from 0.
func (g *Gate) Share(apiservers, gateways, rank int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lanes.count = max(1, apiservers/gateways)
	g.lanes.first, g.units = rank*g.lanes.count, unitsPerAPIServer*g.lanes.count
}

// Stats describes the gate.
func (g *Gate) Stats() Stats {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.stats
}

// Enter waits for no turn, but may wait for a crowd that enters too, so no poll loop may call it. verdict gets the read when it may be sent, or nil if it is refused or ctx ends first. verdict must not wait.
// If it has not been called by the time Enter returns, Enter reports that the read waits.
func (g *Gate) Enter(ctx context.Context, request Request, verdict func(*Read)) (waits bool) {
	read := &Read{gate: g, Request: request}
	admitted, waits := g.admitOrQueue(ctx, read, verdict)
	if admitted {
		verdict(read)
	} else if !waits {
		verdict(nil)
	}
	return waits
}

func (g *Gate) admitOrQueue(ctx context.Context, read *Read, verdict func(*Read)) (admitted, waits bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	units := g.costs.units(now, read.Shape)
	read.pool = poolName{read.Resource, read.Shape.get, read.Shape.get || units < wideUnits}
	p, f := g.flowOf(read)
	defer p.changed(f)
	_, ahead := g.next(now, p)
	switch {
	case ahead == nil && g.firstOf(now, f) == nil && g.accountHasRoom(f, read, units) && f.units+units <= g.units/2 && p.units+units <= g.units:
		g.begin(now, p, f, read, units)
		return true, false
	case f.waiting.Len() >= mostWaiting || f.accounts[read.Account].waiting >= mostWaitingOfAccount:
		return false, false
	}
	w := &waiter{Read: read, verdict: verdict}
	place := f.waiting.PushBack(w)
	f.count(read, 0, 1)
	g.stats.Waiting++
	ctx, cancel := context.WithTimeout(ctx, patience)
	stop := context.AfterFunc(ctx, func() {
		cancel()
		g.withdraw(w, place, p, f)
	})
	w.stopWaiting = func() bool {
		defer cancel()
		return stop()
	}
	return false, true
}

func (g *Gate) withdraw(w *waiter, place *list.Element, p *pool, f *flow) {
	defer w.verdict(nil)
	g.mu.Lock()
	defer g.mu.Unlock()
	if w.stopWaiting != nil { // otherwise advance has taken it out
		g.dequeue(f, place)
		p.changed(f)
		g.advance(time.Now(), w.pool, p)
	}
}

func (g *Gate) flowOf(read *Read) (*pool, *flow) {
	p := g.pools[read.pool]
	if p == nil {
		p = &pool{flows: map[uint64]*flow{}}
		g.pools[read.pool] = p
	}
	if p.flows[read.Flow] == nil {
		g.flows++
		p.flows[read.Flow] = &flow{id: read.Flow, accounts: map[uint64]use{}, came: g.flows, place: -1}
	}
	return p, p.flows[read.Flow]
}

func (g *Gate) dequeue(f *flow, place *list.Element) {
	f.count(f.waiting.Remove(place).(*waiter).Read, 0, -1)
	g.stats.Waiting--
}

// accountHasRoom keeps one node, or one pod of a service account, to half of what its flow may have, or to one read.
func (g *Gate) accountHasRoom(f *flow, read *Read, units int) bool {
	held := f.accounts[read.Account].units
	return held == 0 || held+units <= g.units/4
}

func (g *Gate) begin(now time.Time, p *pool, f *flow, read *Read, units int) {
	g.turns++
	read.sent, read.units, p.units, f.lastTurn = now, units, p.units+units, g.turns
	f.count(read, units, 0)
	if !read.pool.narrow {
		read.lane = g.lanes.take(units)
	}
	g.stats.UnderWay++
}

// firstOf returns the place of a flow's oldest read that does not wait for its own account, or nil.
func (g *Gate) firstOf(now time.Time, f *flow) *list.Element {
	for place := f.waiting.Front(); place != nil; place = place.Next() {
		if read := place.Value.(*waiter).Read; g.accountHasRoom(f, read, g.costs.units(now, read.Shape)) {
			return place
		}
	}
	return nil
}

// next returns the flow whose last turn was longest ago, of those that only wait for other flows, and its read's place. That goes first, so narrower ones cannot starve it.
func (g *Gate) next(now time.Time, p *pool) (*flow, *list.Element) {
	for ; len(p.line) > 0; heap.Pop(&p.line) {
		f := p.line[0]
		if first := g.firstOf(now, f); first != nil && f.units+g.costs.units(now, first.Value.(*waiter).Shape) <= g.units/2 {
			return f, first
		}
	}
	return nil, nil
}

// advance begins the reads that there is room for, and forgets a pool that is idle.
func (g *Gate) advance(now time.Time, name poolName, p *pool) {
	for f, place := g.next(now, p); f != nil; f, place = g.next(now, p) {
		w := place.Value.(*waiter)
		units := g.costs.units(now, w.Shape)
		if p.units+units > g.units {
			break
		}
		g.dequeue(f, place)
		if w.stopWaiting() {
			g.begin(now, p, f, w.Read, units)
			go w.verdict(w.Read)
		}
		w.stopWaiting = nil
		p.changed(f)
	}
	if len(p.flows) == 0 {
		delete(g.pools, name)
	}
}

// end never waits, since poll loops call it.
func (g *Gate) end(read *Read, took cost, succeeded, whole bool) {
	if g.mu.TryLock() {
		defer g.mu.Unlock()
		g.endLocked(read, took, succeeded, whole)
		return
	}
	go func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.endLocked(read, took, succeeded, whole)
	}()
}

func (g *Gate) endLocked(read *Read, took cost, succeeded, whole bool) {
	if succeeded {
		g.costs.learn(read.Shape, took, whole)
	}
	g.stats.UnderWay--
	var keptFor time.Duration
	if read.pool.gets {
		keptFor = g.paces.charge(took.at, read, g.lanes.count)
	}
	if keptFor <= 0 {
		g.freeUnits(time.Now(), read)
		return
	}
	time.AfterFunc(keptFor, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.freeUnits(time.Now(), read)
	})
}

func (g *Gate) freeUnits(now time.Time, read *Read) {
	p, f := g.flowOf(read)
	p.units -= read.units
	if !read.pool.narrow {
		g.lanes.give(read.lane, read.units)
	}
	f.count(read, -read.units, 0)
	p.changed(f)
	g.advance(now, read.pool, p)
}
