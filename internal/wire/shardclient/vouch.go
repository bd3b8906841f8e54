package shardclient

import (
	"context"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// A leader must learn from a majority that it still led after a linearizable read
// began. When reads are few, the Client asks the followers that itself, beside the
// read, which saves a round trip. When they are many, one round of the leader's serves them all.
const (
	maxVouchedReads = 4
	vouchWithin     = 10 * time.Millisecond // of the leader's answer
	writingFor      = time.Second           // after a client's write, as long as a leader at least recalls its router
)

// askVouched is ask for a linearizable read. It returns Resend unless enough followers vouch for the leader.
func (c *Client) askVouched(ctx context.Context, routes *routes, q Read) result {
	reign := shardapi.Reign{History: routes.news.History, Term: routes.news.Term, Leader: routes.leader.id, Roster: routes.news.Roster, Voters: routes.news.Voters}
	q.reign = reign
	asked := c.send(routes.leader, q, make(chan result, 1))
	defer asked.forget()
	verdicts := make(chan result, len(routes.followers))
	for _, f := range routes.followers {
		defer c.send(f, Read{Op: shardapi.OpVouch, reign: reign}, verdicts).forget()
	}
	reply := c.await(ctx, asked, routes, q, false)
	if reply.Code == shardapi.Resend || reply.Code == shardapi.NoLeader || reply.Code == shardapi.Unknown {
		return reply
	}
	late := time.NewTimer(vouchWithin)
	defer late.Stop()
	for missing := reign.VouchesNeeded(); missing > 0; missing-- {
		select {
		case verdict := <-verdicts:
			if verdict.Code == shardapi.OK {
				continue
			}
		case <-late.C:
		}
		return failure(shardapi.Resend)
	}
	return reply
}

// worthVouching reports whether to ask the followers directly. reads counts the linearizable reads under way, this one too.
func (c *Client) worthVouching(routes *routes, q Read, reads int64) bool {
	if q.ByKey && c.options.Shard.Whole != nil {
		return false // a stripe's leader must ask the ordering group, and asks its followers meanwhile
	}
	if d := c.options.Docket; d != nil && c.options.Shard.Whole == nil && d.Keeps() {
		return false // the leader must ask the holders of permits, and asks its followers meanwhile
	}
	if int64(c.now()) < c.writingUntil.Load() {
		return false // the leader must recall this router, and so asks its followers itself
	}
	return reads <= maxVouchedReads && routes.leader != nil && len(routes.followers) >= routes.news.Voters/2
}
