package router

import (
	"bytes"
	"context"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/router/readroom"
	"example.com/keyspace.git/internal/router/stripes"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
	"example.com/keyspace.git/internal/wire/threads"
)

// maxPagesAhead is how many pages one list reads at once, while its pool has room to spare.
const maxPagesAhead = 6

// A scan reads a range in steps of bounded size.
type scan interface {
	// next returns more of RangeResponse's kvs field, perhaps none, and the buffer that it is in, if any. The caller owns both.
	next(context.Context) ([]byte, *link.Buffer, error)
	totals() totals
	// readAhead begins later steps, if it can and as far as the pass has room to spare. It reports whether that now has room for the next.
	readAhead(context.Context, *readroom.Pass) bool
	// aheadBytes is the memory for the steps that were begun and not yet returned.
	aheadBytes() int
}

// totals describe a scan. They are complete once it is done.
type totals struct {
	revision, count int64
	more, done      bool
}

func (q *query) scan(room *room) scan {
	if q.pieces != nil {
		return newMerge(q, room)
	}
	c := cursor{shard: q.shard, ticket: q.ticket, op: q.op, bulk: !q.small(), pinned: q.pinned}
	if c.bulk && stripes.Count(q.shard.client) > 0 {
		return &stripedScan{whole: c, room: room, early: q.pinned}
	}
	return &c
}

// stepBytes is about the most memory that one step of the scan needs.
func (q *query) stepBytes() int {
	widest := len(q.pieces)
	if q.op.InKeyOrder() {
		widest = min(widest, 1)
	}
	return (1 + widest) * shardapi.PageBytes
}

// A page is a shard's answer to a read of a range.
type page struct {
	shardapi.Page
	revision int64
	buffer   *link.Buffer
	err      error

	dictionaries packing.Set // of its values that are still packed
	linkBytes    int
}

func (s *shard) readPage(ctx context.Context, t admission.Ticket, read shardclient.Read) page {
	reply, buffer := s.read(ctx, t, read)
	threads.WidenFor(len(reply.Body))
	p := page{revision: reply.Revision, buffer: buffer, err: errorOf(reply)}
	if p.err == nil {
		p.Page, p.err = shardapi.ParsePage(reply.Body)
	}
	return p
}

// A cursor pages through a range of one shard, at one revision.
type cursor struct {
	shard  *shard
	ticket admission.Ticket
	op     etcdwire.Op // what is left to read
	bulk   bool
	pinned bool // op.Revision is known to exist, so any replica that has reached it will do
	begun  bool
	sum    totals
	items  int64 // in the last page
	stripe shardclient.Stripe

	packed       bool        // its pages' values are left for the caller to unpack
	dictionaries packing.Set // of the last page
	linkBytes    int         // of the last page, if it has a stripe
	likelyBytes  int         // of its next pages on the link, or 0

	// cuts are what a replica foretold of the next pages. Each is checked against its page when that comes.
	cuts []shardapi.Cut
	// ahead[i] brings the page that starts at cuts[i-1], and ahead[0] the one that starts at op.Key.
	ahead []chan page
}

// read may be called on any goroutine.
func (c *cursor) read(ctx context.Context, read shardclient.Read) page {
	var dictionaries packing.Set
	if c.packed {
		read.PackedWith = &dictionaries
	}
	var linkBytes int
	if c.stripe.Of > 0 {
		read.LinkBytes = &linkBytes
	}
	p := c.shard.readPage(ctx, c.ticket, read)
	p.dictionaries, p.linkBytes = dictionaries, linkBytes
	return p
}

func (c *cursor) totals() totals  { return c.sum }
func (c *cursor) aheadBytes() int { return len(c.ahead) * shardapi.PageBytes }

// request returns the read of the page that comes after skipping some.
func (c *cursor) request(skip int) shardclient.Read {
	op := c.op
	for _, cut := range c.cuts[:skip] {
		movePast(&op, cut)
	}
	read := shardclient.Read{Op: shardapi.OpRangeMore, Body: etcdwire.EncodeRange(op), Linearizable: !op.Serializable, Bulk: c.bulk, Stripe: c.stripe, LikelyBytes: c.likelyBytes}
	switch {
	case !c.begun:
		read.Op = shardapi.OpRange
	case skip == len(c.cuts):
		read.Op = shardapi.OpRangeAhead
	}
	if c.pinned {
		read.Linearizable, read.MinRevision = false, op.Revision
	}
	return read
}

// goOn begins a pinned cursor as a later page of a list, which may be read in a compaction's grace. Such a page has no count.
func (c *cursor) goOn(ctx context.Context) error {
	c.begun = true
	counting := *c
	counting.op.CountOnly = true
	p := c.shard.readPage(ctx, c.ticket, counting.request(0))
	c.sum.count = p.Count
	return p.err
}

func movePast(op *etcdwire.Op, cut shardapi.Cut) {
	if op.Key = cut.Next; op.Limit > 0 {
		op.Limit -= cut.Items
	}
}

func (c *cursor) readAhead(ctx context.Context, pass *readroom.Pass) bool {
	c.readPagesAhead(ctx, pass, maxPagesAhead, shardapi.PageBytes)
	return len(c.ahead) > 0
}

func (c *cursor) readPagesAhead(ctx context.Context, pass *readroom.Pass, pages, bytesEach int) {
	for !c.sum.done && len(c.ahead) < min(pages, 1+len(c.cuts)) && pass.TryGrow(bytesEach) {
		c.beginRead(ctx)
	}
}

// beginRead asks for one more page ahead.
func (c *cursor) beginRead(ctx context.Context) {
	read, arrived := c.request(len(c.ahead)), make(chan page, 1)
	c.ahead = append(c.ahead, arrived)
	go func() { arrived <- c.read(ctx, read) }()
}

func (c *cursor) next(ctx context.Context) ([]byte, *link.Buffer, error) {
	var p page
	if len(c.ahead) > 0 {
		p, c.ahead = <-c.ahead[0], c.ahead[1:]
	} else {
		p = c.read(ctx, c.request(0))
	}
	if p.err != nil {
		return nil, nil, p.err
	}
	if !c.begun {
		c.sum.revision, c.sum.count = p.revision, p.Count
		if c.op.Revision <= 0 {
			c.op.Revision = p.revision
		}
	}
	c.begun, c.pinned, c.items, c.dictionaries, c.linkBytes = true, true, p.Items, p.dictionaries, p.linkBytes
	c.sum.more, c.sum.done = p.More, len(p.Next) == 0
	movePast(&c.op, shardapi.Cut{Items: p.Items, Next: bytes.Clone(p.Next)})
	if len(c.cuts) > 0 && c.cuts[0].Items == p.Items && bytes.Equal(c.cuts[0].Next, p.Next) {
		c.cuts = c.cuts[1:]
	} else {
		c.cuts, c.ahead = p.Ahead, nil
		for i := range c.cuts {
			c.cuts[i].Next = bytes.Clone(c.cuts[i].Next) // out of the buffer
		}
	}
	return p.KVs, p.buffer, nil
}
