package router

import (
	"context"
	"time"

	"example.com/keyspace.git/internal/router/readroom"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// serveList answers a range that may have any number of keys.
//
// A flow's lists wait for memory and for pages in order of arrival, and a request does not say how much it will read.
// So one that would wait is first tried as a small read, which the shard declines at once if the range is wide.
// A shard that rations work gets no such second read: its lists must stay within their few turns.
func (q *query) serveList(call *rpc.Call) {
	if !q.startServing(call) {
		return
	}
	waitForRoom := func() { q.readWhenThereIsRoom(call, q.pool(), q.stepBytes(), q.readList) }
	if q.pieces != nil || q.shard.ration != nil || !q.shard.listWouldWait(q) {
		waitForRoom()
		return
	}
	q.shard.listTries.Ask(q.ticket, 1, func(turn *readroom.Pass, err error) {
		if err == nil {
			q.left = time.Now()
			r, whole := q.readIfNarrow(call.Context())
			turn.Leave()
			if whole {
				q.answer(call, r, nil)
				return
			}
		}
		waitForRoom()
	})
}

func (s *shard) listWouldWait(q *query) bool {
	return s.pageTurns.wouldWait(q.ticket.Flow) || s.lists.Full()
}

// readIfNarrow reports false for a wide range, and also for any error, which the list's own read will meet again.
func (q *query) readIfNarrow(ctx context.Context) (r response, whole bool) {
	read := shardclient.Read{Op: shardapi.OpRange, Body: etcdwire.EncodeRange(q.op), Linearizable: !q.op.Serializable, Cheap: true}
	reply, buffer := q.shard.client.Borrow(ctx, read)
	p, err := shardapi.ParsePage(reply.Body)
	if reply.Code != shardapi.OK || err != nil || len(p.Next) > 0 || len(p.KVs) > freeReplyBytes {
		buffer.Recycle()
		return response{}, false
	}
	summary := q.summary(totals{revision: reply.Revision, count: p.Count, more: p.More})
	return response{parts: [][]byte{summary, p.KVs}, sent: buffer.Recycle}, true
}

func (q *query) readList(ctx context.Context, room *room) (response, error) {
	c, err := q.collectPage(ctx, room)
	if q.op.Revision <= 0 && outcomeOf(err).code == shardapi.Compacted {
		err = errStartAgain // the client asked for the current revision, so it must not hear that one was compacted
	}
	return response{parts: append([][]byte{q.summary(c.totals)}, c.kvs...)}, err
}
