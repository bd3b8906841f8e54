// Package readroom bounds the router memory that large reads hold, and lets waiting ones in fairly.
package readroom

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
)

const sweepEvery = 250 * time.Millisecond

// A Gate bounds the memory that large reads hold, and lets waiting ones in by
// level and flow. Each flow is billed for the bytes that it really read.
//
// A read's size is not known when it enters, and reads that all wait to grow
// would deadlock. So one at a time may leave the account and grow freely: the
// bound is the capacity plus one response, and a quarter more for flows that hold little.
type Gate struct {
	capacity int
	epoch    time.Time

	mu        sync.Mutex
	held      int
	byFlow    map[admission.Flow]int // what each holds
	entering  *admission.Queue[*Pass]
	growing   []*Pass // in order of arrival
	unbounded *Pass
	sweeping  bool // a timer is set to look for those that have waited too long
}

// A Pass is the right to hold some bytes. It belongs to one goroutine at a time.
type Pass struct {
	gate   *Gate
	ticket admission.Ticket
	held   int
	wanted int // while it waits
	left   bool
	wake   chan error
	then   func(*Pass, error) // in place of wake, until Ask has been answered
}

// NewGate returns a gate for capacity bytes.
func NewGate(capacity int) *Gate {
	return &Gate{capacity: capacity, epoch: time.Now(), byFlow: map[admission.Flow]int{}, entering: admission.NewQueue[*Pass]()}
}

// Enter waits for room for a read's first step, of up to the given size. It
// fails with a *RefusedError or the context's error.
func (g *Gate) Enter(ctx context.Context, t admission.Ticket, bytes int) (*Pass, error) {
	p := &Pass{gate: g, ticket: t, wanted: bytes, wake: make(chan error, 1)}
	if err := g.push(p); err != nil {
		return nil, err
	}
	if err := p.wait(ctx); err != nil {
		p.Leave()
		return nil, err
	}
	return p, nil
}

// Ask is Enter with no goroutine to wait in, since the stacks of a storm of reads would slow every collection.
// It calls then once: with a pass, on a goroutine of its own, or with a *RefusedError, and then it must not block.
func (g *Gate) Ask(t admission.Ticket, bytes int, then func(*Pass, error)) {
	if err := g.push(&Pass{gate: g, ticket: t, wanted: bytes, wake: make(chan error, 1), then: then}); err != nil {
		then(nil, err)
	}
}

func (g *Gate) push(p *Pass) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if p.modestLocked(p.wanted) {
		p.grantLocked()
		return nil
	}
	retryAfter, ok := g.entering.Push(time.Since(g.epoch), p.ticket, p)
	g.admitLocked()
	switch {
	case ok:
	case g.held < g.capacity: // so nobody waits, and a refusal would only waste the room
		p.grantLocked()
	default:
		return &admission.RefusedError{RetryAfter: retryAfter}
	}
	return nil
}

// modestLocked reports whether a pass may have more whatever others hold, since they may be slow to give it back.
func (p *Pass) modestLocked(more int) bool {
	g := p.gate
	return g.byFlow[p.ticket.Flow]+more <= g.capacity/32 && g.held+more <= g.capacity+g.capacity/4
}

// Empty returns a pass that holds nothing yet.
func (g *Gate) Empty(t admission.Ticket) *Pass {
	return &Pass{gate: g, ticket: t, wake: make(chan error, 1)}
}

// TryHold has the pass hold at least so many bytes, unless others have filled the gate. The flow pays either way.
func (p *Pass) TryHold(bytes int) bool {
	g := p.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if bytes > p.held && g.unbounded != p && g.held-p.held >= g.capacity && !p.modestLocked(bytes-p.held) {
		g.entering.Charge(admission.Ticket{Level: p.ticket.Level, Flow: p.ticket.Flow, Cost: bytes - p.held})
		return false
	}
	p.holdLocked(max(p.held, bytes))
	return true
}

// TryGrow adds bytes that the read could do without, if the gate has plenty to spare.
func (p *Pass) TryGrow(bytes int) bool {
	g := p.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	spare := g.unbounded == p || g.held+bytes <= g.capacity/2
	if spare {
		p.holdLocked(p.held + bytes)
	}
	return spare
}

// Grow waits for room for a further step. It fails only with the context's
// error, after which the pass is good for nothing but Leave.
func (p *Pass) Grow(ctx context.Context, bytes int) error {
	g := p.gate
	g.mu.Lock()
	p.wanted = bytes
	g.growing = append(g.growing, p)
	g.admitLocked()
	g.mu.Unlock()
	return p.wait(ctx)
}

// Hold corrects the pass to the bytes that the read really holds, without waiting.
func (p *Pass) Hold(bytes int) {
	g := p.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	p.holdLocked(bytes)
	g.admitLocked()
}

// Leave gives the bytes back, and bills the flow for them. A second call does nothing.
func (p *Pass) Leave() {
	g := p.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	g.entering.Charge(admission.Ticket{Level: p.ticket.Level, Flow: p.ticket.Flow, Cost: p.held})
	p.holdLocked(0)
	p.left = true
	if g.unbounded == p {
		g.unbounded = nil
	}
	g.admitLocked()
}

func (p *Pass) holdLocked(bytes int) {
	if p.gate.unbounded != p {
		p.gate.held += bytes - p.held
	}
	byFlow, flow := p.gate.byFlow, p.ticket.Flow
	if byFlow[flow] += bytes - p.held; byFlow[flow] == 0 {
		delete(byFlow, flow)
	}
	p.held = bytes
}

func (p *Pass) grantLocked() {
	p.holdLocked(p.held + p.wanted)
	if then := p.then; then != nil {
		p.then = nil
		go then(p, nil)
	} else {
		p.wake <- nil
	}
}

func (p *Pass) wait(ctx context.Context) error {
	select {
	case err := <-p.wake:
		return err
	default:
	}
	select {
	case err := <-p.wake:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// admitLocked serves the reads that have begun before new ones, but keeps half
// the capacity from them, so that small reads still pass beside huge ones.
func (g *Gate) admitLocked() {
	g.growing = slices.DeleteFunc(g.growing, func(p *Pass) bool {
		if p.left {
			return true
		}
		if p.modestLocked(p.wanted) {
			p.grantLocked()
			return true
		}
		if g.held+p.wanted > g.capacity/2 && g.unbounded == nil {
			g.held -= p.held
			g.unbounded = p
		}
		fits := g.unbounded == p || g.held+p.wanted <= g.capacity/2
		if fits {
			p.grantLocked()
		}
		return fits
	})
	now := time.Since(g.epoch)
	for g.held < g.capacity {
		p, ok := g.entering.Pop(now)
		if !ok {
			break
		}
		if !p.left {
			p.grantLocked()
		}
	}
	g.shedLocked(now)
}

func (g *Gate) shedLocked(now time.Duration) {
	var asked []*Pass
	g.entering.Shed(now, func(p *Pass, retryAfter time.Duration) {
		if p.wake <- (&admission.RefusedError{RetryAfter: retryAfter}); p.then != nil {
			asked = append(asked, p)
		}
	})
	if len(asked) > 0 {
		go func(asked []*Pass) {
			for _, p := range asked {
				p.then(nil, <-p.wake)
			}
		}(asked)
	}
	// With every holder stuck, nothing else would notice that a read has waited too long.
	if !g.sweeping && g.entering.Len() > 0 {
		g.sweeping = true
		time.AfterFunc(sweepEvery, func() {
			g.mu.Lock()
			defer g.mu.Unlock()
			g.sweeping = false
			g.admitLocked()
		})
	}
}
