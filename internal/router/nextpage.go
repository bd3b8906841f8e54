package router

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/router/readroom"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A client that lists in large pages asks for each only when it has received and decoded the last. The router reads it meanwhile.
//
// Invariant: the client gets what a read begun by its call would give. The keys at a revision never change, so only those are
// read early. The call still makes a read of the same range, for its count alone, which gives the header and any error.

const (
	// A client may spread its calls over routers, so pages are read early only after so many in a row came as foreseen.
	leastForeseen = 2
	foreseenFor   = 10 * time.Second

	maxForeseen, maxForeseenRequestBytes = 1024, 4 << 10
)

// nextPages are the calls that a shard's lists are expected to make.
type nextPages struct {
	mu         sync.Mutex
	byRequest  map[string]*nextPage
	spareBytes int
}

type nextPage struct {
	foreseen int // its list's calls in a row, this one included
	expiry   *time.Timer
	early    *earlyPage // may be nil
}

// An earlyPage is a read that nobody has asked for yet.
type earlyPage struct {
	mostBytes int
	cancel    context.CancelFunc
	done      chan struct{} // after which the rest is set

	collected
	room room
	err  error
}

// collectPage is collect for a call that may be one of a list's many.
func (q *query) collectPage(ctx context.Context, room *room) (c collected, err error) {
	if q.pieces != nil || q.op.Limit <= 0 || q.shard.ration != nil {
		return q.collect(ctx, room, maxResponseBytes)
	}
	next, taken := q.shard.nextPages.take(string(etcdwire.EncodeRange(q.op)), nil), false
	if next.early != nil {
		c, taken, err = q.takeEarly(ctx, next.early, room)
	}
	if err == nil && !taken {
		c, err = q.collect(ctx, room, maxResponseBytes)
	}
	if err == nil && c.more && rpc.Size(c.kvs) >= shardapi.PageBytes && room.pass.TryGrow(0) {
		q.shard.nextPages.foresee(q.after(c), next.foreseen, rpc.Size(c.kvs))
	}
	return c, err
}

func (q *query) takeEarly(ctx context.Context, e *earlyPage, room *room) (_ collected, ok bool, _ error) {
	defer e.cancel()
	counting := q.op
	counting.CountOnly = true
	now := q.shard.readPage(ctx, q.ticket, shardclient.Read{Op: shardapi.OpRange, Body: etcdwire.EncodeRange(counting), Linearizable: !q.op.Serializable})
	if now.err != nil {
		return collected{}, false, now.err
	}
	select {
	case <-e.done:
	case <-ctx.Done():
		return collected{}, false, ctx.Err()
	}
	if e.err != nil || !room.pass.TryHold(rpc.Size(e.kvs)) {
		return collected{}, false, nil
	}
	e.revision, room.buffers = now.revision, append(room.buffers, e.room.buffers...)
	return e.collected, true, nil
}

// after returns the query with which kube-apiserver goes on from a page.
func (q *query) after(c collected) *query {
	var last etcdwire.KeyValue
	for i := len(c.kvs) - 1; last.Key == nil && i >= 0; i-- {
		for rest, err := c.kvs[i], error(nil); len(rest) > 0 && err == nil; {
			rest, err = last.ParseNext(rest)
		}
	}
	op := q.op
	op.Key, op.End, op.Revision = slices.Concat(last.Key, []byte{0}), bytes.Clone(op.End), cmp.Or(max(op.Revision, 0), c.revision)
	return &query{claim: claim{shard: q.shard, ticket: q.ticket}, op: op, pinned: true}
}

// foresee notes a call that should come, and begins its read if that is likely to be wanted and to fit.
func (n *nextPages) foresee(q *query, foreseen, lastBytes int) {
	request := string(etcdwire.EncodeRange(q.op))
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.byRequest) == maxForeseen || len(request) > maxForeseenRequestBytes || n.byRequest[request] != nil {
		return
	}
	p := &nextPage{foreseen: foreseen + 1}
	if most := lastBytes + lastBytes/4 + stripesAheadBytes; foreseen >= leastForeseen && most <= n.spareBytes {
		n.spareBytes, p.early = n.spareBytes-most, q.readEarly(most)
	}
	n.byRequest[request], p.expiry = p, time.AfterFunc(foreseenFor, func() {
		if e := n.take(request, p).early; e != nil {
			e.cancel()
		}
	})
}

func (q *query) readEarly(mostBytes int) *earlyPage {
	ctx, cancel := context.WithCancel(context.Background())
	e := &earlyPage{mostBytes: mostBytes, cancel: cancel, done: make(chan struct{}), room: room{pass: readroom.NewPool(math.MaxInt32).Empty(q.ticket)}}
	go func() {
		defer close(e.done)
		e.collected, e.err = q.collect(ctx, &e.room, mostBytes)
	}()
	return e
}

// take removes what was foreseen for a request, which is zero if nothing was. Unless only is nil, it must be that.
func (n *nextPages) take(request string, only *nextPage) nextPage {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := n.byRequest[request]
	if p == nil || only != nil && p != only {
		return nextPage{}
	}
	delete(n.byRequest, request)
	if p.expiry.Stop(); p.early != nil {
		n.spareBytes += p.early.mostBytes
	}
	return *p
}
