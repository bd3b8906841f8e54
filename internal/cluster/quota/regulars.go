package quota

import (
	"encoding/binary"
	"slices"
	"time"
)

// maxRegulars bounds the regular keys, and with leastInterval what they can ask of a shard together.
// It has room for 256,000 nodes, and for those that have left within regularMemory.
const maxRegulars = 300_000

// regulars are the regular keys. They are in a list, since renewals wait while all are visited, which takes far longer in a map.
type regulars struct {
	list   []regular
	places map[uint64]int32 // in list, by hash
}

type regular struct {
	hash  uint64
	asked time.Duration // when it last did
}

// find returns nil for a key that is no regular.
func (rs *regulars) find(hash uint64) *regular {
	if place, known := rs.places[hash]; known {
		return &rs.list[place]
	}
	return nil
}

// add reports whether the key has joined: it was no regular, and there was room.
func (rs *regulars) add(r regular) bool {
	if len(rs.list) == maxRegulars || rs.find(r.hash) != nil {
		return false
	}
	rs.places[r.hash], rs.list = int32(len(rs.list)), append(rs.list, r)
	return true
}

func (rs *regulars) remove(hash uint64) {
	place, last := rs.places[hash], rs.list[len(rs.list)-1]
	rs.list[place], rs.places[last.hash] = last, place
	rs.list = rs.list[:len(rs.list)-1]
	delete(rs.places, hash)
}

func (rs *regulars) removeSilentSince(since time.Duration) {
	for _, r := range slices.Backward(rs.list) {
		if r.asked < since {
			rs.remove(r.hash)
		}
	}
}

func (rs *regulars) appendHashes(b []byte) []byte {
	b = slices.Grow(b, 8*len(rs.list))
	for _, r := range rs.list {
		b = binary.LittleEndian.AppendUint64(b, r.hash)
	}
	return b
}
