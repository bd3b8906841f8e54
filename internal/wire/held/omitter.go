package held

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// Offers that nothing has matched are forgotten after one or two generations, each of which ends at this age or size.
const generationAge, generationOffers = 3 * time.Second, 128 << 10

// An Omitter is a replica's side of one router's connection. The zero Omitter is ready, and safe for concurrent use.
type Omitter struct {
	mu         sync.Mutex
	secret     [16]byte
	prints     fingerprinter
	young, old map[fingerprint]uint64
	youngSince time.Time
}

// Offered takes the payload of a shardapi.FrameOffers.
func (o *Omitter) Offered(offers []byte) error {
	if len(offers)%offerBytes != 0 {
		return codec.ErrMalformed
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.young) >= generationOffers || time.Since(o.youngSince) >= generationAge {
		o.young, o.old, o.youngSince = make(map[fingerprint]uint64, len(o.young)), o.young, time.Now()
	}
	for offer := range slices.Chunk(offers, offerBytes) {
		o.young[fingerprint(offer)] = binary.LittleEndian.Uint64(offer[len(fingerprint{}):])
	}
	return nil
}

// For returns the function with which one read puts a reference in place of each value that
// its router holds, or nil if h is. A reference is good until the next call for a value of its kind.
func (o *Omitter) For(h *shardapi.Held) func(kv *etcdwire.KeyValue, previous bool) {
	if h == nil {
		return nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if time.Since(o.youngSince) >= 2*generationAge {
		o.young, o.old = nil, nil
	}
	offered := len(o.young)+len(o.old) > 0
	if offered && (o.prints.gcm == nil || o.secret != h.Secret) {
		o.secret, o.prints = h.Secret, newFingerprinter(h.Secret)
	}
	prints := o.prints
	var rooms [2][binary.MaxVarintLen64]byte
	return func(kv *etcdwire.KeyValue, previous bool) {
		var number uint64
		room, to := &rooms[0], uint64(toOwnPlain)
		if previous {
			room = &rooms[1]
		}
		if kv.Packed {
			to = toOwnPacked
		}
		switch {
		case previous && h.From > 0 && kv.Mod >= h.From && suitsFed(kv):
			to, number = toFed, formOf(kv)
		case !offered || !SuitsOwn(kv.Value):
			return
		default:
			var ok bool
			if number, ok = o.positionOf(prints.of(kv.Value)); !ok || number < h.Floor {
				return
			}
		}
		kv.Value, kv.Packed, kv.Held = appendReference(room[:0], to, number), false, true
	}
}

func (o *Omitter) positionOf(f fingerprint) (position uint64, ok bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if position, ok = o.young[f]; !ok {
		position, ok = o.old[f]
	}
	return position, ok
}
