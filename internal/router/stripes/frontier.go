package stripes

import (
	"context"
	"sync"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// followFor is how long a replica pushes the frontier, or its changes, for one request. The next request may go to a better replica.
const followFor = 250 * time.Millisecond

// parseFrontier turns the reply into a failure unless it has a frontier of the Client's own stripes.
func (c *Client) parseFrontier(reply shardapi.Reply) (shardapi.Frontier, shardapi.Reply) {
	f, err := shardapi.ParseFrontier(reply.Body)
	if reply.Code == shardapi.OK && f.Edition > c.edition {
		return f, shardapi.Reply{Code: shardapi.Restriped}
	}
	if reply.Code == shardapi.OK && (err != nil || f.Edition != c.edition || len(f.Last) != len(c.stripes)) {
		return f, malformed
	}
	return f, reply
}

// A frontierFeed has one replica of the ordering group push the frontier, and passes it to all of a Client's tails.
// It asks for nothing while there is no tail.
type frontierFeed struct {
	client *Client
	urges  urges

	mu     sync.Mutex // is taken before any tail's
	tails  map[*tail]struct{}
	latest shardapi.Frontier // zero until the first comes
	stop   context.CancelFunc
}

// urges is a shardclient.Read's Urges.
type urges chan int64

// send drops the revision if an earlier one has not been taken yet.
func (u urges) send(revision int64) {
	select {
	case u <- revision:
	default:
	}
}

func newFrontierFeed(c *Client) *frontierFeed {
	return &frontierFeed{client: c, urges: make(urges, 1), tails: map[*tail]struct{}{}}
}

// join gives a tail the latest frontier, and then each newer one until ctx ends.
func (ff *frontierFeed) join(ctx context.Context, t *tail) {
	ff.mu.Lock()
	defer ff.mu.Unlock()
	if len(ff.tails) == 0 {
		following, stop := context.WithCancel(ff.client.ctx)
		ff.stop = stop
		go ff.follow(following)
	}
	ff.tails[t] = struct{}{}
	if ff.latest.Revision > 0 {
		t.takeFrontier(ff.latest)
	}
	context.AfterFunc(ctx, func() { ff.leave(t) })
}

func (ff *frontierFeed) leave(t *tail) {
	ff.mu.Lock()
	defer ff.mu.Unlock()
	delete(ff.tails, t)
	if len(ff.tails) == 0 {
		ff.stop()
		ff.latest = shardapi.Frontier{}
	}
}

func (ff *frontierFeed) follow(ctx context.Context) {
	q := shardclient.Read{Op: shardapi.OpFrontier, Body: codec.AppendInt(nil, int64(followFor)), Urges: ff.urges}
	q.Partial = func(reply shardapi.Reply, recycle func()) {
		ff.take(ctx, reply)
		recycle()
	}
	for ctx.Err() == nil {
		ff.mu.Lock()
		q.MinRevision = ff.latest.Revision + 1
		ff.mu.Unlock()
		code := ff.take(ctx, ff.client.order.Read(ctx, q))
		if code != shardapi.OK && code != shardapi.Resend { // before a Resend, the read has paused by itself
			pause.For(ctx, retryPause)
		}
	}
}

// take passes on a reply's frontier, unless that is older than the latest. It returns OK if the reply had one.
func (ff *frontierFeed) take(ctx context.Context, reply shardapi.Reply) shardapi.Code {
	f, reply := ff.client.parseFrontier(reply)
	ff.mu.Lock()
	defer ff.mu.Unlock()
	if reply.Code == shardapi.OK && ctx.Err() == nil && f.Revision >= ff.latest.Revision {
		ff.latest = f
		for t := range ff.tails {
			t.takeFrontier(f)
		}
	}
	return reply.Code
}
