// Package readroom bounds the router memory that large reads hold, and lets waiting ones in fairly.
package readroom

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
)

const (
	sweepEvery = 250 * time.Millisecond
	// An unbounded read that has not grown for slowAfter most likely waits for its client.
	slowAfter = time.Second
	// So many reads may be unbounded at once, in all and of one flow.
	mostUnbounded, mostUnboundedOfFlow = 4, 2
)

// A Pool bounds the memory that large reads hold, and lets waiting ones in by
// level and flow. Each flow is billed for the bytes that it really read.
//
// A read's size is not known when it enters, and reads that all wait to grow would deadlock. So one read
// at a time may grow without counting against the capacity. A few more may while those wait for slow clients.
// The real bound is thus the capacity plus mostUnbounded responses, and a quarter more for flows that hold little.
type Pool struct {
	capacity int
	epoch    time.Time

	mu        sync.Mutex
	held      int
	byFlow    map[admission.Flow]int // what each holds
	entering  *admission.Queue[*Pass]
	growing   []*Pass // in order of arrival
	unbounded []*Pass
	sweeping  bool // a timer is set to look for those that have waited too long
}

// A Pass is the right to hold some bytes. It belongs to one goroutine at a time.
type Pass struct {
	pool      *Pool
	ticket    admission.Ticket
	held      int
	wanted    int // while it waits
	left      bool
	conn      uint64 // its client's connection, or 0
	unbounded bool
	grewAt    time.Time // while unbounded
	wake      chan error
	then      func(*Pass, error) // in place of wake, until Ask has been answered
}

// NewPool returns a pool for capacity bytes.
func NewPool(capacity int) *Pool {
	return &Pool{capacity: capacity, epoch: time.Now(), byFlow: map[admission.Flow]int{}, entering: admission.NewQueue[*Pass]()}
}

// Enter waits for room for a read's first step, of up to the given size. It
// fails with a *RefusedError or the context's error.
func (pool *Pool) Enter(ctx context.Context, t admission.Ticket, bytes int) (*Pass, error) {
	pass := &Pass{pool: pool, ticket: t, wanted: bytes, wake: make(chan error, 1)}
	if err := pool.push(pass); err != nil {
		return nil, err
	}
	if err := pass.wait(ctx); err != nil {
		pass.Leave()
		return nil, err
	}
	return pass, nil
}

// Ask is Enter with no goroutine to wait in, since the stacks of a storm of reads would slow every collection.
// It calls then once: with a pass, on a goroutine of its own, or with a *RefusedError, and then it must not block.
func (pool *Pool) Ask(t admission.Ticket, bytes int, then func(*Pass, error)) {
	if err := pool.push(&Pass{pool: pool, ticket: t, wanted: bytes, wake: make(chan error, 1), then: then}); err != nil {
		then(nil, err)
	}
}

func (pool *Pool) push(pass *Pass) error {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	if pass.modestLocked(pass.wanted) {
		pass.grantLocked()
		return nil
	}
	retryAfter, ok := pool.entering.Push(time.Since(pool.epoch), pass.ticket, pass)
	pool.admitLocked()
	switch {
	case ok:
	case pool.held < pool.capacity: // so nobody waits, and a refusal would only waste the room
		pass.grantLocked()
	default:
		return &admission.RefusedError{RetryAfter: retryAfter}
	}
	return nil
}

// modestLocked reports whether the pass's flow holds so little that it may take more even from a full pool.
// It should not have to wait for large readers, which may be slow to give memory back.
func (pass *Pass) modestLocked(more int) bool {
	pool := pass.pool
	return pool.byFlow[pass.ticket.Flow]+more <= pool.capacity/32 && pool.held+more <= pool.capacity+pool.capacity/4
}

// withinShareLocked reports whether the pass may grow into the pool's third quarter, since its flow has less than an equal share of the first half.
func (pass *Pass) withinShareLocked() bool {
	pool := pass.pool
	return (pool.byFlow[pass.ticket.Flow]+pass.wanted)*max(len(pool.byFlow), 1) <= pool.capacity/2 && pool.held+pass.wanted <= pool.capacity/4*3
}

// mayBeUnboundedLocked reports whether the reads that are unbounded already are few, and all wait for other clients.
func (pass *Pass) mayBeUnboundedLocked() bool {
	ofFlow := 0
	for _, other := range pass.pool.unbounded {
		if other.conn == pass.conn || time.Since(other.grewAt) < slowAfter {
			return false
		}
		if other.ticket.Flow == pass.ticket.Flow {
			ofFlow++
		}
	}
	return len(pass.pool.unbounded) < mostUnbounded && ofFlow < mostUnboundedOfFlow
}

// SendsTo names the connection that the read is for, so that it need not wait for another which is slow.
func (pass *Pass) SendsTo(conn uint64) {
	pass.pool.mu.Lock()
	defer pass.pool.mu.Unlock()
	pass.conn = conn
}

// Full reports whether a read that entered now might have to wait.
func (pool *Pool) Full() bool {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	return pool.held >= pool.capacity
}

// Empty returns a pass that holds nothing yet.
func (pool *Pool) Empty(t admission.Ticket) *Pass {
	return &Pass{pool: pool, ticket: t, wake: make(chan error, 1)}
}

// TryHold has the pass hold at least so many bytes, unless others have filled the pool. The flow pays either way.
func (pass *Pass) TryHold(bytes int) bool {
	pool := pass.pool
	pool.mu.Lock()
	defer pool.mu.Unlock()
	if bytes > pass.held && !pass.unbounded && pool.held-pass.held >= pool.capacity && !pass.modestLocked(bytes-pass.held) {
		pool.entering.Charge(admission.Ticket{Level: pass.ticket.Level, Flow: pass.ticket.Flow, Cost: bytes - pass.held})
		return false
	}
	pass.holdLocked(max(pass.held, bytes))
	return true
}

// TryGrow adds bytes that the read could do without, if the pool has plenty to spare.
func (pass *Pass) TryGrow(bytes int) bool {
	pool := pass.pool
	pool.mu.Lock()
	defer pool.mu.Unlock()
	spare := pass.unbounded || pool.held+bytes <= pool.capacity/2
	if spare {
		pass.holdLocked(pass.held + bytes)
	}
	return spare
}

// Grow waits for room for a further step. It fails only with the context's
// error, after which the pass is good for nothing but Leave.
func (pass *Pass) Grow(ctx context.Context, bytes int) error {
	pool := pass.pool
	pool.mu.Lock()
	pass.wanted = bytes
	pool.growing = append(pool.growing, pass)
	pool.admitLocked()
	pool.mu.Unlock()
	return pass.wait(ctx)
}

// Hold corrects the pass to the bytes that the read really holds, without waiting.
func (pass *Pass) Hold(bytes int) {
	pool := pass.pool
	pool.mu.Lock()
	defer pool.mu.Unlock()
	pass.holdLocked(bytes)
	pool.admitLocked()
}

// Leave gives the bytes back, and bills the flow for them. A second call does nothing.
func (pass *Pass) Leave() {
	pool := pass.pool
	pool.mu.Lock()
	defer pool.mu.Unlock()
	pool.entering.Charge(admission.Ticket{Level: pass.ticket.Level, Flow: pass.ticket.Flow, Cost: pass.held})
	pass.holdLocked(0)
	pass.left = true
	if pass.unbounded {
		pass.unbounded, pool.unbounded = false, slices.DeleteFunc(pool.unbounded, func(p *Pass) bool { return p == pass })
	}
	pool.admitLocked()
}

func (pass *Pass) holdLocked(bytes int) {
	if !pass.unbounded {
		pass.pool.held += bytes - pass.held
	} else if bytes > pass.held {
		pass.grewAt = time.Now()
	}
	byFlow, flow := pass.pool.byFlow, pass.ticket.Flow
	if byFlow[flow] += bytes - pass.held; byFlow[flow] == 0 {
		delete(byFlow, flow)
	}
	pass.held = bytes
}

func (pass *Pass) grantLocked() {
	pass.holdLocked(pass.held + pass.wanted)
	if then := pass.then; then != nil {
		pass.then = nil
		go then(pass, nil)
	} else {
		pass.wake <- nil
	}
}

func (pass *Pass) wait(ctx context.Context) error {
	select {
	case err := <-pass.wake:
		return err
	default:
	}
	select {
	case err := <-pass.wake:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// admitLocked serves the reads that have begun before new ones, but keeps half
// the capacity from them, so that small reads still pass beside huge ones.
func (pool *Pool) admitLocked() {
	pool.growing = slices.DeleteFunc(pool.growing, func(pass *Pass) bool {
		if pass.left {
			return true
		}
		if pass.modestLocked(pass.wanted) || pass.withinShareLocked() {
			pass.grantLocked()
			return true
		}
		if pool.held+pass.wanted > pool.capacity/2 && pass.mayBeUnboundedLocked() {
			pool.held -= pass.held
			pass.unbounded, pool.unbounded = true, append(pool.unbounded, pass)
		}
		fits := pass.unbounded || pool.held+pass.wanted <= pool.capacity/2
		if fits {
			pass.grantLocked()
		}
		return fits
	})
	now := time.Since(pool.epoch)
	for pool.held < pool.capacity {
		pass, ok := pool.entering.Pop(now)
		if !ok {
			break
		}
		if !pass.left {
			pass.grantLocked()
		}
	}
	pool.shedLocked(now)
}

func (pool *Pool) shedLocked(now time.Duration) {
	var asked []*Pass
	pool.entering.Shed(now, func(pass *Pass, retryAfter time.Duration) {
		if pass.wake <- (&admission.RefusedError{RetryAfter: retryAfter}); pass.then != nil {
			asked = append(asked, pass)
		}
	})
	if len(asked) > 0 {
		go func(asked []*Pass) {
			for _, pass := range asked {
				pass.then(nil, <-pass.wake)
			}
		}(asked)
	}
	// With every holder stuck, nothing else would notice that a read has waited too long.
	if !pool.sweeping && pool.entering.Len()+len(pool.growing) > 0 {
		pool.sweeping = true
		time.AfterFunc(sweepEvery, func() {
			pool.mu.Lock()
			defer pool.mu.Unlock()
			pool.sweeping = false
			pool.admitLocked()
		})
	}
}
