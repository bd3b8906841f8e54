package stripes

import (
	"bytes"
	"context"
	"math"
	"slices"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// maxWholeBytes bounds a reply that cannot be paged, as the state does for one group.
const maxWholeBytes = 128 << 20

// A listing is a page that has not been encoded.
type listing struct {
	kvs   []etcdwire.KeyValue
	count int64
	more  bool
	next  []byte
}

// readRange answers with a page of all stripes at one revision.
func (c *Client) readRange(ctx context.Context, q shardclient.Read) shardapi.Reply {
	var request etcdwire.Request
	if request.Parse(shardapi.OpRange, q.Body) != nil {
		return malformed
	}
	op := request.Ops[0]
	if op.Revision > 0 {
		return c.readPast(ctx, q, op)
	}
	for {
		now := c.presentOf(ctx, q, op)
		if now.Code != shardapi.OK {
			return now
		}
		op.Revision = now.Revision
		reply := c.readAt(ctx, shardclient.Read{Op: q.Op, MinRevision: op.Revision, Bulk: q.Bulk, Cheap: q.Cheap}, op)
		if reply.Code != shardapi.Compacted { // which nobody who asks for the present may hear
			reply.Revision = op.Revision
			return reply
		}
		// With no ordering group, the present is that of the slowest stripe, which must first reach the compaction.
		compacted := codec.NewReader(reply.Body)
		q.MinRevision = max(q.MinRevision, compacted.Int())
		pause.For(ctx, retryPause) // if ctx has ended, the next read says so
	}
}

// readPast reads at the revision that the caller names, as each later page of a list does. If it is linearizable, one round
// usually shows that the revision exists and is not compacted. Otherwise each stripe confirms its quorum, and asks the ordering group.
func (c *Client) readPast(ctx context.Context, q shardclient.Read, op etcdwire.Op) shardapi.Reply {
	if !q.Linearizable || q.Op == shardapi.OpMoveRange {
		return c.readAt(ctx, q, op)
	}
	now, readable := c.checkRevision(ctx, op.Revision)
	if now.Code != shardapi.OK {
		return now
	}
	if !readable {
		return c.readAt(ctx, q, op)
	}
	reply := c.readAt(ctx, shardclient.Read{Op: q.Op, MinRevision: op.Revision, Bulk: q.Bulk, Cheap: q.Cheap}, op)
	if reply.Code == shardapi.OK {
		reply.Revision = now.Revision
	}
	return reply
}

// checkRevision makes a linearizable read of the shard's revision. readable says
// that any replica which has reached the given one may answer in place of a linearizable read at it.
func (c *Client) checkRevision(ctx context.Context, revision int64) (now shardapi.Reply, readable bool) {
	s := c.NextRound().settle(ctx)
	if s.code != shardapi.OK {
		return shardapi.Reply{Code: s.code}, false
	}
	return shardapi.Reply{Revision: s.Revision}, s.Compacted <= revision && revision <= s.Revision && c.speaksForAll(&s.Frontier)
}

// CheckRevision is for a caller that will read each stripe at a revision by itself. Unless readable, it must read the whole shard instead.
func CheckRevision(ctx context.Context, s Shard, revision int64) (now shardapi.Reply, readable bool) {
	if c, ok := Serving(s).(*Client); ok {
		return c.checkRevision(ctx, revision)
	}
	return shardapi.Reply{}, false
}

// SpansKeys reports whether a range may have several keys, and so needs every stripe.
func SpansKeys(op etcdwire.Op) bool { return len(op.End) > 0 && !isOneKey(op.Key, op.End) }

// ItemBytes returns about the size of the key-values that have lately been listed from a shard's stripes.
func ItemBytes(s Shard) int {
	if c, ok := Serving(s).(*Client); ok {
		return int(c.itemBytes.Load())
	}
	return 1
}

func (c *Client) speaksForAll(f *shardapi.Frontier) bool {
	for number := range c.stripes {
		if !c.speaksFor(f, number) {
			return false
		}
	}
	return true
}

// presentOf is present for a range. If that has keys in doubt, their Revoke must be settled before the revision is chosen.
func (c *Client) presentOf(ctx context.Context, q shardclient.Read, op etcdwire.Op) shardapi.Reply {
	if !q.Linearizable || q.Op == shardapi.OpMoveRange {
		return c.present(ctx, q)
	}
	return c.presentBy(ctx, q, shardapi.OpRangeMore, etcdwire.EncodeRange(etcdwire.Op{Key: op.Key, End: op.End, Limit: 1, KeysOnly: true}))
}

func (c *Client) readAt(ctx context.Context, q shardclient.Read, op etcdwire.Op) shardapi.Reply {
	list := c.listPage
	if !op.InKeyOrder() && !op.CountOnly {
		list = c.listSorted
	}
	l, reply := list(ctx, q, op)
	if reply.Code != shardapi.OK {
		return reply
	}
	body := appendKeyValues(nil, l.kvs, 2)
	reply.Body = shardapi.Page{Count: l.count, More: l.more, Items: int64(len(l.kvs)), Next: l.next}.Append(body)
	return reply
}

func appendKeyValues(b []byte, kvs []etcdwire.KeyValue, field byte) []byte {
	b = slices.Grow(b, sizeOf(kvs)+256)
	for i := range kvs {
		b = kvs[i].Append(b, field)
	}
	return b
}

func sizeOf(kvs []etcdwire.KeyValue) (size int) {
	for i := range kvs {
		size += kvs[i].FieldSize()
	}
	return size
}

// gather reads a page of each stripe, and adds up their counts.
func (c *Client) gather(ctx context.Context, q shardclient.Read, op etcdwire.Op) (parts []listing, count int64, outcome shardapi.Reply) {
	if q.Body = etcdwire.EncodeRange(op); q.Op == shardapi.OpRangeAhead {
		q.Op = shardapi.OpRangeMore
	}
	replies, outcome := c.readAll(ctx, q)
	if outcome.Code != shardapi.OK {
		return nil, 0, outcome
	}
	for _, reply := range replies {
		page, err := shardapi.ParsePage(reply.Body)
		if err != nil {
			return nil, 0, malformed
		}
		kvs, err := etcdwire.ParseKeyValues(page.KVs)
		if err != nil {
			return nil, 0, malformed
		}
		parts, count = append(parts, listing{kvs: kvs, more: page.More || len(page.Next) > 0}), count+page.Count
	}
	return parts, count, outcome
}

// share returns how many keys to ask of each stripe. What does not fit the page is read again for the next, so it asks for little more than is likely to.
func (c *Client) share(limit int64) int64 {
	stripes := float64(len(c.stripes))
	fitting := int64(shardapi.PageBytes*7/8/float64(c.itemBytes.Load())/stripes) + 1
	if limit <= 0 {
		return fitting
	}
	return min(fitting, LikelyShare(limit, len(c.stripes)))
}

// Count returns how many stripes serve a shard, which is 0 if it has none.
func Count(s Shard) int {
	if c, ok := Serving(s).(*Client); ok {
		return len(c.stripes)
	}
	return 0
}

// LikelyShare returns how many of so many keys one stripe has, but for one time in a thousand.
func LikelyShare(limit int64, stripes int) int64 {
	mean := float64(limit) / float64(stripes)
	return min(limit, int64(min(mean+3*math.Sqrt(mean)+2, math.MaxInt32)))
}

// listPage merges by key, as far as the lowest key after which some stripe has more.
func (c *Client) listPage(ctx context.Context, q shardclient.Read, op etcdwire.Op) (l listing, outcome shardapi.Reply) {
	limit := op.Limit
	op.Limit = c.share(limit)
	parts, count, outcome := c.gather(ctx, q, op)
	var lists [][]etcdwire.KeyValue
	var bound []byte
	for _, part := range parts {
		if n := len(part.kvs); part.more && n > 0 && (bound == nil || bytes.Compare(part.kvs[n-1].Key, bound) < 0) {
			bound = part.kvs[n-1].Key
		}
		lists = append(lists, part.kvs)
	}
	size, unfinished := 0, bound != nil
	for kv := range merged(lists, func(a, b *etcdwire.KeyValue) int { return bytes.Compare(a.Key, b.Key) }) {
		full := len(l.kvs) > 0 && (int64(len(l.kvs)) == limit || size+kv.FieldSize() > shardapi.PageBytes)
		if full || bound != nil && bytes.Compare(kv.Key, bound) > 0 {
			unfinished = true
			break
		}
		l.kvs, size = append(l.kvs, *kv), size+kv.FieldSize()
	}
	n := len(l.kvs)
	if l.count, l.more = count, unfinished && int64(n) == limit; unfinished && !l.more {
		l.next = append(bytes.Clone(l.kvs[n-1].Key), 0)
	}
	if n > 0 && unfinished && (l.next != nil || n > 1) {
		c.itemBytes.Store(int64(size / n))
	}
	return l, outcome
}

// listWhole is listPage for all the pages.
func (c *Client) listWhole(ctx context.Context, q shardclient.Read, op etcdwire.Op, mostBytes int) (listing, shardapi.Reply) {
	whole, outcome := c.listPage(ctx, q, op)
	q = shardclient.Read{Op: shardapi.OpRangeMore, MinRevision: op.Revision, Bulk: true}
	for limit, size := op.Limit, sizeOf(whole.kvs); whole.next != nil; {
		if op.Key = whole.next; limit > 0 {
			op.Limit = limit - int64(len(whole.kvs))
		}
		page, reply := c.listPage(ctx, q, op)
		if size += sizeOf(page.kvs); size > mostBytes {
			reply = shardapi.Reply{Code: shardapi.ResponseTooLarge}
		}
		if reply.Code != shardapi.OK {
			return listing{}, reply
		}
		whole.kvs, whole.more, whole.next = append(whole.kvs, page.kvs...), page.more, page.next
	}
	return whole, outcome
}

// measure answers ResponseTooLarge if a range's key-values would not fit in one reply.
func (c *Client) measure(ctx context.Context, q shardclient.Read, op etcdwire.Op) shardapi.Reply {
	q.Op, q.Body, q.Bulk = shardapi.OpMeasure, etcdwire.EncodeRange(op), true
	replies, outcome := c.readAll(ctx, q)
	var size int64
	for i := 0; outcome.Code == shardapi.OK && i < len(replies); i++ {
		r := codec.NewReader(replies[i].Body)
		if size += r.Int(); size > maxWholeBytes {
			outcome.Code = shardapi.ResponseTooLarge
		}
	}
	return outcome
}
