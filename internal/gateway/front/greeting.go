package front

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// Handshakes that have waited this long to begin get one place in so many, so that a steady stream of newer ones cannot starve them.
const overdueAfter, overdueEvery = 2 * time.Second, 8

// places let only so many handshakes compute at once. So the nodes of a gateway that has gone connect as fast as those
// cores allow, and leave the others to the nodes that are connected.
//
// A handshake that has begun comes first, and then the newest. Those nodes all dial at once, for each of their watches, and
// dial again when a renewal falls due before one of these has finished. So the newest are the renewals. See journal/gateway-faults.md.
type places struct {
	mu           sync.Mutex
	free         int
	begun, fresh list.List // of *greeting, the next first
	turns        int       // that fresh ones have had
}

// A greeting is one handshake. It has a place while it computes, and none while it waits for its peer.
type greeting struct {
	places *places
	over   <-chan struct{}
	since  time.Time
	begun  bool // it has answered its peer

	placed bool       // which the places' lock guards
	called chan error // while it waits
}

func (g *greeting) enter() error {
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

// leave must also follow an enter that has failed.
func (g *greeting) leave() {
	p := g.places
	p.mu.Lock()
	defer p.mu.Unlock()
	if !g.placed {
		return
	}
	g.placed = false
	queue, first := &p.begun, p.begun.Front()
	if oldest := p.fresh.Back(); first == nil && oldest != nil {
		queue, first, p.turns = &p.fresh, p.fresh.Front(), p.turns+1
		if p.turns%overdueEvery == 1 && time.Since(oldest.Value.(*greeting).since) >= overdueAfter {
			first = oldest
		}
	}
	if first == nil {
		p.free++
		return
	}
	next := queue.Remove(first).(*greeting)
	next.placed = true
	next.called <- nil
}

// dropOldest ends the handshake that has waited longest to begin, if there is one. Its node has most likely dialled again.
func (p *places) dropOldest() (dropped bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if dropped = p.fresh.Len() > 0; dropped {
		p.fresh.Remove(p.fresh.Back()).(*greeting).called <- context.Canceled
	}
	return dropped
}
