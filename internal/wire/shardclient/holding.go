package shardclient

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/held"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// This is the Client's part in what package held describes. Values that would cross no link are not worth holding.

const (
	// Values are kept for holdFor after the last read that could have left them out.
	holdFor = 5 * time.Second
	// Offers to the feed are sent once they stand for offerBatchBytes. If that takes over offerWithin they would
	// come after the commit, and are dropped. The values are then too few to fill a link.
	offerBatchBytes, offerWithin = 24 << 10, 8 * time.Millisecond
)

type holding struct {
	own   *held.Own    // nil if the Client holds nothing
	until atomic.Int64 // by the Client's clock
	feed  atomic.Pointer[farFeed]

	mu           sync.Mutex
	offers       []byte        // for the feed
	offeredBytes int           // of their values
	offeredAt    time.Duration // of the first
}

// A farFeed is the latest read of a feed from another machine.
type farFeed struct {
	conn   *link.Conn
	ranges []shardapi.KeyRange
	until  time.Duration
}

func (f *farFeed) brings(key []byte) bool { return f != nil && shardapi.RangesHold(f.ranges, key) }

func (h *holding) feedAt(now time.Duration) *farFeed {
	if f := h.feed.Load(); f != nil && now < f.until {
		return f
	}
	return nil
}

// heldFor returns what a read that is about to be sent may leave out, or nil. It sends the offers for a batch of gets.
func (c *Client) heldFor(conn *link.Conn, q shardapi.ReadRequest, fed *held.Fed, bulk bool) *shardapi.Held {
	h := &c.holding
	if h.own == nil || !conn.Remote() || fed == nil && q.Op != shardapi.OpGets {
		fed.Skip()
		return nil
	}
	until := c.now() + holdFor
	h.until.Store(int64(until))
	told := h.own.Begin()
	if q.Op == shardapi.OpGets {
		offers := h.own.OffersFor(q.Body)
		if len(offers) == 0 {
			return nil
		}
		conn.Queue(shardapi.FrameOffers, func(b []byte) []byte { return append(b, offers...) })
		return told
	}
	request, _ := shardapi.ParseChangesRequest(bytes.Clone(q.Body)) // the replica reports a bad one
	if !bulk {
		h.feed.Store(&farFeed{conn, request.Ranges, until})
	}
	if request.PrevKV {
		told.From = fed.Begin(request.From)
	}
	return told
}

// holdWritten keeps a write's value, in the form in which it will be stored.
func (c *Client) holdWritten(w *session.Write, p *session.Packed) {
	h, value := &c.holding, w.Put.Value
	if p != nil {
		value = p.Value
	}
	if !held.SuitsOwn(value) || w.Put.Key == nil {
		return
	}
	if now := c.now(); int64(now) < h.until.Load() {
		var room [32]byte
		offer := h.own.Keep(room[:0], w.Put.Key, value)
		if f := h.feedAt(now); f.brings(w.Put.Key) {
			h.offerTo(f, offer, len(value), now)
		}
	}
}

// holdGot replaces the references in the answers to a batch of gets, and keeps their values: a swap usually follows.
func (c *Client) holdGot(q Read, r result) result {
	h, now := &c.holding, c.now()
	if r.Code != shardapi.OK || !r.refers && (int64(now) >= h.until.Load() || etcdwire.LargestAnswer(r.Body) < held.LeastOwnBytes) {
		return r
	}
	f, got := h.feedAt(now), r.buffer
	whole, offers, err := h.own.TakeGets(q.Body, r.Body, f.brings, func(bytes int) (room []byte) {
		room, r.buffer = link.Room(bytes)
		return room
	})
	if err != nil {
		return failure(shardapi.Resend)
	}
	if r.Body = whole; r.buffer != got {
		got.Recycle()
	}
	if len(offers) > 0 {
		h.offerTo(f, offers, len(whole), now)
	}
	return r
}

func (h *holding) offerTo(f *farFeed, offers []byte, valueBytes int, now time.Duration) {
	h.mu.Lock()
	if len(h.offers) == 0 || now-h.offeredAt > offerWithin {
		h.offers, h.offeredBytes, h.offeredAt = h.offers[:0], 0, now
	}
	h.offers, h.offeredBytes = append(h.offers, offers...), h.offeredBytes+valueBytes
	due := h.offeredBytes >= offerBatchBytes
	if due {
		f.conn.Queue(shardapi.FrameOffers, func(b []byte) []byte { return append(b, h.offers...) })
		h.offers = h.offers[:0]
	}
	h.mu.Unlock()
	if due {
		f.conn.Flush()
	}
}
