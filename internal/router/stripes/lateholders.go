package stripes

import (
	"context"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A read waits for the holders only if the bar takes this long. The leader goes on with such a read after it has been called off,
// and raises a floor for it, which holds up everybody's writes and lists.
const barWithin = 100 * time.Millisecond

// readSettledFrontier is a linearizable read of the frontier that waits for no router which is late: see shardapi.HoldersLate.
func (c *Client) readSettledFrontier(ctx context.Context) (shardapi.Frontier, shardapi.Reply) {
	reply := c.order.Read(ctx, shardclient.Read{Op: shardapi.OpFrontier, Linearizable: true, ByKey: true})
	if reply.Code == shardapi.HoldersLate {
		reply = c.barOrWait(ctx, reply.Body)
	}
	return c.parseFrontier(reply)
}

// barOrWait returns the frontier after barring the writes below a permit, or after waiting for the holders if a stripe is slow.
func (c *Client) barOrWait(ctx context.Context, permit []byte) shardapi.Reply {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first := make(chan shardapi.Reply, 2)
	wait := time.AfterFunc(barWithin, func() { first <- c.order.Read(ctx, shardclient.Read{Op: shardapi.OpFrontier, Linearizable: true}) })
	defer wait.Stop()
	go func() {
		bar := shardclient.Read{Op: shardapi.OpBar, Body: permit, Linearizable: true, ByKey: true}
		_, reply := c.readAll(ctx, bar)
		if reply.Code == shardapi.OK {
			reply = c.order.Read(ctx, bar)
		}
		if reply.Code == shardapi.OK {
			first <- reply
		}
	}()
	return <-first
}
