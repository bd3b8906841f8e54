package shardclient

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/held"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const readRetryEvery = 10 * time.Millisecond

// A Read is one read of the shard.
type Read struct {
	Op   shardapi.Op
	Body []byte
	// A Linearizable read sees every write that was acknowledged before it began.
	// Any other may be answered by any proven replica that has reached MinRevision.
	Linearizable bool
	MinRevision  int64
	// ByKey lets a linearizable read settle only the timed-out writes of the keys that it names.
	ByKey bool
	// Bulk marks lists and catch-up, which get connections of their own and, given a MinRevision, go to the least busy replica.
	Bulk bool
	// A bulk read ForFeed stands in for a feed. It is paced as one, or it would never gain on the writes.
	ForFeed bool
	// LikelyBytes, unless it is 0, is about the size of a bulk read's reply on the link.
	LikelyBytes int
	// LinkBytes, if set, is given that size by Borrow. It is for a read of one group.
	LinkBytes *int
	// A Settled read has its revision from the ordering group, so a follower's answer is as good as the leader's.
	Settled bool
	// A Cheap read is answered Underpriced if it turns out to scan many keys.
	Cheap bool
	// PackedWith, if set, lets the reply's values stay packed, and is given their dictionaries.
	PackedWith *packing.Set
	// Partial takes the replies before the last, in order, on the connection's goroutine. A call may
	// outlast the read. Such a read cannot start again, so it ends with Resend where another would move.
	// Calling recycle is optional, and gives back the reply's body.
	Partial func(reply shardapi.Reply, recycle func())
	// Urges brings revisions that the replica should have reached while it sends partial replies.
	// The replica is asked to catch up with each, and the read ends with Resend if it cannot.
	Urges <-chan int64
	// Fed, if set, is shared by the reads of one feed, and lets replicas leave out values that the router holds.
	Fed *held.Fed
	// InPieces lets a striped shard answer OpChanges with shardapi.Pieces. Their Release then takes the place of recycling.
	InPieces bool
	// Stripe, unless it is zero, narrows a striped shard's read to one stripe's keys.
	Stripe Stripe

	reign shardapi.Reign
}

// A Stripe is one of so many. A shard that no longer has that many answers Restriped.
type Stripe struct{ Number, Of int }

// Read waits for the answer to a read, moving it to another replica when need
// be. It returns NoLeader if no replica can answer in time, and Unknown if ctx
// ends while there is a leader. The caller owns the reply's body.
func (c *Client) Read(ctx context.Context, q Read) shardapi.Reply { return c.read(ctx, q).Reply }

// Borrow is Read for a caller that will recycle the buffer that the body is in, if there is one.
func (c *Client) Borrow(ctx context.Context, q Read) (shardapi.Reply, *link.Buffer) {
	r := c.read(ctx, q)
	if q.LinkBytes != nil {
		*q.LinkBytes = cmp.Or(r.packedBytes, len(r.Body))
	}
	return r.Reply, r.buffer
}

// A result is a reply, and the buffer that its body is in or nil.
type result struct {
	shardapi.Reply
	buffer      *link.Buffer
	packedBytes int  // of a page that has been unpacked
	refers      bool // it answers gets, and may have references to held values
}

func failure(code shardapi.Code) result { return result{Reply: shardapi.Reply{Code: code}} }

// abandoned is the result of a read whose caller's time has run out.
func (c *Client) abandoned() result {
	if c.routes.Load().leader == nil {
		return failure(shardapi.NoLeader)
	}
	return failure(shardapi.Unknown)
}

func (c *Client) read(ctx context.Context, q Read) result {
	if c.options.RestAfter > 0 {
		c.rest.reads.Add(1)
		defer c.rest.reads.Add(-1)
		c.update(c.useLocked)
	}
	if c.callsDozingLeader(c.routes.Load()) {
		c.update(c.noteCallLocked)
	}
	began := c.now()
	if q.Linearizable {
		defer c.linearizable.Add(-1)
		if routes := c.routes.Load(); c.worthVouching(routes, q, c.linearizable.Add(1)) {
			if reply := c.askVouched(ctx, routes, q); reply.Code != shardapi.Resend {
				return reply
			}
		}
	}
	offload, changes := c.waysOf(q)
	for ; ; offload = false {
		routes := c.routes.Load()
		target := routes.primary(q)
		if offload && len(routes.listers) > 0 {
			target = routes.pickLister(c.turn.Add(1))
		}
		if changes {
			target = c.pickFeeder(routes, q)
		}
		if target != nil && (q.Linearizable || q.Settled || c.tenure().Holds() || c.hasOneReplica()) {
			reply := c.ask(ctx, target, routes, q, offload || changes)
			// Every follower is unhealthy for a moment in a new term. Shunning them for that would put all feeds on the leader's link.
			if now := c.routes.Load(); changes && (!q.Bulk || reply.Code == shardapi.Resend) && now.replaced == routes.replaced {
				c.feeder.judge(target, changesIn(q, reply.Reply), now.earlierRevision, c.now())
			}
			if reply.Code != shardapi.Resend {
				return reply
			}
			c.dismissHelper(target, routes)
		}
		if c.givesUp(q, began) {
			return failure(shardapi.NoLeader)
		}
		select {
		case <-routes.replaced:
		case <-time.After(readRetryEvery):
		case <-ctx.Done():
			return c.abandoned()
		case <-c.ctx.Done():
			return failure(shardapi.NoLeader)
		}
		if q.Partial != nil {
			return failure(shardapi.Resend)
		}
	}
}

func (c *Client) givesUp(q Read, began time.Duration) bool {
	return c.View().Overdue() || q.Linearizable && c.orderIsOverdue() || c.now()-began > session.MaxWait
}

// waysOf reports whether a read should first go to any follower, and whether the feeder chooses its replica.
func (c *Client) waysOf(q Read) (offload, fed bool) {
	offload = q.Bulk && !q.Linearizable && q.MinRevision > 0
	fed = q.Op == shardapi.OpChanges && !q.Linearizable || q.Op == shardapi.OpFrontier && q.Partial != nil
	if c.focus.wanted { // which leaves no choice of followers
		return offload || fed || q.Settled, false
	}
	return offload, fed
}

// changesIn returns the reply without its body, unless that is a page of changes.
func changesIn(q Read, reply shardapi.Reply) shardapi.Reply {
	if q.Op != shardapi.OpChanges {
		reply.Body = nil
	}
	return reply
}

// primary returns the replica that should answer q unless it is offloaded, or nil.
func (r *routes) primary(q Read) *replica {
	if q.Linearizable {
		return r.leader
	}
	return r.fallback
}

// ask puts q to one replica. It returns Resend if that replica is no longer the one to ask.
func (c *Client) ask(ctx context.Context, target *replica, routes *routes, q Read, offload bool) result {
	asked := c.send(target, q, make(chan result, 1))
	defer asked.forget()
	return c.await(ctx, asked, routes, q, offload)
}

// A question is a read that has been put to a replica. It must be forgotten.
type question struct {
	target  *replica
	line    *readLine
	purpose link.Purpose
	id      uint64
	answer  <-chan result
}

// send needs room in answer for one result.
func (c *Client) send(target *replica, q Read, answer chan result) question {
	line, purpose := target.lineFor(q)
	return c.sendOn(line, purpose, target, q, answer)
}

func (c *Client) sendOn(line *readLine, purpose link.Purpose, target *replica, q Read, answer chan result) question {
	line.load.Add(1)
	return question{target, line, purpose, line.send(c, target, purpose, q, answer), answer}
}

func (q question) forget() {
	q.line.forget(q.id)
	q.line.load.Add(-1)
}

func (c *Client) await(ctx context.Context, asked question, routes *routes, q Read, offload bool) result {
	urged := urging{revisions: q.Urges}
	defer urged.forget(q)
	for target := asked.target; ; {
		select {
		case revision := <-urged.revisions:
			urged.ask(c, asked, revision)
		case reply := <-urged.answer:
			if reply.Code == shardapi.Resend {
				return failure(shardapi.Resend)
			}
			urged.forget(q)
		case reply := <-asked.answer:
			if q.Op == shardapi.OpGets {
				c.stamps.noteGets(q)
				return c.holdGot(q, reply)
			}
			return reply
		case <-ctx.Done():
			return c.abandoned()
		case <-routes.replaced:
			routes = c.routes.Load()
			if target != routes.primary(q) && (!offload || !slices.Contains(routes.followers, target)) {
				return failure(shardapi.Resend)
			}
		}
	}
}
