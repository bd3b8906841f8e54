package router

import (
	"context"
	"math"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"keyspace/internal/admission"
	"keyspace/internal/etcdwire"
	"keyspace/internal/rpc"
	"keyspace/internal/shardapi"
	"keyspace/internal/shardclient"
	"keyspace/internal/topology"
)

const (
	// maxResponseBytes keeps a response within what a gRPC client can accept.
	maxResponseBytes = math.MaxInt32 - 1<<10
	// maxRangeAttempts bounds how often compaction can make a range start again.
	maxRangeAttempts = 4
	// maxStall is how long a client may leave a page unread, and so keep other lists waiting.
	maxStall = 30 * time.Second
)

// A query is an admitted Range or RangeStream.
type query struct {
	claim
	op     etcdwire.Op
	pieces []topology.Piece // only if it spans shards
}

func (p *port) newQuery(peer *rpc.Peer, request *etcdwire.Request, size int) (*query, error) {
	q := &query{op: request.Ops[0]}
	spans := request.Spans()
	s, err := p.route("read at a given revision", spans)
	if err != nil && q.op.Revision <= 0 {
		if owners := p.servedOwners(spans); len(owners) > 1 {
			q.pieces, err = p.servedPieces(q.op.Key, q.op.End), nil
			s = p.shards[firstAmong(owners, p.home.Shard)]
		}
	}
	if err != nil {
		return nil, err
	}
	q.claim, err = p.admit(peer, s, heaviestVerb(spans), spans, size)
	if q.op.Revision > 0 {
		// A list that has begun goes before new ones, or compaction would end it under overload.
		q.ticket.Level = min(q.ticket.Level, admission.High)
	}
	return q, err
}

// firstAmong chooses the shard whose revision heads a merged range.
func firstAmong(owners []*topology.Shard, preferred *topology.Shard) *topology.Shard {
	if slices.Contains(owners, preferred) {
		return preferred
	}
	return owners[0]
}

// small reports whether the answer is at most one key from one shard, which needs no pass.
func (q *query) small() bool {
	return q.pieces == nil && (len(q.op.End) == 0 || q.op.CountOnly || q.op.Limit == 1)
}

func (q *query) enter(ctx context.Context, bytes int) (*admission.Pass, error) {
	if q.pieces != nil {
		return q.shard.router.merges.Enter(ctx, q.ticket, bytes)
	}
	return q.shard.lists.Enter(ctx, q.ticket, bytes)
}

// summary encodes all of a RangeResponse but its key-values.
func (q *query) summary(t totals) []byte {
	return etcdwire.AppendInt(etcdwire.AppendInt(q.shard.header(t.revision), 3, flag(t.more)), 4, t.count)
}

func (p *port) startRange(call *rpc.Call, request *etcdwire.Request, d detour) error {
	if op := &request.Ops[0]; len(op.End) == 0 && p.answersItself(op.Key) {
		p.replyEmpty(call)
		return nil
	}
	q, err := p.newQuery(call.Peer(), request, len(call.Body()))
	if err != nil {
		return err
	}
	q.detour = d
	q.serve(call, func(ctx context.Context) (r response, err error) {
		for range maxRangeAttempts {
			// The client asked for the current revision, so it must not hear that one was compacted.
			if r, err = q.collect(ctx); q.op.Revision > 0 || outcomeOf(err).code != shardapi.Compacted {
				return r, err
			}
		}
		return r, outcome{shardapi.Refused, crowdedRetryAfter}
	})
	return nil
}

// collect reads the whole range into one response.
func (q *query) collect(ctx context.Context) (r response, err error) {
	scan := q.scan()
	if q.small() {
		return q.gather(ctx, scan, func(int) error { return nil })
	}
	pass, err := q.enter(ctx, scan.stepBytes())
	if err != nil {
		return r, err
	}
	var buffers [][]byte
	r, err = q.gather(ctx, scan, func(held int) error {
		buffers = append(buffers, scan.buffer())
		if pass.Hold(held); scan.totals().done {
			return nil
		}
		return pass.Grow(ctx, scan.stepBytes())
	})
	if err != nil {
		pass.Leave()
		return r, err
	}
	r.sent = func() {
		for _, b := range buffers {
			shardclient.Recycle(b)
		}
		pass.Leave()
	}
	return r, nil
}

func (q *query) gather(ctx context.Context, scan scan, hold func(bytes int) error) (response, error) {
	parts, held := make([][]byte, 1, 2), 0
	for !scan.totals().done {
		kvs, err := scan.next(ctx)
		if err != nil {
			return response{}, err
		}
		if parts, held = append(parts, kvs), held+len(kvs); held > maxResponseBytes {
			return response{}, outcome{code: shardapi.ResponseTooLarge}
		}
		if err := hold(held); err != nil {
			return response{}, err
		}
	}
	parts[0] = q.summary(scan.totals())
	return response{parts: parts}, nil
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
	}
	handover := p.cluster.PendingHandover()
	q, err := p.newQuery(stream.Peer(), &request, len(body))
	if err != nil {
		return err
	}
	o := outcomeOf(q.stream(stream))
	if o.code == shardapi.Fenced && handover != nil {
		o.code = shardapi.Refused // a part may have been sent, so it cannot be routed again
	}
	if q.count(o.code); o.code != shardapi.OK {
		return o
	}
	return nil
}

// stream sends the range a page at a time. The last message alone has the summary.
func (q *query) stream(stream *rpc.Stream) error {
	ctx, scan := stream.Context(), q.scan()
	pass, err := q.enter(ctx, scan.stepBytes())
	if err != nil {
		return err
	}
	defer pass.Leave()
	for !scan.totals().done {
		kvs, err := scan.next(ctx)
		if err != nil {
			return err
		}
		var summary []byte
		if t := scan.totals(); t.done {
			summary = q.summary(t)
		}
		if size := len(summary) + len(kvs); size > 0 {
			if err := sendPromptly(stream, etcdwire.AppendLength(nil, 1, size), summary, kvs); err != nil {
				return err
			}
		}
		shardclient.Recycle(scan.buffer())
	}
	return nil
}

// sendPromptly gives up on a client that has stopped reading. The Send ends with the stream.
func sendPromptly(stream *rpc.Stream, parts ...[]byte) error {
	sent := make(chan error, 1)
	go func() { sent <- stream.Send(parts...) }()
	select {
	case err := <-sent:
		return err
	case <-time.After(maxStall):
		return context.DeadlineExceeded
	}
}
