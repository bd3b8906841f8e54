package fanout

import (
	"context"
	"math"
	"slices"
	"sync/atomic"

	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// barrierReaders barriers may be read at once, so that a request seldom waits for one that began before it.
const barrierReaders = 4

// A barrier is one linearizable read of the shard's revision, shared by all the
// requests that arrived before it began. It is retried until it succeeds.
type barrier struct {
	revision, compacted int64 // set before read is
	movedOut            bool  // likewise

	read milestone
	fed  milestone // the feed has reached revision, or has nobody to feed

	overtaken bool // a pass has alarmed those that wait for fed; guarded by Hub.mu
}

type milestone struct {
	reached atomic.Bool
	waiting []*stream // guarded by Hub.nextMu until the barrier begins
}

func (m *milestone) announce() {
	m.reached.Store(true)
	for _, s := range m.waiting {
		s.conn.Wake()
	}
	m.waiting = nil
}

// awaitRevision returns a barrier that begins after this call, and wakes s once it is read.
func (h *Hub) awaitRevision(s *stream) *barrier {
	return h.await(s, func(b *barrier) *milestone { return &b.read })
}

// awaitFeed is like awaitRevision, but wakes s once the barrier is fed.
func (h *Hub) awaitFeed(s *stream) *barrier {
	return h.await(s, func(b *barrier) *milestone { return &b.fed })
}

func (h *Hub) await(s *stream, of func(*barrier) *milestone) *barrier {
	h.nextMu.Lock()
	defer h.nextMu.Unlock()
	if h.nextBarrier == nil {
		h.nextBarrier = new(barrier)
		h.barrierWork.send()
	}
	if m := of(h.nextBarrier); len(m.waiting) == 0 || m.waiting[len(m.waiting)-1] != s {
		m.waiting = append(m.waiting, s)
	}
	return h.nextBarrier
}

// readBarrier reports false if nobody waits for one.
func (h *Hub) readBarrier(ctx context.Context) bool {
	h.nextMu.Lock()
	b := h.nextBarrier
	h.nextBarrier = nil
	h.nextMu.Unlock()
	if b == nil {
		return false
	}

	// A request for no changes at all still tells the revision and how far it is compacted.
	body := shardapi.ChangesRequest{From: math.MaxInt64}.Append(nil)
	for {
		reply, _ := h.options.Source.Borrow(ctx, shardclient.Read{Op: shardapi.OpChanges, Body: body, Linearizable: true})
		if c, err := shardapi.ParseChanges(reply.Body); reply.Code == shardapi.OK && err == nil {
			b.revision, b.compacted = reply.Revision, c.Compacted
			if b.movedOut, err = h.movedOut(ctx, c.Compacted); err == nil && h.options.EndStale != nil {
				err = h.options.EndStale(ctx)
			}
			if err == nil {
				break
			}
		}
		h.dropEndedWaiters()
		if !pause.For(ctx, retryPause) {
			return false
		}
	}

	h.mu.Lock()
	h.known = max(h.known, b.revision)
	if len(b.fed.waiting) > 0 {
		h.unfed = append(h.unfed, b)
	}
	fed := h.takeFedLocked()
	h.serveUnfedLocked()
	h.mu.Unlock()
	b.read.announce()
	announceFed(fed)
	return true
}

// movedOut asks only once for each compaction. A shard that moves out ends its watches with one.
func (h *Hub) movedOut(ctx context.Context, compacted int64) (bool, error) {
	if h.options.MoveState == nil || h.presentAt.Load() == compacted {
		return false, nil
	}
	state, err := h.options.MoveState(ctx)
	moved := state.MovedOut()
	if err == nil && !moved {
		h.opening.Store(new(state.Run.Opening()))
		h.presentAt.Store(compacted)
	} else if err == nil {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.goneAt = max(h.goneAt, compacted)
	}
	return moved, err
}

// dropEndedWaiters keeps streams that come and go during an outage from piling up.
func (h *Hub) dropEndedWaiters() {
	ended := func(s *stream) bool { return s.ctx.Err() != nil }
	h.nextMu.Lock()
	defer h.nextMu.Unlock()
	if b := h.nextBarrier; b != nil {
		b.read.waiting = slices.DeleteFunc(b.read.waiting, ended)
		b.fed.waiting = slices.DeleteFunc(b.fed.waiting, ended)
	}
}

// takeFedLocked removes and returns the barriers that need the feed no longer.
func (h *Hub) takeFedLocked() []*barrier {
	n := 0
	for n < len(h.unfed) && (h.unfed[n].revision <= h.head || h.interests.size == 0) {
		n++
	}
	fed := h.unfed[:n:n]
	h.unfed = h.unfed[n:]
	return fed
}

func announceFed(barriers []*barrier) {
	for _, b := range barriers {
		b.fed.announce()
	}
}
