package router

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/router/readroom"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A merge scans a range that spans shards, reading each shard at one revision.
//
// A shard is asked only for the pieces that it owns, which leaves out its own
// copies of the keys that every shard keeps. In key order the pieces are read
// one after another. In any other order each shard sorts its pieces,
// and all are interleaved at once.
type merge struct {
	*query
	room      *room
	unread    []topology.Piece
	heads     []*head // the open cursors that have a key-value left, in order
	revisions map[*shard]int64
	taken     int64
	sum       totals
}

// A head is a cursor and its next key-value.
type head struct {
	cursor
	kv   etcdwire.KeyValue
	rest []byte
}

func newMerge(q *query, room *room) *merge {
	return &merge{query: new(*q), room: room, unread: q.pieces, revisions: map[*shard]int64{}}
}

func (m *merge) totals() totals                                 { return m.sum }
func (m *merge) readAhead(context.Context, *readroom.Pass) bool { return false }
func (m *merge) aheadBytes() int                                { return 0 }

func (m *merge) next(ctx context.Context) (kvs []byte, _ *link.Buffer, err error) {
	if op := &m.op; op.SortOrder == pb.RangeRequest_NONE && !op.InKeyOrder() && !op.Filtered() && !op.CountOnly && op.Limit > 0 {
		err = m.narrow(ctx)
	}
	for err == nil {
		switch {
		case len(m.unread) > 0 && (len(m.heads) == 0 || !m.op.InKeyOrder()):
			err = m.open(ctx, m.unread[0])
			m.unread = m.unread[1:]
		case len(m.heads) == 0:
			m.sum.revision, m.sum.done = shardapi.NoOneRevision, true
			return kvs, nil, nil
		case m.op.Limit > 0 && m.taken == m.op.Limit:
			m.sum.more, m.heads = true, nil // later pieces are still opened, for their counts
		default:
			first := m.heads[0]
			if m.op.KeysOnly {
				first.kv.Value = nil
			}
			if len(kvs) > 0 && len(kvs)+first.kv.FieldSize() > shardapi.PageBytes {
				return kvs, nil, nil
			}
			kvs = first.kv.Append(kvs, 2)
			m.taken++
			m.heads = slices.Delete(m.heads, 0, 1)
			err = m.advance(ctx, first)
		}
	}
	return kvs, nil, err
}

// narrow ends the range one key past the limit. Given a target but no order, etcd does that before it sorts.
func (m *merge) narrow(ctx context.Context) error {
	first := newMerge(m.query, m.room)
	first.op.SortTarget, first.op.KeysOnly, first.op.Limit = pb.RangeRequest_KEY, true, min(m.op.Limit, math.MaxInt64-1)+1
	first.revisions, m.op.SortOrder = m.revisions, pb.RangeRequest_ASCEND
	for !first.sum.done {
		page, _, err := first.next(ctx)
		if err != nil {
			return err
		}
		kvs, err := etcdwire.ParseKeyValues(page)
		if err != nil {
			return err
		}
		if len(kvs) > 0 {
			m.unread = m.shard.router.cluster.Split(m.op.Key, slices.Concat(kvs[len(kvs)-1].Key, []byte{0}))
		}
	}
	m.sum.count = first.sum.count - first.taken // the rest are counted again
	return nil
}

func overPiece(op etcdwire.Op, piece topology.Piece) etcdwire.Op {
	if op.Key, op.End = piece.Start, piece.End; len(op.End) == 0 {
		op.End = []byte{0}
	}
	return op
}

// settleLaterPieces comes before a shard's first piece fixes its revision. A Revoke in doubt holds back only the reads that name its keys.
func (m *merge) settleLaterPieces(ctx context.Context, s *shard) error {
	for _, piece := range m.unread[1:] {
		if m.shard.router.shards[piece.Shard] != s {
			continue
		}
		first := etcdwire.EncodeRange(overPiece(etcdwire.Op{Limit: 1, KeysOnly: true}, piece))
		if p := s.readPage(ctx, m.ticket, shardclient.Read{Op: shardapi.OpRangeMore, Body: first, Linearizable: true}); p.err != nil {
			return p.err
		}
	}
	return nil
}

func (m *merge) open(ctx context.Context, piece topology.Piece) error {
	op := overPiece(m.op, piece)
	if op.Limit > 0 {
		op.Limit = max(op.Limit-m.taken, 1) // one past the limit shows that there are more
	}
	op.KeysOnly = op.KeysOnly && op.SortTarget != pb.RangeRequest_VALUE
	s := m.shard.router.shards[piece.Shard]
	op.Revision = m.revisions[s]
	h := &head{cursor: cursor{ticket: m.ticket, shard: s, op: op, bulk: true, pinned: op.Revision > 0}}
	if h.pinned {
		if err := h.goOn(ctx); err != nil {
			return err
		}
	} else if !op.Serializable {
		if err := m.settleLaterPieces(ctx, s); err != nil {
			return err
		}
	}
	if err := m.advance(ctx, h); err != nil {
		return err
	}
	m.revisions[s] = h.op.Revision
	m.sum.count += h.sum.count
	return nil
}

// advance moves h to its next key-value, if it has one, and puts it in its place among the heads.
func (m *merge) advance(ctx context.Context, h *head) (err error) {
	for len(h.rest) == 0 {
		if h.sum.done {
			m.sum.more = m.sum.more || h.sum.more
			return nil
		}
		var buffer *link.Buffer
		if h.rest, buffer, err = h.next(ctx); err == nil && !m.op.InKeyOrder() {
			m.room.keep(buffer)
			err = m.room.fit(len(h.rest))
		}
		if err != nil {
			return err
		}
	}
	if h.rest, err = h.kv.ParseNext(h.rest); err != nil {
		return err
	}
	at, _ := slices.BinarySearchFunc(m.heads, h, func(a, b *head) int { return m.compare(&a.kv, &b.kv) })
	m.heads = slices.Insert(m.heads, at, h)
	return nil
}

func (m *merge) compare(a, b *etcdwire.KeyValue) int {
	return cmp.Or(m.op.Compare(a, b), bytes.Compare(a.Key, b.Key))
}
