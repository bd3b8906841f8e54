package router

import (
	"bytes"
	"context"

	"keyspace/internal/etcdwire"
	"keyspace/internal/shardapi"
	"keyspace/internal/shardclient"
)

// A scan reads a range in steps of bounded size.
type scan interface {
	// next returns more of RangeResponse's kvs field, perhaps none. The caller owns the bytes.
	next(context.Context) ([]byte, error)
	totals() totals
	// stepBytes is about the most memory that one step needs.
	stepBytes() int
	// buffer returns the shard's reply of which the last step is a part, if it is one, for recycling.
	buffer() []byte
}

// totals describe a scan. They are complete once it is done.
type totals struct {
	revision, count int64
	more, done      bool
}

func (q *query) scan() scan {
	if q.pieces != nil {
		return newMerge(q)
	}
	return &cursor{shard: q.shard, op: q.op, bulk: !q.small()}
}

// A cursor pages through a range of one shard, at one revision.
type cursor struct {
	shard  *shard
	op     etcdwire.Op // what is left to read
	bulk   bool
	pinned bool // op.Revision is known to exist, so any replica that has reached it will do
	begun  bool
	sum    totals
	reply  []byte
}

func (c *cursor) totals() totals { return c.sum }
func (c *cursor) buffer() []byte { return c.reply }
func (c *cursor) stepBytes() int { return shardapi.PageBytes }

func (c *cursor) next(ctx context.Context) ([]byte, error) {
	read := shardclient.Read{Op: shardapi.OpRange, Body: encodeRange(&c.op), Linearizable: !c.op.Serializable, Bulk: c.bulk}
	if c.begun {
		read.Op = shardapi.OpRangeMore
	}
	if c.pinned {
		read.Linearizable, read.MinRevision = false, c.op.Revision
	}
	reply := c.shard.read(ctx, read)
	if err := errorOf(reply); err != nil {
		return nil, err
	}
	page, err := shardapi.ParsePage(reply.Body)
	if err != nil {
		return nil, err
	}
	if !c.begun {
		c.sum.revision, c.sum.count = reply.Revision, page.Count
		if c.op.Revision <= 0 {
			c.op.Revision = reply.Revision
		}
	}
	c.begun, c.pinned = true, true
	c.sum.more, c.sum.done = page.More, len(page.Next) == 0
	c.op.Key, c.reply = bytes.Clone(page.Next), reply.Body
	if c.op.Limit > 0 {
		c.op.Limit -= page.Items
	}
	return page.KVs, nil
}

// encodeRange makes a RangeRequest.
func encodeRange(op *etcdwire.Op) []byte {
	b := make([]byte, 0, len(op.Key)+len(op.End)+32)
	b = etcdwire.AppendBytes(etcdwire.AppendBytes(b, 1, op.Key), 2, op.End)
	for i, v := range [...]int64{
		op.Limit, op.Revision, int64(op.SortOrder), int64(op.SortTarget),
		flag(op.Serializable), flag(op.KeysOnly), flag(op.CountOnly),
		op.MinMod, op.MaxMod, op.MinCreate, op.MaxCreate,
	} {
		b = etcdwire.AppendInt(b, byte(3+i), v)
	}
	return b
}

func flag(set bool) int64 {
	if set {
		return 1
	}
	return 0
}
