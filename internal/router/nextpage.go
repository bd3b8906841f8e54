package router

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/router/readroom"
	"example.com/keyspace.git/internal/router/stripes"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A client that lists in large pages asks for each only when it has received and decoded the last. The router reads it meanwhile.
//
// kube-apiserver has two routers, and calls them in turn. Each then gets every other page, and finds where its next one
// begins by reading the keys of the page between.
//
// Invariant: the client gets what a read begun by its call would give. The keys at a revision never change, so only those are
// read early. The call still makes a read of the same range, for its count alone, which gives the header and any error.

const (
	// A client may spread its calls over routers, so pages are read early only after so many in a row came as foreseen.
	leastForeseen = 2
	foreseenFor   = 10 * time.Second

	// The keys of a page are worth reading for that if it has so many bytes.
	leastAlternatedBytes = 8 << 20

	maxForeseen, maxForeseenRequestBytes = 1024, 4 << 10
)

// nextPages are the calls that a shard's lists are expected to make.
type nextPages struct {
	mu         sync.Mutex
	byRequest  map[string]*nextPage
	spareBytes int
}

type nextPage struct {
	stride   int // 1 if it follows this router's last page, or 2 if another router has one between
	foreseen int // its list's calls in a row with that stride, this one included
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
	size := rpc.Size(c.kvs)
	if err != nil || !c.more || size < shardapi.PageBytes || !room.pass.TryGrow(0) {
		return c, err
	}
	following := q.after(c)
	q.shard.nextPages.foresee(following, next.followedBy(1), size)
	if next.stride != 1 && size >= leastAlternatedBytes && c.count/2 > q.op.Limit {
		go following.foreseePageAfter(next.followedBy(2), size)
	}
	return c, nil
}

// followedBy returns what is foreseen of a later call, when this one has come.
func (p nextPage) followedBy(stride int) *nextPage {
	if p.stride != stride {
		return &nextPage{stride: stride, foreseen: 1}
	}
	return &nextPage{stride: stride, foreseen: p.foreseen + 1}
}

// foreseePageAfter is for a query that will probably go to another router.
func (q *query) foreseePageAfter(p *nextPage, lastBytes int) {
	ctx, cancel := context.WithTimeout(context.Background(), foreseenFor)
	defer cancel()
	keys, room := *q, ownRoom(q.ticket)
	defer room.leave()
	keys.op.KeysOnly = true
	c, err := keys.collect(ctx, &room, lastBytes/4)
	if err == nil && c.more {
		q.shard.nextPages.foresee(q.after(c), p, lastBytes)
	}
}

// ownRoom is for a read that no call waits for, and whose size is bounded otherwise.
func ownRoom(ticket admission.Ticket) room {
	return room{pass: readroom.NewPool(math.MaxInt32).Empty(ticket)}
}

func (q *query) takeEarly(ctx context.Context, e *earlyPage, room *room) (_ collected, ok bool, _ error) {
	defer e.cancel()
	now := q.readCount(ctx)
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

// readCount reads the query's count alone. Its revision has been read before, so stripes can be asked while the ordering group is.
func (q *query) readCount(ctx context.Context) page {
	counting := q.op
	counting.CountOnly = true
	read := shardclient.Read{Op: shardapi.OpRange, Body: etcdwire.EncodeRange(counting), Linearizable: !q.op.Serializable}
	if read.Linearizable && stripes.Count(q.shard.client) > 0 {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		counted, s, ticket := make(chan page, 1), q.shard, q.ticket
		pinned := shardclient.Read{Op: read.Op, Body: read.Body, MinRevision: q.op.Revision}
		go func() { counted <- s.readPage(ctx, ticket, pinned) }()
		if now, readable := stripes.CheckRevision(ctx, s.client, q.op.Revision); readable {
			p := <-counted
			p.revision = now.Revision
			return p
		}
	}
	return q.shard.readPage(ctx, q.ticket, read)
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
func (n *nextPages) foresee(q *query, p *nextPage, lastBytes int) {
	request := string(etcdwire.EncodeRange(q.op))
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.byRequest) == maxForeseen || len(request) > maxForeseenRequestBytes || n.byRequest[request] != nil {
		return
	}
	if most := lastBytes + lastBytes/4 + stripesAheadBytes; p.foreseen > leastForeseen && most <= n.spareBytes {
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
	e := &earlyPage{mostBytes: mostBytes, cancel: cancel, done: make(chan struct{}), room: ownRoom(q.ticket)}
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
