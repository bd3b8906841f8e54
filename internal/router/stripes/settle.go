package stripes

import (
	"context"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/cpuload"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/rounds"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A linearizable read takes its revision from the ordering group, which settles the timed-out writes of all stripes (see shardapi.Permit).
// A stripe need then only have reached its own last change.
//
// Reads share that question, in rounds. Each round has the router ping the clients that are writing, and asks each stripe once.
// So a busy router's rounds keep the stripes' pace, or that at which the ordering group gathers. With fewer open writes
// than busyWrites they are that much closer, and slow ones are further apart.
const (
	busyWrites   = 150
	mostSettling = 16
)

// roundGap returns how far apart a router's rounds must begin, given the stripes' pace.
func roundGap(docket *session.Docket, shard *topology.Shard) func(time.Duration) time.Duration {
	class := shard.Class.Policy()
	return func(pace time.Duration) time.Duration {
		gather := cpuload.Now().Between(class.GatherFor, class.GatherAcross(shard.Edition.Stripes))
		return max(pace, gather) * time.Duration(min(1+docket.Open(), busyWrites)) / busyWrites
	}
}

// A settlement is the frontier at a linearizable read, if code is OK.
type settlement struct {
	shardapi.Frontier
	code shardapi.Code
}

func (c *Client) askToSettle() settlement {
	ctx, cancel := context.WithTimeout(c.ctx, session.MaxWait)
	defer cancel()
	before, began := c.calm.latest.Load(), time.Now()
	f, reply := c.readSettledFrontier(ctx)
	if c.settledIn.Store(int64(time.Since(began))); reply.Code == shardapi.OK {
		c.calm.compare(before, &f)
	} else if reply.Code != shardapi.Restriped {
		reply.Code = shardapi.NoLeader
	}
	return settlement{f, reply.Code}
}

// A Round is a question to the ordering group. It serves the reads whose clients called before it had begun.
type Round struct {
	client *Client
	round  *rounds.Round[settlement]
}

// NextRound returns a round that begins after this call.
func (c *Client) NextRound() Round { return Round{c, c.settler.Next()} }

// Begun is closed once it has.
func (r Round) Begun() <-chan struct{} { return r.round.Begun }

// Borrow is the Client's, for a linearizable OpGets.
func (r Round) Borrow(ctx context.Context, q shardclient.Read) (shardapi.Reply, *link.Buffer) {
	number, code := r.client.stripeOfGets(q)
	if code != shardapi.OK {
		return shardapi.Reply{Code: code}, nil
	}
	return r.read(ctx, number, q)
}

// A KeyRound is for gets that settle only their own keys. It asks the ordering group nothing, and only keeps the stripes' pace.
type KeyRound struct {
	client *Client
	begun  <-chan struct{}
}

// NextKeyRound returns one that begins after this call.
func (c *Client) NextKeyRound() KeyRound { return KeyRound{c, c.keyPacer.Next().Begun} }

// Begun is closed once it has.
func (r KeyRound) Begun() <-chan struct{} { return r.begun }

// Borrow is the Client's, for a linearizable OpGets.
func (r KeyRound) Borrow(ctx context.Context, q shardclient.Read) (shardapi.Reply, *link.Buffer) {
	q.ByKey = true
	return r.client.Borrow(ctx, q)
}

// settle returns a frontier after which no write is applied whose client had given up when the round began.
func (r Round) settle(ctx context.Context) settlement {
	select {
	case <-r.round.Done:
		return r.round.Answer
	case <-ctx.Done():
		return settlement{code: shardapi.Unknown}
	case <-r.client.ctx.Done():
		return settlement{code: shardapi.NoLeader}
	}
}

// speaksFor reports whether a frontier tells all that a stripe needs to answer at its revision.
// Any other stripe gets a linearizable read, for which it asks the ordering group itself.
func (c *Client) speaksFor(f *shardapi.Frontier, number int) bool {
	v := c.stripes[number].View()
	return v.Leader != 0 && v.Term == f.Terms[number]
}

func (c *Client) settlesByKey(number int) bool {
	stripe, ok := c.stripes[number].(*shardclient.Client)
	return ok && stripe.SettlesByKey()
}

// readOne answers a read that needs the keys of one stripe.
func (c *Client) readOne(ctx context.Context, number int, code shardapi.Code, q shardclient.Read) (shardapi.Reply, *link.Buffer) {
	if code != shardapi.OK {
		return shardapi.Reply{Code: code}, nil
	}
	if !q.Linearizable || q.ByKey && c.settlesByKey(number) || !readsOnlyPresentKeys(q) {
		return c.stripes[number].Borrow(ctx, q)
	}
	return c.NextRound().read(ctx, number, q)
}

func (r Round) read(ctx context.Context, number int, q shardclient.Read) (shardapi.Reply, *link.Buffer) {
	c, stripe := r.client, r.client.stripes[number]
	early := c.readEarly(ctx, stripe, q)
	s := r.settle(ctx)
	if s.code == shardapi.OK && early.holdsAt(&s.Frontier, number) && c.speaksFor(&s.Frontier, number) {
		early.Revision = max(early.Revision, s.Revision)
		return early.Reply, early.buffer
	}
	if early.buffer.Recycle(); s.code != shardapi.OK {
		return shardapi.Reply{Code: s.code}, nil
	}
	if c.speaksFor(&s.Frontier, number) {
		settled := q
		settled.Linearizable, settled.Settled, settled.MinRevision = false, true, max(q.MinRevision, s.Last[number])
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
	return c.presentBy(ctx, q, shardapi.OpRevision, nil)
}

// presentBy is given the read with which to ask the stripes, if it must.
func (c *Client) presentBy(ctx context.Context, q shardclient.Read, op shardapi.Op, body []byte) shardapi.Reply {
	if q.Linearizable {
		s := c.NextRound().settle(ctx)
		if s.code != shardapi.OK || c.speaksForAll(&s.Frontier) {
			return shardapi.Reply{Code: s.code, Revision: s.Revision}
		}
	}
	replies, outcome := c.readAll(ctx, shardclient.Read{Op: op, Body: body, Linearizable: q.Linearizable, MinRevision: q.MinRevision})
	if !q.Linearizable && c.order.View().LeaderlessFor > 0 { // the stripes that are behind may have nobody to ask
		for _, reply := range replies {
			outcome.Revision = min(outcome.Revision, reply.Revision)
		}
	}
	return outcome
}
