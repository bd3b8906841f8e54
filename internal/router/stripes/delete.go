package stripes

import (
	"context"
	"time"

	"example.com/keyspace.git/internal/router/session"
	"example.com/keyspace.git/internal/router/shardclient"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A deletion is a range delete. The ordering group gives it one revision in all stripes.
// What it deleted is then read at the revision before.
type deletion struct {
	session.Caller
	client   *Client
	asked    session.Write // as it was submitted
	giveUpAt time.Time
}

func (c *Client) deleteAcross(w *session.Write) {
	d := &deletion{Caller: w.Caller, client: c, asked: *w, giveUpAt: time.Now().Add(maxOutage)}
	d.submit()
}

func (d *deletion) submit() {
	w := d.asked
	w.Op, w.Caller = shardapi.OpDeleteAcross, d
	d.client.order.Submit(&w)
}

// Done takes the ordering group's reply.
func (d *deletion) Done(reply shardapi.Reply) {
	switch {
	case reply.Code == shardapi.OK:
		go func() { d.Caller.Done(d.describe(reply.Revision)) }()
	case reply.Code != shardapi.StripeAway:
		d.Caller.Done(reply)
	case time.Now().Before(d.giveUpAt) && !d.Canceled():
		time.AfterFunc(5*retryPause, d.submit)
	default:
		d.Caller.Done(shardapi.Reply{Code: shardapi.NoLeader})
	}
}

// describe builds the reply. The deletion has happened, so any failure leaves the caller in doubt.
func (d *deletion) describe(revision int64) shardapi.Reply {
	ctx := d.client.ctx
	if !d.asked.Deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, d.asked.Deadline)
		defer cancel()
	}
	var request etcdwire.Request
	if request.Parse(shardapi.OpDeleteRange, d.asked.Body) != nil {
		return shardapi.Reply{Code: shardapi.Unknown}
	}
	del := request.Ops[0]
	before := etcdwire.Op{Key: del.Key, End: del.End, Revision: revision - 1, CountOnly: !del.PrevKV}
	l, outcome := d.client.listWhole(ctx, shardclient.Read{Op: shardapi.OpRangeMore, MinRevision: revision, Bulk: del.PrevKV}, before)
	if outcome.Code != shardapi.OK {
		return shardapi.Reply{Code: shardapi.Unknown}
	}
	deleted := max(l.count, int64(len(l.kvs)))
	return shardapi.Reply{Revision: revision, Body: appendKeyValues(etcdwire.AppendInt(nil, 2, deleted), l.kvs, 3)}
}
