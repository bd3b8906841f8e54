package held

import (
	"sync"
	"time"
)

const (
	slabBytes = 128 << 10
	// keepFor is three renewals of a node's Lease. It keeps a quiet shard from filling its share of memory for nothing.
	keepFor = 30 * time.Second
	// A retired slab stays for retiredFor, since reads that are under way may still refer to it.
	retiredFor = time.Second
)

type slab struct {
	data  []byte
	marks []mark    // a Fed's
	since time.Time // when it was begun, or retired
}

var slabs = sync.Pool{New: func() any { return &slab{data: make([]byte, 0, slabBytes)} }}

// A shelf holds the bytes that were put on it last, each at a position that is never used again.
type shelf struct {
	limitBytes int64
	slabs      []*slab
	dropped    uint64 // slabs that came before those
	retired    int    // the first of slabs, of which no new read is told
}

// room returns the newest slab, which can take so many more bytes, and their position.
func (s *shelf) room(bytes int) (*slab, uint64) {
	if n := len(s.slabs); n == s.retired || len(s.slabs[n-1].data)+bytes > slabBytes {
		fresh := slabs.Get().(*slab)
		fresh.data, fresh.marks, fresh.since = fresh.data[:0], fresh.marks[:0], time.Now()
		s.slabs = append(s.slabs, fresh)
	}
	last := len(s.slabs) - 1
	return s.slabs[last], s.positionOf(last) + uint64(len(s.slabs[last].data))
}

func (s *shelf) positionOf(slab int) uint64 { return (s.dropped + uint64(slab)) * slabBytes }

// from returns a slab's bytes from a position on, or nil.
func (s *shelf) from(position uint64) []byte {
	if i := position/slabBytes - s.dropped; i < uint64(len(s.slabs)) && int(position%slabBytes) < len(s.slabs[i].data) {
		return s.slabs[i].data[position%slabBytes:]
	}
	return nil
}

// trim retires the slabs that are too old or too many, telling retire of each and its position, and drops those retired earlier.
func (s *shelf) trim(retire func(*slab, uint64)) {
	now := time.Now()
	for ; s.retired < len(s.slabs); s.retired++ {
		oldest := s.slabs[s.retired]
		if int64(len(s.slabs)-s.retired-1)*slabBytes < s.limitBytes && now.Sub(oldest.since) < keepFor {
			break
		}
		retire(oldest, s.positionOf(s.retired))
		oldest.since = now
	}
	for s.retired > 0 && (now.Sub(s.slabs[0].since) >= retiredFor || int64(s.retired-1)*slabBytes > s.limitBytes/4) {
		slabs.Put(s.slabs[0])
		s.slabs[0], s.slabs = nil, s.slabs[1:]
		s.dropped, s.retired = s.dropped+1, s.retired-1
	}
}
