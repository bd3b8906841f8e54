package stripes

import (
	"context"
	"sync/atomic"

	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A linearizable read may ask its stripe while its round is still asking the ordering group, which saves a round trip.
//
// Invariant: an early reply is used only if it is what the stripe would have said after the round. That holds if the stripe had
// reached its last change in the round's frontier, in the term that the frontier names. Otherwise the stripe is asked again.

// A calm says whether early replies are likely to hold.
type calm struct {
	latest atomic.Pointer[shardapi.Frontier]
	busy   atomic.Bool // most stripes changed between the frontier that was known when the last round began, and that round's
}

func (c *calm) compare(before, after *shardapi.Frontier) {
	changed := 0
	for _, last := range after.Last {
		if before != nil && last > before.Revision {
			changed++
		}
	}
	c.latest.Store(after)
	c.busy.Store(2*changed > len(after.Last))
}

// An earlyReply has no term unless it is an answer.
type earlyReply struct {
	shardapi.Reply
	buffer *link.Buffer
	term   uint64 // the stripe's, before it was asked
}

func (c *Client) readEarly(ctx context.Context, stripe Shard, q shardclient.Read) (e earlyReply) {
	if v := stripe.View(); v.Leader != 0 && !c.calm.busy.Load() {
		q.Linearizable, q.Settled = false, true
		if e.Reply, e.buffer = stripe.Borrow(ctx, q); e.Code == shardapi.OK {
			e.term = v.Term
		}
	}
	return e
}

func (e earlyReply) holdsAt(f *shardapi.Frontier, number int) bool {
	return e.term != 0 && e.term == f.Terms[number] && e.Revision >= f.Last[number]
}
