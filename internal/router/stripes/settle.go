package stripes

import (
	"context"
	"time"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A linearizable read takes its revision from the ordering group, which settles the timed-out writes of all stripes (see shardapi.Permit).
// A stripe need then only have reached its own last change. The reads that come within settleEvery share one question.
const (
	settleEvery  = time.Millisecond
	mostSettling = 8
)

// A settlement is the frontier at a linearizable read, if code is OK.
type settlement struct {
	shardapi.Frontier
	code shardapi.Code
}

func (c *Client) askToSettle() settlement {
	ctx, cancel := context.WithTimeout(c.ctx, session.MaxWait)
	defer cancel()
	f, reply := c.readFrontier(ctx, shardclient.Read{Linearizable: true})
	if reply.Code != shardapi.OK {
		return settlement{code: shardapi.NoLeader}
	}
	return settlement{Frontier: f}
}

// settle returns a frontier after which no write is applied whose client had given up when it was called.
func (c *Client) settle(ctx context.Context) settlement {
	round := c.settler.Next()
	select {
	case <-round.Done:
		return round.Answer
	case <-ctx.Done():
		return settlement{code: shardapi.Unknown}
	case <-c.ctx.Done():
		return settlement{code: shardapi.NoLeader}
	}
}

// speaksFor reports whether a frontier tells all that a stripe needs to answer at its revision.
// Any other stripe gets a linearizable read, for which it asks the ordering group itself.
func (c *Client) speaksFor(f *shardapi.Frontier, number int) bool {
	v := c.stripes[number].View()
	return v.Leader != 0 && v.Term == f.Terms[number]
}

// readOne answers a read that needs the keys of one stripe.
func (c *Client) readOne(ctx context.Context, number int, code shardapi.Code, q shardclient.Read) (shardapi.Reply, *link.Buffer) {
	if code != shardapi.OK {
		return shardapi.Reply{Code: code}, nil
	}
	stripe := c.stripes[number]
	if !q.Linearizable || !readsOnlyPresentKeys(q) {
		return stripe.Borrow(ctx, q)
	}
	s := c.settle(ctx)
	if s.code != shardapi.OK {
		return shardapi.Reply{Code: s.code}, nil
	}
	if c.speaksFor(&s.Frontier, number) {
		settled := q
		settled.Linearizable, settled.MinRevision = false, max(q.MinRevision, s.Last[number])
		reply, buffer := stripe.Borrow(ctx, settled)
		if reply.Code != shardapi.OK || c.speaksFor(&s.Frontier, number) { // or else it may have been recovered meanwhile
			reply.Revision = max(reply.Revision, s.Revision)
			return reply, buffer
		}
		buffer.Recycle()
	}
	return stripe.Borrow(ctx, q)
}

// readsOnlyPresentKeys reports whether a read's answer depends neither on the shard's revision nor on its compaction.
func readsOnlyPresentKeys(q shardclient.Read) bool {
	const revisionField = 4
	if q.Op != shardapi.OpRange {
		return q.Op == shardapi.OpGets
	}
	revision, ok := etcdwire.Int(q.Body, revisionField)
	return ok && revision <= 0
}

// present returns a revision to read all stripes at. If it is linearizable, it also settles every write that has timed out.
func (c *Client) present(ctx context.Context, q shardclient.Read) shardapi.Reply {
	if q.Linearizable {
		s, enough := c.settle(ctx), true
		for number := 0; enough && s.code == shardapi.OK && number < len(c.stripes); number++ {
			enough = c.speaksFor(&s.Frontier, number)
		}
		if enough {
			return shardapi.Reply{Code: s.code, Revision: s.Revision}
		}
	}
	replies, outcome := c.readAll(ctx, shardclient.Read{Op: shardapi.OpRevision, Linearizable: q.Linearizable, MinRevision: q.MinRevision})
	if !q.Linearizable && c.order.View().LeaderlessFor > 0 { // the stripes that are behind may have nobody to ask
		for _, reply := range replies {
			outcome.Revision = min(outcome.Revision, reply.Revision)
		}
	}
	return outcome
}
