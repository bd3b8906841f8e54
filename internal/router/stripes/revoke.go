package stripes

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A stripe with no quorum can still delete a revoked lease's keys at the Revoke's revision, if one of its replicas keeps up with
// the ordering group. If none does, that would stop every watch of a range. Only a router sees which it is, so it sets shardapi.AtOnceField,
// and excepts each stripe of which it has no proof. A healthy one that is away is cut off from the ordering group.

const survivorWithin = time.Second

// endLease submits a Revoke, or the end of a part. It never blocks.
func (c *Client) endLease(w *session.Write) {
	var doubted []int
	for number, stripe := range c.stripes {
		if v := stripe.View(); !v.Advancing && (v.Resting || hasReplica(v)) {
			doubted = append(doubted, number)
		}
	}
	if len(doubted) == 0 {
		c.order.Submit(w)
		return
	}
	go func() {
		if keeps := c.keepUp(doubted); slices.Contains(keeps, true) {
			w.Body = atOnce(w.Op, w.Body, shardapi.StripesWhere(len(keeps), func(number int) bool { return !keeps[number] }))
		}
		c.order.Submit(w)
	}()
}

// keepUp asks some stripes. It reports, for each of the shard's, whether a replica heard from the ordering group and reached the shard's revision.
func (c *Client) keepUp(numbers []int) []bool {
	ctx, cancel := context.WithTimeout(c.ctx, survivorWithin)
	defer cancel()
	f, reply := c.readFrontier(ctx, shardclient.Read{})
	if reply.Code != shardapi.OK {
		return nil
	}
	keeps := make([]bool, len(c.stripes))
	var asking sync.WaitGroup
	for _, number := range numbers {
		asking.Go(func() { keeps[number] = reaches(ctx, c.stripes[number], f.Revision) })
	}
	asking.Wait()
	return keeps
}

// reaches asks again while there is a replica, since a stripe's Client gives up at the first refusal once it has long had no leader.
func reaches(ctx context.Context, stripe Shard, revision int64) bool {
	for stripe.Read(ctx, shardclient.Read{Op: shardapi.OpKeepUp, MinRevision: revision}).Code != shardapi.OK {
		if !hasReplica(stripe.View()) || !pause.For(ctx, retryPause) {
			return false
		}
	}
	return true
}

// hasReplica counts a leader too, since that may outlast its quorum for seconds.
func hasReplica(v shardclient.View) bool { return v.Survives || v.Leader != 0 }

func atOnce(op shardapi.Op, body []byte, except shardapi.StripeSet) []byte {
	if op == shardapi.OpLeaseRevoke {
		return etcdwire.AppendBytes(etcdwire.AppendInt(slices.Clip(body), shardapi.AtOnceField, 1), shardapi.ExceptField, []byte(except))
	}
	change, err := shardapi.ParsePartChange(body)
	if change.AtOnce, change.Except = true, except; err != nil {
		return body // which the ordering group refuses
	}
	return change.Append(nil)
}
