package router

import (
	"bytes"
	"context"
	"math"
	"slices"

	"example.com/keyspace.git/internal/router/readroom"
	"example.com/keyspace.git/internal/router/stripes"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
	"example.com/keyspace.git/internal/wire/threads"
)

// stripesAheadBytes is how much a list asks of all stripes at once. It holds as much again that it has yet to merge, at most.
// One with a limit will hold all its pages anyway. It counts them as they are on the link, and so takes up to four times as many keys in a round trip.
const stripesAheadBytes = 12 << 20

// A stripedScan pages through a range of a striped shard, in key order and at one revision.
//
// A page of the whole shard takes a round trip to every stripe, and says only then where the next begins. So after
// the first, if there is room to spare, each stripe gets a cursor that reads ahead, and pages are merged from those.
// A scan at a given revision, as a list's later pages are, begins with those cursors.
type stripedScan struct {
	whole     cursor
	room      *room
	early     bool // no call waits for it yet
	stripes   int
	itemBytes int           // the mean of the last page
	heads     []*stripeHead // those that have a key-value, in order
	spent     []*stripeHead // those that have more keys, and must advance before any is taken
}

type stripeHead struct {
	head
	buffer *link.Buffer // of its page
	size   int          // of that
	wanted int64        // how many more of its keys the list is likely to take
}

func (s *stripedScan) totals() totals { return s.whole.sum }

func (s *stripedScan) aheadBytes() (bytes int) {
	for _, h := range slices.Concat(s.heads, s.spent) {
		bytes += h.size + len(h.ahead)*s.readBytes()
	}
	return bytes
}

// readBytes is about the size of one stripe's page.
func (s *stripedScan) readBytes() int { return min(stripesAheadBytes/s.stripes, shardapi.PageBytes) }

func (s *stripedScan) readAhead(ctx context.Context, pass *readroom.Pass) bool {
	if s.whole.sum.done {
		return false
	}
	if len(s.heads)+len(s.spent) == 0 && pass.TryGrow(s.stripes*s.readBytes()) {
		s.split()
	}
	for _, h := range slices.Concat(s.spent, s.heads) {
		if h.wanted > 0 {
			h.readPagesAhead(ctx, pass, stripesAheadBytes/s.stripes/min(s.readBytes(), pageTurnBytes(h.likelyBytes)), s.readBytes())
		}
	}
	return pass.TryGrow(shardapi.PageBytes)
}

// splitAtOnce gives the stripes their cursors before the first page, if the revision is given and can be read.
func (s *stripedScan) splitAtOnce(ctx context.Context) error {
	whole, client := &s.whole, s.whole.shard.client
	s.stripes, s.itemBytes = stripes.Count(client), stripes.ItemBytes(client)
	laterPage := whole.op.Revision > 0 && whole.op.InKeyOrder() && (whole.pinned || !whole.op.Serializable) && stripes.SpansKeys(whole.op)
	if !laterPage || s.stripes == 0 || whole.shard.ration != nil || !s.room.pass.TryGrow(s.stripes*s.readBytes()) {
		return nil
	}
	if !whole.pinned {
		now, readable := stripes.CheckRevision(ctx, client, whole.op.Revision)
		if now.Code == shardapi.Restriped {
			return nil
		}
		if !readable {
			return errorOf(now)
		}
		whole.sum.revision = now.Revision
	}
	s.split()
	for _, h := range s.spent {
		h.pinned = true
		h.beginRead(ctx)
	}
	return nil
}

func (s *stripedScan) split() {
	for number := range s.stripes {
		h := &stripeHead{head: head{cursor: s.whole}, wanted: math.MaxInt64}
		if s.whole.op.Limit > 0 {
			h.wanted = stripes.LikelyShare(s.whole.op.Limit, s.stripes)
		}
		h.packed = s.unpacksAsItMerges()
		h.stripe, h.op.Limit = shardclient.Stripe{Number: number, Of: s.stripes}, s.limitFor(h)
		s.spent = append(s.spent, h)
	}
}

// unpacksAsItMerges reports whether values should stay packed until then. That saves a copy, and the unpacking of those that the
// list does not take. But one core then does it all, so it is for a scan that has time, or that reads far more than it takes.
func (s *stripedScan) unpacksAsItMerges() bool {
	limit := min(s.whole.op.Limit, math.MaxInt32)
	return s.early || limit > 0 && stripes.LikelyShare(limit, s.stripes)*int64(s.stripes) > limit+limit/4
}

// limitFor returns how many keys to ask of a stripe next.
func (s *stripedScan) limitFor(h *stripeHead) int64 {
	limit := h.wanted
	if limit <= 0 {
		limit = s.whole.op.Limit
	}
	if s.readBytes() < shardapi.PageBytes {
		limit = min(limit, int64(s.readBytes()/s.itemBytes+1))
	}
	return limit
}

func (s *stripedScan) next(ctx context.Context) ([]byte, *link.Buffer, error) {
	if !s.whole.begun {
		if err := s.splitAtOnce(ctx); err != nil {
			return nil, nil, err
		}
	}
	if len(s.heads)+len(s.spent) > 0 {
		kvs, buffer, err := s.merge(ctx)
		if outcomeOf(err).code != shardapi.Restriped {
			return kvs, buffer, err
		}
		s.heads, s.spent = nil, nil
	}
	kvs, buffer, err := s.whole.next(ctx)
	s.stripes, s.itemBytes = stripes.Count(s.whole.shard.client), len(kvs)/int(max(s.whole.items, 1))+1
	return kvs, buffer, err
}

// merge moves the whole cursor only once it has a page.
func (s *stripedScan) merge(ctx context.Context) ([]byte, *link.Buffer, error) {
	kvs, buffer := link.Room(shardapi.PageBytes)
	var taken shardapi.Cut
	limit := s.whole.op.Limit
	for limit <= 0 || taken.Items < limit {
		for _, h := range s.spent {
			if err := s.advance(ctx, h); err != nil {
				return nil, nil, err
			}
		}
		if s.spent = s.spent[:0]; len(s.heads) == 0 || len(kvs) > 0 && len(kvs)+s.heads[0].kv.PlainFieldSize() > shardapi.PageBytes {
			break
		}
		h := s.heads[0]
		s.heads = slices.Delete(s.heads, 0, 1)
		var err error
		if kvs, err = h.kv.AppendPlain(kvs, 2, h.dictionaries); err != nil {
			return nil, nil, outcome{code: shardapi.Malformed}
		}
		taken = shardapi.Cut{Items: taken.Items + 1, Next: append(append(taken.Next[:0], h.kv.Key...), 0)}
		if len(h.rest) > 0 || !h.sum.done {
			s.spent = append(s.spent, h)
		}
	}
	sum, left := &s.whole.sum, len(s.heads)+len(s.spent) > 0
	sum.more = left && taken.Items == limit
	if sum.done = sum.more || !left; sum.done {
		for _, h := range slices.Concat(s.heads, s.spent) {
			h.buffer.Recycle()
		}
		s.heads, s.spent = nil, nil
	}
	movePast(&s.whole.op, taken)
	s.whole.begun, s.whole.pinned = true, true
	threads.WidenFor(len(kvs))
	return kvs, buffer, nil
}

// advance moves h to its next key-value, if it has one, and puts it in its place among the heads.
func (s *stripedScan) advance(ctx context.Context, h *stripeHead) (err error) {
	for len(h.rest) == 0 {
		if h.sum.done {
			return nil
		}
		if err := s.turnPage(ctx, h); err != nil {
			return err
		}
	}
	if h.rest, err = h.kv.ParseNext(h.rest); err != nil {
		return err
	}
	at, _ := slices.BinarySearchFunc(s.heads, h, func(a, b *stripeHead) int { return bytes.Compare(a.kv.Key, b.kv.Key) })
	s.heads = slices.Insert(s.heads, at, h)
	return nil
}

// turnPage leaves a cursor done only if its stripe has no more keys.
func (s *stripedScan) turnPage(ctx context.Context, h *stripeHead) (err error) {
	h.buffer.Recycle()
	counted := h.begun
	if h.rest, h.buffer, err = h.next(ctx); err != nil {
		return err
	}
	if !counted {
		s.whole.sum.count += h.sum.count
	}
	if h.items == 0 {
		return nil
	}
	h.size, h.wanted, s.itemBytes = len(h.rest), h.wanted-h.items, len(h.rest)/int(h.items)
	if s.whole.op.Limit > 0 && !h.sum.done && h.shard.ration == nil {
		h.likelyBytes = h.linkBytes
	}
	if !h.sum.more {
		return nil
	}
	for rest := h.rest; err == nil && len(rest) > 0; {
		rest, err = h.kv.ParseNext(rest)
	}
	h.op.Key, h.op.Limit, h.sum = slices.Concat(h.kv.Key, []byte{0}), s.limitFor(h), totals{}
	return err
}
