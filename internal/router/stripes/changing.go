package stripes

import (
	"context"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A router that has no answer from the old stripes hears of the switch within this time.
const switchLookEvery = 25 * time.Millisecond

// Changing is the client of a shard whose stripes are changing: see shardapi.Edition. It uses the old edition until it hears
// of the switch. The new one has the same history, so it can answer any read, and it gets each write that the old one says has not run.
type Changing struct {
	old  Shard
	next *Client

	before   context.Context // ends at the switch
	switchTo context.CancelFunc
	looking  sync.WaitGroup
}

func newChanging(old Shard, next *Client) *Changing {
	c := &Changing{old: old, next: next}
	c.before, c.switchTo = context.WithCancel(next.ctx)
	if striped, ok := old.(*Client); ok {
		striped.changing = c
	}
	c.looking.Go(func() {
		for wait := time.Duration(0); pause.For(c.before, wait); wait = switchLookEvery {
			c.look(c.before, false)
		}
	})
	return c
}

// look asks the ordering group whether it has switched.
func (c *Changing) look(ctx context.Context, linearizable bool) shardapi.Code {
	reply := c.next.order.Read(ctx, shardclient.Read{Op: shardapi.OpEditions, Linearizable: linearizable})
	if e, err := shardapi.ParseEditions(reply.Body); reply.Code == shardapi.OK && err == nil && e.Serving.Number >= c.next.edition {
		c.switchTo()
	}
	return reply.Code
}

// Editions returns the clients of a shard's stripes, and of its spares or nil.
func Editions(s Shard) (first, next Shard) {
	if c, ok := s.(*Changing); ok {
		return c.old, c.next
	}
	return s, nil
}

// Serving returns the client of the edition that serves, as far as is known. It never blocks.
func Serving(s Shard) Shard {
	switch c, ok := s.(*Changing); {
	case !ok:
		return s
	case c.switched():
		return c.next
	default:
		return c.old
	}
}

func (c *Changing) switched() bool { return c.before.Err() != nil }

// Close ends all connections and answers every write that is still waiting.
func (c *Changing) Close() {
	c.old.Close()
	c.next.Close()
	c.looking.Wait()
}

// View is that of the edition that serves.
func (c *Changing) View() shardclient.View { return Serving(c).View() }

// QueueStats are those of the edition that serves.
func (c *Changing) QueueStats() [admission.Levels]admission.LevelStats {
	return Serving(c).QueueStats()
}

// Stalled is the Client's.
func (c *Changing) Stalled(r shardapi.KeyRange) bool {
	striped, ok := Serving(c).(*Client)
	return ok && striped.Stalled(r)
}

// Submit starts a write. It never blocks, and may call Done before it returns.
func (c *Changing) Submit(w *session.Write) {
	if c.switched() {
		c.next.Submit(w)
		return
	}
	if w.Began.IsZero() {
		w.Began = time.Now()
	}
	w.Caller = &forwarder{w.Caller, c, w}
	c.old.Submit(w)
}

// A forwarder stands for the caller of a write to the old edition.
type forwarder struct {
	session.Caller
	shard *Changing
	write *session.Write
}

// Done passes the write on if it has not run.
func (f *forwarder) Done(reply shardapi.Reply) {
	if f.write.Caller = f.Caller; reply.Code != shardapi.Restriped {
		f.Caller.Done(reply)
		return
	}
	f.shard.switchTo()
	f.shard.next.Submit(f.write)
}

// Do submits a write and waits for its outcome. Those that go to every stripe may be repeated.
func (c *Changing) Do(ctx context.Context, op shardapi.Op, body []byte, ticket admission.Ticket) shardapi.Reply {
	if op != shardapi.OpAdvise && op != shardapi.OpStep {
		return shardclient.Await(ctx, c.Submit, op, body, ticket)
	}
	if !c.switched() {
		if reply := c.vetted(ctx, c.old.Do(ctx, op, body, ticket)); reply.Code != shardapi.Restriped {
			return reply
		}
	}
	return c.next.Do(ctx, op, body, ticket)
}

// vetted is for an answer that a shard without stripes still gives once it is an ordering group, though it then needs them.
func (c *Changing) vetted(ctx context.Context, reply shardapi.Reply) shardapi.Reply {
	if reply.Code == shardapi.OK {
		if reply.Code = c.look(ctx, true); c.switched() {
			reply.Code = shardapi.Restriped
		}
	}
	return reply
}

// Read waits for the answer to a read. The caller owns the reply's body.
func (c *Changing) Read(ctx context.Context, q shardclient.Read) shardapi.Reply {
	reply, _ := c.Borrow(ctx, q)
	return reply
}

// Borrow is Read for a caller that will recycle the buffer that the body is in, if there is one.
func (c *Changing) Borrow(ctx context.Context, q shardclient.Read) (shardapi.Reply, *link.Buffer) {
	if c.switched() {
		return c.next.Borrow(ctx, q)
	}
	var buffer *link.Buffer
	reply := c.tryOld(ctx, func(ctx context.Context) (reply shardapi.Reply) {
		if reply, buffer = c.old.Borrow(ctx, q); sumsUpKeys(q) {
			return c.vetted(ctx, reply)
		}
		return reply
	})
	switch {
	case reply.Code != shardapi.Restriped:
		return reply, buffer
	case q.Partial != nil: // it cannot start again
		return shardapi.Reply{Code: shardapi.Resend}, nil
	}
	return c.next.Borrow(ctx, q)
}

func sumsUpKeys(q shardclient.Read) bool {
	if q.Op != shardapi.OpLeaseTimeToLive && q.Op != shardapi.OpMoveTimeToLive {
		return q.Op == shardapi.OpHashKV
	}
	wantKeys, _ := etcdwire.Int(q.Body, 2)
	return wantKeys != 0
}

// tryOld calls a read off at the switch. It then returns Restriped, unless the read has succeeded.
func (c *Changing) tryOld(ctx context.Context, read func(context.Context) shardapi.Reply) shardapi.Reply {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.before, cancel)()
	reply := read(ctx)
	if reply.Code == shardapi.Restriped {
		c.switchTo()
	}
	if reply.Code != shardapi.OK && c.switched() {
		return shardapi.Reply{Code: shardapi.Restriped}
	}
	return reply
}
