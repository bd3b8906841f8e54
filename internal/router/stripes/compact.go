package stripes

import (
	"context"
	"sync"
	"time"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A stripe that takes longer than levelWithin is out of service, and must not keep the others from compacting.
const levelWithin = 500 * time.Millisecond

// compactOnceLevel first has every stripe reach the revision. Otherwise, if the ordering group then stopped,
// one stripe could have compacted all that another has, and no list could be read.
func (c *Client) compactOnceLevel(w *session.Write) {
	ctx, cancel := context.WithTimeout(c.ctx, levelWithin)
	defer cancel()
	revision, _ := etcdwire.Int(w.Body, 1)
	if now := c.NextRound().settle(ctx); now.code == shardapi.OK && revision <= now.Revision {
		var reaching sync.WaitGroup
		for _, stripe := range c.stripes {
			reaching.Go(func() { stripe.Read(ctx, shardclient.Read{Op: shardapi.OpRevision, MinRevision: revision}) })
		}
		reaching.Wait()
	}
	c.order.Submit(w)
}
