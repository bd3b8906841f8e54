package proposer

import (
	"math/bits"

	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/warm"
)

// A stampTable is a map of stamps that can be warmed. A flood's is far larger than the processor's cache, and each of its gets
// and writes looks there under the replica's lock. The zero stampTable is empty.
type stampTable struct {
	slots []keyStamp // a power of two of them, at most half in use
	keys  int
}

type keyStamp struct {
	key   keyHash
	stamp shardapi.Stamp // 0 in a free slot
}

// find returns the key's slot, or the free one that it would take.
func (t *stampTable) find(key keyHash) *keyStamp {
	for i := key; ; i++ {
		if s := t.slot(i); s.stamp == 0 || s.key == key {
			return s
		}
	}
}

func (t *stampTable) slot(i keyHash) *keyStamp { return &t.slots[i&keyHash(len(t.slots)-1)] }

// warm starts to fetch what get and raise will need.
func (t *stampTable) warm(key keyHash) {
	if t.keys > 0 {
		warm.Object(t.slot(key))
	}
}

// get returns 0 for a key that has no stamp.
func (t *stampTable) get(key keyHash) shardapi.Stamp {
	if t.keys == 0 {
		return 0
	}
	return t.find(key).stamp
}

// raise gives a key the stamp, unless it has a later one.
func (t *stampTable) raise(key keyHash, stamp shardapi.Stamp) {
	t.reserve(t.keys + 1)
	s := t.find(key)
	if s.stamp == 0 && stamp > 0 {
		t.keys++
	}
	*s = keyStamp{key, max(s.stamp, stamp)}
}

// reserve makes room for so many keys.
func (t *stampTable) reserve(keys int) {
	if 2*keys <= len(t.slots) {
		return
	}
	old := t.slots
	t.slots = make([]keyStamp, 1<<bits.Len(uint(2*keys-1)))
	for _, s := range old {
		if s.stamp != 0 {
			*t.find(s.key) = s
		}
	}
}
