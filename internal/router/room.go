package router

import (
	"context"
	"errors"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/router/readroom"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	// A reply of up to freeReplyBytes needs no room. The port's own limit bounds those.
	freeReplyBytes = 64 << 10
	// maxReadAttempts bounds how often want of room, or compaction, can make a read start again.
	maxReadAttempts = 4
)

var errStartAgain = errors.New("the read must start again")

// A room is what one read holds of a pool's memory.
//
// A range in key order asks for room before each page. Any other reply comes in
// one piece, of a size that only its arrival tells. If there is no room for it
// then, it is dropped, and the read waits for that much and starts again.
type room struct {
	pool    *readroom.Pool
	ticket  admission.Ticket
	pass    *readroom.Pass // nil until it holds anything
	pieces  int            // the bytes of the replies that came in one piece
	buffers []*link.Buffer
}

// fit takes in a reply that came in one piece.
func (r *room) fit(bytes int) error {
	if r.pieces += bytes; r.pass == nil {
		if r.pieces <= freeReplyBytes {
			return nil
		}
		r.pass = r.pool.Empty(r.ticket)
	}
	if !r.pass.TryHold(r.pieces) {
		return errStartAgain
	}
	return nil
}

// hold corrects the room to what the read holds: its pieces, and so many bytes of pages.
func (r *room) hold(pages int) {
	if r.pass != nil {
		r.pass.Hold(r.pieces + pages)
	}
}

// grow waits for room for a list's next step.
func (r *room) grow(ctx context.Context, bytes int) error {
	patient, cancel := context.WithTimeout(ctx, mostPageWait)
	defer cancel()
	err := r.pass.Grow(patient, bytes)
	if err != nil && ctx.Err() == nil {
		return outcome{shardapi.Refused, crowdedRetryAfter}
	}
	return err
}

// keep has a buffer, which may be nil, recycled when the room is left.
func (r *room) keep(b *link.Buffer) {
	if b != nil {
		r.buffers = append(r.buffers, b)
	}
}

func (r *room) leave() {
	for _, b := range r.buffers {
		b.Recycle()
	}
	if r.pass != nil {
		r.pass.Leave()
	}
}

// serveRead is serve for a call whose answer may be large. It waits for the expected bytes before it reads.
func (c claim) serveRead(call *rpc.Call, pool *readroom.Pool, expected int, read func(context.Context, *room) (response, error)) {
	if expected == 0 {
		c.serveInTurn(call, func(ctx context.Context) (response, error) { return c.readInRoom(ctx, call, pool, nil, 0, read) })
	} else if c.startServing(call) {
		c.readWhenThereIsRoom(call, pool, expected, read)
	}
}

// readWhenThereIsRoom answers a call for which startServing has been called.
func (c claim) readWhenThereIsRoom(call *rpc.Call, pool *readroom.Pool, expected int, read func(context.Context, *room) (response, error)) {
	who := reader{conn: call.Peer().ID}
	c.shard.readers.begin(who)
	pool.Ask(c.ticket, expected, func(pass *readroom.Pass, err error) {
		var r response
		if err == nil {
			c.left = time.Now()
			r, err = c.readInRoom(call.Context(), call, pool, pass, expected, read)
		}
		c.shard.readers.end(who)
		c.answer(call, r, err)
	})
}

// serveInTurn is serve for a small read. Only so many run at once,
// since other flows would wait behind all of their replies, and renewals behind all of their goroutines.
func (c claim) serveInTurn(call *rpc.Call, work func(context.Context) (response, error)) {
	turns := c.shard.gets
	if c.prompt {
		turns = c.shard.promptGets
	}
	if c.startServing(call) {
		turns.of(c.key).Ask(c.ticket, 1, func(turn *readroom.Pass, err error) {
			var r response
			if err == nil {
				c.left = time.Now()
				r, err = work(call.Context())
				turn.Leave()
			}
			c.answer(call, r, err)
		})
	}
}

// readInRoom takes over pass, which holds the expected bytes, or is nil if there are none.
func (c *claim) readInRoom(ctx context.Context, call *rpc.Call, pool *readroom.Pool, pass *readroom.Pass, expected int, read func(context.Context, *room) (response, error)) (response, error) {
	readers, who := c.shard.readers, reader{conn: call.Peer().ID}
	for attempt := 1; ; attempt++ {
		room := &room{pool: pool, ticket: c.ticket, pass: pass}
		r, err := response{}, ctx.Err()
		if err == nil && pass != nil {
			pass.SendsTo(who.conn)
			err = readers.check(who)
		}
		if err == nil {
			r, err = read(ctx, room)
		}
		if err == nil {
			if r.sent = room.leave; room.pass != nil {
				sent := readers.sending(who, call.Backlog(), rpc.Size(r.parts))
				r.sent = func() { sent(); room.leave() }
			}
			return r, nil
		}
		if room.leave(); !errors.Is(err, errStartAgain) {
			return response{}, err
		}
		if attempt == maxReadAttempts {
			return response{}, outcome{shardapi.Refused, crowdedRetryAfter}
		}
		expected = max(expected, room.pieces)
		readers.begin(who)
		pass, err = pool.Enter(ctx, c.ticket, expected)
		if readers.end(who); err != nil {
			return response{}, err
		}
	}
}

// serveWhole is serveRead for an answer that comes in one piece.
func (c claim) serveWhole(call *rpc.Call, bulk bool, read func(context.Context, *room) (response, error)) {
	expected := 0
	if bulk {
		expected = shardapi.PageBytes
	}
	c.serveRead(call, c.shard.lists, expected, func(ctx context.Context, room *room) (response, error) {
		r, err := read(ctx, room)
		if err == nil {
			err = room.fit(rpc.Size(r.parts))
		}
		if err == nil {
			room.hold(0)
		}
		return r, err
	})
}
