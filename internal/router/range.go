package router

import (
	"context"
	"math"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/router/readroom"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

const (
	// maxResponseBytes keeps a response within what a gRPC client can accept.
	maxResponseBytes = math.MaxInt32 - 1<<10
	// maxStall is how long a client may leave a page unread when nobody wants its memory.
	maxStall = 30 * time.Second
)

// A query is an admitted Range or RangeStream.
type query struct {
	claim
	op     etcdwire.Op
	pieces []topology.Piece // only if it spans shards
	pinned bool             // its revision is known to exist
	large  bool             // it is of one key, whose value is known to be so
}

func (p *port) newQuery(from caller, request *etcdwire.Request, size int) (*query, error) {
	q := &query{op: request.Ops[0]}
	spans := request.Spans()
	s, err := p.route("read at a given revision", spans)
	if err != nil && q.op.Revision <= 0 {
		pieces := p.cluster.Split(q.op.Key, q.op.End)
		if owners := ownersOf(pieces); len(owners) > 1 && p.servesAll(owners) {
			q.pieces, err = pieces, nil
			s = p.shards[firstAmong(owners, p.home.Shard)]
		}
	}
	if err != nil {
		return nil, err
	}
	q.claim, err = p.admit(from, s, heaviestVerb(spans), spans, size)
	if q.op.Revision > 0 {
		// A list that has begun goes before new ones, or compaction would end it under overload.
		q.ticket.Level = min(q.ticket.Level, admission.High)
	}
	return q, err
}

// firstAmong chooses the shard that a merged range is counted against.
func firstAmong(owners []*topology.Shard, preferred *topology.Shard) *topology.Shard {
	if slices.Contains(owners, preferred) {
		return preferred
	}
	return owners[0]
}

// small reports whether the answer is at most one key from one shard.
func (q *query) small() bool {
	return q.pieces == nil && (len(q.op.End) == 0 || q.op.CountOnly || q.op.Limit == 1)
}

func (q *query) pool() *readroom.Pool {
	if q.pieces != nil {
		return q.shard.router.merges
	}
	return q.shard.lists
}

// summary encodes all of a RangeResponse but its key-values.
func (q *query) summary(t totals) []byte {
	return etcdwire.AppendInt(etcdwire.AppendInt(q.shard.header(t.revision), 3, etcdwire.Flag(t.more)), 4, t.count)
}

func (p *port) startRange(call *rpc.Call, request *etcdwire.Request, d detour) error {
	if op := &request.Ops[0]; len(op.End) == 0 && p.answersItself(op.Key) {
		linearizable := !op.Serializable
		go func() { call.Reply(p.answerProbe(call.Context(), call.Body(), linearizable)) }()
		return nil
	}
	if err := p.checkHealthRead(&request.Ops[0]); err != nil {
		return err
	}
	if op := &request.Ops[0]; op.IsPlainGet() && !p.cluster.IsHealthKey(op.Key) {
		c, err := p.admitToOneShard(call, "read", request.Spans(), d)
		if c.prompt = op.Serializable; err == nil {
			startGet(call, c, op)
		}
		return err
	}
	q, err := p.newQuery(call, request, len(call.Body()))
	if err != nil {
		return err
	}
	q.detour = d
	if q.small() || q.pieces == nil && !q.op.InKeyOrder() {
		q.prompt = p.isPrompt(&q.op)
		q.serveOnePage(call)
		return nil
	}
	q.serveList(call)
	return nil
}

func (p *port) isPrompt(op *etcdwire.Op) bool {
	return op.Serializable || len(op.End) == 0 && p.cluster.IsHealthKey(op.Key)
}

func (q *query) serveOnePage(call *rpc.Call) {
	read := shardclient.Read{Op: shardapi.OpRange, Body: call.Body(), Linearizable: !q.op.Serializable, Bulk: !q.small()}
	read.ByKey = q.op.IsGetOfAnObject()
	if q.large && q.shard.ration == nil {
		read.Bulk = true // as shard.read would find, a round trip later
	}
	q.serveWhole(call, !q.small(), func(ctx context.Context, room *room) (response, error) {
		p := q.shard.readPage(ctx, q.ticket, read)
		room.keep(p.buffer)
		if read.ByKey && !q.prompt {
			call.ProbeForSwap(time.Now())
		}
		return response{parts: [][]byte{q.summary(totals{revision: p.revision, count: p.Count, more: p.More}), p.KVs}}, p.err
	})
}

// A collected range is RangeResponse's kvs field, in parts, and its totals.
type collected struct {
	kvs [][]byte
	totals
}

// collect reads the whole range.
func (q *query) collect(ctx context.Context, room *room, mostBytes int) (c collected, _ error) {
	for scan, held := q.scan(room), 0; ; {
		kvs, buffer, err := scan.next(ctx)
		if err != nil {
			return collected{}, err
		}
		room.keep(buffer)
		if c.kvs, held = append(c.kvs, kvs), held+len(kvs); held > mostBytes {
			return collected{}, outcome{code: shardapi.ResponseTooLarge}
		}
		room.hold(held + scan.aheadBytes())
		if c.totals = scan.totals(); c.done {
			return c, nil
		}
		if !scan.readAhead(ctx, room.pass) {
			if err := room.grow(ctx, q.stepBytes()); err != nil {
				return collected{}, err
			}
		}
	}
}

func (p *port) rangeStream(stream *rpc.Stream) error {
	body, err := stream.Recv()
	if err != nil {
		return err
	}
	var request etcdwire.Request
	if err := request.Parse(shardapi.OpRange, body); err != nil {
		return err
	}
	switch op := &request.Ops[0]; {
	case op.SortOrder != pb.RangeRequest_NONE && !op.InKeyOrder():
		return status.Error(codes.Unimplemented, "RangeStream does not support custom sort orders")
	case op.Filtered():
		return status.Error(codes.Unimplemented, "RangeStream does not support revision filters")
	case len(op.End) == 0 && p.answersItself(op.Key):
		answer := p.answerProbe(stream.Context(), body, !op.Serializable)
		return sendPromptly(stream, etcdwire.AppendLength(nil, 1, len(answer)), answer)
	}
	cutover := p.cluster.PendingCutover()
	q, err := p.newQuery(stream, &request, len(body))
	if err != nil {
		return err
	}
	o := outcomeOf(q.stream(stream))
	if o.code == shardapi.Fenced && cutover != nil {
		o.code = shardapi.Refused // a part may have been sent, so it cannot be routed again
	}
	if q.count(o.code); o.code != shardapi.OK {
		return o
	}
	return nil
}

// stream sends the range a page at a time. The last message alone has the summary.
func (q *query) stream(stream *rpc.Stream) (err error) {
	ctx, room := stream.Context(), &room{pool: q.pool(), ticket: q.ticket}
	readers, who := q.shard.readers, reader{stream.Peer().ID, q.ticket.Flow}
	readers.begin(who)
	defer readers.end(who)
	if room.pass, err = room.pool.Enter(ctx, q.ticket, q.stepBytes()); err != nil {
		return err
	}
	defer room.leave()
	room.pass.SendsTo(who.conn)
	q.left = time.Now()
	if err := readers.check(who); err != nil {
		return err
	}
	for scan := q.scan(room); !scan.totals().done; {
		kvs, buffer, err := scan.next(ctx)
		if err != nil {
			return err
		}
		room.hold(q.stepBytes() + scan.aheadBytes())
		scan.readAhead(ctx, room.pass)
		var summary []byte
		if t := scan.totals(); t.done {
			summary = q.summary(t)
		}
		if size := len(summary) + len(kvs); size > 0 {
			sent := readers.sending(who, stream.Backlog(), q.stepBytes()+scan.aheadBytes())
			err := sendPromptly(stream, etcdwire.AppendLength(nil, 1, size), summary, kvs)
			if sent(); err != nil {
				return err
			}
		}
		buffer.Recycle()
	}
	return nil
}

// sendPromptly gives up on a client that has stopped reading.
func sendPromptly(stream *rpc.Stream, parts ...[]byte) error {
	defer time.AfterFunc(maxStall, func() { stream.Abort(outcome{code: shardapi.Unknown}) }).Stop()
	return stream.Send(parts...)
}
