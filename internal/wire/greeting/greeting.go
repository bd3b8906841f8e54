// Package greeting paces TLS handshakes, so that a crowd that connects leaves cores to those who are connected.
package greeting

import (
	"container/list"
	"context"
	"io"
	"runtime"
	"sync"
	"time"
)

// Handshakes that have waited this long to begin get one place in so many, so that a steady stream of newer ones cannot starve them.
const overdueAfter, overdueEvery = 2 * time.Second, 8

// sweepStep is about as many dials as a node with pods makes.
const sweepStep = 48

// Places let only so many handshakes compute at once.
//
// A handshake that has begun comes first. The nodes of a gateway that has gone all dial at once, for each of their watches, and dial again when a renewal
// falls due before one of these has finished. So every other place goes to the newest, which are the renewals (journal/gateway-faults.md).
// The rest go to a sweep from the newest to the oldest, which skips most: one node's dials come together, and it needs only one (journal/reconnecting-nodes.md).
type Places struct {
	mu           sync.Mutex
	free         int
	begun, fresh list.List     // of *Greeting, the next first
	turns        int           // that fresh ones have had
	swept        *list.Element // the fresh one at which the sweep goes on, unless it has left
	spares       spares
}

// A Greeting is one handshake. It has a place while it computes, and none while it waits for its peer.
type Greeting struct {
	places *Places
	over   <-chan struct{}
	since  time.Time
	begun  bool // it has answered its peer

	placed bool       // which the places' lock guards
	called chan error // while it waits
}

// NewPlaces returns so many places.
func NewPlaces(count int) *Places { return &Places{free: count} }

// Greet returns a new handshake, which waits for no place once over is closed.
func (p *Places) Greet(over <-chan struct{}) *Greeting {
	return &Greeting{places: p, over: over, since: time.Now()}
}

// Read reads from the peer, and then waits for a place.
func (g *Greeting) Read(peer io.Reader, b []byte) (int, error) {
	g.Leave()
	n, err := peer.Read(b)
	if err == nil {
		err = g.enter()
	}
	if err != nil {
		return 0, err
	}
	// With one core, a crowd would otherwise find the place free one after another, and queue before all the process's other work.
	if runtime.GOMAXPROCS(0) == 1 {
		runtime.Gosched()
	}
	return n, nil
}

// Answered notes a write to the peer.
func (g *Greeting) Answered() { g.begun = true }

func (g *Greeting) enter() error {
	p := g.places
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.free > 0 {
		p.free, g.placed = p.free-1, true
		return nil
	}
	queue, push := &p.fresh, p.fresh.PushFront
	if g.begun {
		queue, push = &p.begun, p.begun.PushBack
	}
	g.called = make(chan error, 1)
	defer queue.Remove(push(g))
	p.mu.Unlock()
	defer p.mu.Lock()
	select {
	case err := <-g.called:
		return err
	case <-g.over:
		return context.Canceled
	}
}

// Leave gives up the place, if it has one. It must follow a handshake, however that ends.
func (g *Greeting) Leave() {
	p := g.places
	p.mu.Lock()
	defer p.mu.Unlock()
	if !g.placed {
		return
	}
	g.placed = false
	p.dropSparesLocked()
	queue, first := &p.begun, p.begun.Front()
	if first == nil && p.fresh.Len() > 0 {
		queue, first = &p.fresh, p.nextFreshLocked()
	}
	if first == nil {
		p.free++
		return
	}
	next := queue.Remove(first).(*Greeting)
	next.placed = true
	next.called <- nil
}

func (p *Places) nextFreshLocked() *list.Element {
	p.turns++
	switch oldest := p.fresh.Back(); {
	case p.turns%overdueEvery == 1 && time.Since(oldest.Value.(*Greeting).since) >= overdueAfter:
		return oldest
	case p.turns%2 == 1:
		return p.fresh.Front()
	}
	at := p.swept
	if at == nil || at.Next() == nil { // as for one that has left
		at = p.fresh.Front()
	}
	for range sweepStep {
		if at = at.Next(); at == nil {
			p.swept = nil
			return p.fresh.Front()
		}
	}
	p.swept = at.Next()
	return at
}

// Waiting returns how many handshakes DropOldest could end.
func (p *Places) Waiting() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.fresh.Len()
}

// DropOldest ends the handshake that has waited longest to begin, if there is one. Its node has most likely dialled again.
func (p *Places) DropOldest() (dropped bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if dropped = p.fresh.Len() > 0; dropped {
		p.dropOldestLocked()
	}
	return dropped
}

func (p *Places) dropOldestLocked() {
	p.fresh.Remove(p.fresh.Back()).(*Greeting).called <- context.Canceled
}
