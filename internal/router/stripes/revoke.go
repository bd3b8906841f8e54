package stripes

import (
	"context"
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A stripe with no quorum can still delete a revoked lease's keys at the Revoke's revision, if one of its replicas keeps up with
// the ordering group. If none does, that would stop every watch of a range. Only a router sees which it is, so it sets shardapi.AtOnceField.

const survivorWithin = time.Second

// endLease submits a Revoke, or the end of a part. It never blocks.
func (c *Client) endLease(w *session.Write) {
	var unhealthy []Shard
	for _, stripe := range c.stripes {
		switch v := stripe.View(); {
		case v.Healthy:
		case v.Resting || v.Survives || v.Leader != 0: // a leader may outlast its quorum for seconds
			unhealthy = append(unhealthy, stripe)
		default:
			c.order.Submit(w)
			return
		}
	}
	submit := func() {
		if c.keepUp(unhealthy) {
			w.Body = atOnce(w.Op, w.Body)
		}
		c.order.Submit(w)
	}
	if len(unhealthy) == 0 {
		submit()
	} else {
		go submit()
	}
}

// keepUp reports whether a replica of each of some stripes reaches the shard's revision.
func (c *Client) keepUp(stripes []Shard) bool {
	if len(stripes) == 0 {
		return true
	}
	ctx, cancel := context.WithTimeout(c.ctx, survivorWithin)
	defer cancel()
	f, reply := c.readFrontier(ctx, shardclient.Read{})
	return reply.Code == shardapi.OK && !slices.ContainsFunc(stripes, func(stripe Shard) bool {
		return stripe.Read(ctx, shardclient.Read{Op: shardapi.OpRevision, MinRevision: f.Revision}).Code != shardapi.OK
	})
}

func atOnce(op shardapi.Op, body []byte) []byte {
	if op == shardapi.OpLeaseRevoke {
		return etcdwire.AppendInt(slices.Clip(body), shardapi.AtOnceField, 1)
	}
	change, err := shardapi.ParsePartChange(body)
	if change.AtOnce = true; err != nil {
		return body // which the ordering group refuses
	}
	return change.Append(nil)
}
