package stripes

import (
	"context"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// The ordering group is asked to settle a stripe that has not answered for excludeAfter, and again at the other interval.
const excludeAfter, excludeEvery = 200 * time.Millisecond, 50 * time.Millisecond

// readOne answers a read that needs the keys of one stripe. A linearizable one is at a revision that settles the timed-out
// writes of all stripes: kube-apiserver takes the revision for a list from its cache with a read of one key.
func (c *Client) readOne(ctx context.Context, stripe Shard, code shardapi.Code, q shardclient.Read) (shardapi.Reply, *link.Buffer) {
	if stripe == nil {
		return shardapi.Reply{Code: code}, nil
	}
	if q.Linearizable && len(c.stripes) > 1 {
		round := c.settler.Next()
		select {
		case <-round.Done:
		case <-ctx.Done():
			return shardapi.Reply{Code: shardapi.Unknown}, nil
		case <-c.ctx.Done():
			return shardapi.Reply{Code: shardapi.NoLeader}, nil
		}
		if round.Answer.Code != shardapi.OK {
			return shardapi.Reply{Code: shardapi.NoLeader}, nil
		}
		q.MinRevision = max(q.MinRevision, round.Answer.Revision)
	}
	return stripe.Borrow(ctx, q)
}

// settle returns a revision after which no write is applied whose client had given up when it was called.
func (c *Client) settle() shardapi.Reply {
	ctx, cancel := context.WithTimeout(c.ctx, session.MaxWait)
	defer cancel()
	_, outcome := c.askAll(ctx, c.settleStripe)
	return outcome
}

// settleStripe waits until a stripe answers, or the ordering group has settled it. Package state has the protocol.
func (c *Client) settleStripe(ctx context.Context, number int) shardapi.Reply {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answer := make(chan shardapi.Reply, 1)
	go func() {
		for ask := true; ask; ask = pause.For(ctx, retryPause) {
			if reply := c.stripes[number].Read(ctx, shardclient.Read{Op: shardapi.OpRevision, Linearizable: true}); reply.Code == shardapi.OK {
				answer <- reply
				return
			}
		}
	}()
	patience := excludeAfter
	if c.unheard[number].Load() {
		patience = 0
	}
	for request := (shardapi.Exclusion{Stripe: number}); ; {
		select {
		case reply := <-answer:
			c.unheard[number].Store(false)
			return reply
		case <-ctx.Done():
			return shardapi.Reply{Code: shardapi.NoLeader}
		case <-time.After(patience):
		}
		reply := c.order.Do(ctx, shardapi.OpExclude, request.Append(nil), admission.Ticket{Level: admission.System, Cost: admission.Cost(0)})
		patience, request.Begun = excludeEvery, reply.Code == shardapi.StripeAway
		switch reply.Code {
		case shardapi.OK, shardapi.NoLeader:
			c.unheard[number].Store(reply.Code == shardapi.OK)
			return reply
		case shardapi.StripeAway:
			patience = 0
		case shardapi.StripeReports:
			ticket := codec.NewReader(reply.Body)
			request.Ticket = ticket.Int()
		}
	}
}
