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

// A deletion's prev_kv is measured beforehand. Puts that come between may take it past maxWholeBytes, and it is then too late to refuse.
const maxDeletedBytes = 8 * maxWholeBytes

// A deletion is a range delete. The ordering group gives it one revision in all stripes.
// What it deleted is then read at the revision before.
type deletion struct {
	session.Caller
	client   *Client
	asked    session.Write // as it was submitted, but with one deadline for all its steps
	op       etcdwire.Op
	giveUpAt time.Time
}

func (c *Client) deleteAcross(w *session.Write) {
	var request etcdwire.Request
	if request.Parse(shardapi.OpDeleteRange, w.Body) != nil {
		w.Caller.Done(malformed)
		return
	}
	d := &deletion{Caller: w.Caller, client: c, asked: *w, op: request.Ops[0], giveUpAt: time.Now().Add(maxOutage)}
	if latest := time.Now().Add(session.MaxWait); w.Deadline.IsZero() || w.Deadline.After(latest) {
		d.asked.Deadline = latest
	}
	go d.checkThenSubmit()
}

// context lasts until the deletion's deadline.
func (d *deletion) context() (context.Context, context.CancelFunc) {
	return context.WithDeadline(d.client.ctx, d.asked.Deadline)
}

// checkThenSubmit asks what the ordering group cannot know: whether a key in the range is in doubt, and whether prev_kv fits.
func (d *deletion) checkThenSubmit() {
	ctx, cancel := d.context()
	defer cancel()
	q, keys := shardclient.Read{Linearizable: true}, etcdwire.Op{Key: d.op.Key, End: d.op.End}
	s := d.client.NextRound().settle(ctx)
	reply := shardapi.Reply{Code: s.code}
	if s.code == shardapi.OK && slices.Max(s.Terms) == 0 { // a frontier speaks for no stripe while any lease is in doubt
		reply = d.client.presentOf(ctx, q, keys)
	}
	if reply.Code == shardapi.OK && d.op.PrevKV {
		reply = d.client.measure(ctx, q, keys)
	}
	if reply.Code != shardapi.OK {
		d.Caller.Done(shardapi.Reply{Code: reply.Code})
		return
	}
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
	ctx, cancel := d.context()
	defer cancel()
	before := etcdwire.Op{Key: d.op.Key, End: d.op.End, Revision: revision - 1, CountOnly: !d.op.PrevKV}
	var l listing
	var outcome shardapi.Reply
	client := d.client
	list := func(ctx context.Context) shardapi.Reply {
		l, outcome = client.listWhole(ctx, shardclient.Read{Op: shardapi.OpRangeMore, MinRevision: revision, Bulk: d.op.PrevKV}, before, maxDeletedBytes)
		return outcome
	}
	if changing := client.changing; changing == nil {
		list(ctx)
	} else if changing.tryOld(ctx, list).Code == shardapi.Restriped {
		client = changing.next
		list(ctx)
	}
	if outcome.Code != shardapi.OK {
		return shardapi.Reply{Code: shardapi.Unknown}
	}
	deleted := max(l.count, int64(len(l.kvs)))
	return shardapi.Reply{Revision: revision, Body: appendKeyValues(etcdwire.AppendInt(nil, 2, deleted), l.kvs, 3)}
}
