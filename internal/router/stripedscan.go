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
)

// stripesAheadBytes is how much a list asks of all stripes at once. It holds as much again that it has yet to merge, at most.
const stripesAheadBytes = 12 << 20

// A stripedScan pages through a range of a striped shard, in key order and at one revision.
//
// A page of the whole shard takes a round trip to every stripe, and says only then where the next begins. So after
// the first, if there is room to spare, each stripe gets a cursor that reads ahead, and pages are merged from those.
type stripedScan struct {
	whole     cursor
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
			h.readPagesAhead(ctx, pass, stripesAheadBytes/s.stripes/s.readBytes(), s.readBytes())
		}
	}
	return pass.TryGrow(shardapi.PageBytes)
}

func (s *stripedScan) split() {
	for number := range s.stripes {
		h := &stripeHead{head: head{cursor: s.whole}, wanted: math.MaxInt64}
		if s.whole.op.Limit > 0 {
			h.wanted = stripes.LikelyShare(s.whole.op.Limit, s.stripes)
		}
		h.stripe, h.op.Limit = shardclient.Stripe{Number: number, Of: s.stripes}, s.limitFor(h)
		s.spent = append(s.spent, h)
	}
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
		if s.spent = s.spent[:0]; len(s.heads) == 0 || len(kvs) > 0 && len(kvs)+s.heads[0].kv.FieldSize() > shardapi.PageBytes {
			break
		}
		h := s.heads[0]
		kvs, s.heads = h.kv.Append(kvs, 2), slices.Delete(s.heads, 0, 1)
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
	if h.rest, h.buffer, err = h.next(ctx); err != nil || h.items == 0 {
		return err
	}
	h.size, h.wanted, s.itemBytes = len(h.rest), h.wanted-h.items, len(h.rest)/int(h.items)
	if !h.sum.more {
		return nil
	}
	for rest := h.rest; err == nil && len(rest) > 0; {
		rest, err = h.kv.ParseNext(rest)
	}
	h.op.Key, h.op.Limit, h.sum = slices.Concat(h.kv.Key, []byte{0}), s.limitFor(h), totals{}
	return err
}
