package stripes

import (
	"context"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/router/session"
	"example.com/keyspace.git/internal/router/shardclient"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// The ordering group is asked this often to exclude a stripe that does not answer.
const excludeEvery = 200 * time.Millisecond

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

// settleStripe waits until a stripe answers or is excluded. Package state has the protocol.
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
	patience := excludeEvery
	if c.excluded[number].Load() {
		patience = 0
	}
	for ; ; patience = excludeEvery {
		select {
		case reply := <-answer:
			return reply
		case <-ctx.Done():
			return shardapi.Reply{Code: shardapi.NoLeader}
		case <-time.After(patience):
		}
		reply := c.order.Do(ctx, shardapi.OpExclude, codec.AppendInt(nil, int64(number)), admission.Ticket{Level: admission.System, Cost: admission.Cost(0)})
		if c.excluded[number].Store(reply.Code == shardapi.OK); reply.Code == shardapi.OK || reply.Code == shardapi.NoLeader {
			return reply
		}
	}
}
