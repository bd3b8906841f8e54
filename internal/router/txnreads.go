package router

import (
	"context"
	"time"

	"example.com/keyspace.git/internal/router/readroom"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// What a Txn reads must settle the writes that were given up before it began, as a Get does. Its place in the log does not:
// such a write may still follow it. So a Txn that reads is answered by a linearizable read, or runs after one.
// A swap pays for that only when it fails, and on a shard without stripes the leader has then mostly read already: see session.Write.Settled.

// readThenSend runs the Txn after a read.
func (w *write) readThenSend() {
	const countOnly = 9
	w.read(shardapi.OpRange, etcdwire.AppendInt(etcdwire.AppendBytes(nil, 1, w.claim.key), countOnly, 1))
}

func (w *write) hasHurriedRange() bool {
	var request etcdwire.Request
	return request.Parse(w.Op, w.Body) == nil && request.HasRange() && !request.HasWaited()
}

// awaitRevokesThenSend is for a range that has met a key in doubt. Merely repeating it could meet a new Revoke every time.
func (w *write) awaitRevokesThenSend() {
	if g := w.claim.guard; g != nil {
		g.body = etcdwire.AfterWaiting(g.body)
	}
	w.Body, w.Put = etcdwire.AfterWaiting(w.Body), session.Put{}
	w.readThenSend()
}

// failAgain repeats, as a read, a Txn whose compares have failed. If they now hold, it runs after all.
func (w *write) failAgain(firstReply []byte) {
	if len(firstReply) > freeReplyBytes {
		w.readThenSend() // only a write waits for room for its reply
	} else if c, ok := conflictOf(w.Body, firstReply); ok {
		w.confirm(c)
	} else {
		w.read(shardapi.OpReadTxn, etcdwire.WithoutSuccess(w.Body))
	}
}

// read sends the write after a linearizable read, unless that fails or has the Txn's answer. The write has changed nothing so far.
func (w *write) read(op shardapi.Op, body []byte) {
	w.readThen(op, body, func(reply shardapi.Reply) {
		w.claim.reading = etcdwire.NeverReads
		if op == shardapi.OpReadTxn && !etcdwire.Succeeded(reply.Body) && len(reply.Body) <= freeReplyBytes {
			w.Done(reply)
		} else {
			w.send(w.Op, w.Body)
		}
	})
}

// readThen lends then the reply to a linearizable read. If the read fails, so does the write.
func (w *write) readThen(op shardapi.Op, body []byte, then func(shardapi.Reply)) {
	c := &w.claim
	c.shard.txnReads.of(c.key).Ask(c.ticket, 1, func(turn *readroom.Pass, err error) {
		if err != nil {
			w.Done(shardapi.Reply{Code: shardapi.Refused, RetryAfter: outcomeOf(err).retryAfter})
			return
		}
		ctx, cancel := context.WithDeadline(w.call.Context(), c.limit())
		defer cancel()
		byKey := op == shardapi.OpReadTxn // which names all that the Txn shows. The replica settles more unless those are single keys
		reply, buffer := c.shard.read(ctx, c.ticket, shardclient.Read{Op: op, Body: body, Linearizable: true, ByKey: byKey})
		defer buffer.Recycle()
		if byKey {
			w.call.ProbeForSwap(time.Now())
		}
		if turn.Leave(); reply.Code == shardapi.OK {
			then(reply)
		} else {
			w.Done(reply)
		}
	})
}
