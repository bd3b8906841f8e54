package mvcc

import (
	"bytes"
	"hash/maphash"
	"math/bits"

	"keyspace/internal/state/arena"
)

// hints remember where keys were found, by their hash, so that the next update need not descend the index.
// Nothing keeps them true: each is checked against the key that it leads to. They exist only while updates come in groups.
type hints struct {
	seed  maphash.Seed
	table []hint
	used  bool // since the last Settle
}

// A hint is a leaf's home, above slotBits that hold a slot counted from 1. It is 0 if there is none.
type hint uint32

const (
	slotBits  = 6
	mostHints = 4 << 20
)

// prepare makes the table suit the number of keys held.
func (hs *hints) prepare(held int64) {
	if size := min(2<<bits.Len64(uint64(held)), mostHints); len(hs.table) < size {
		hs.seed, hs.table = maphash.MakeSeed(), make([]hint, size)
	}
	hs.used = true
}

func (hs *hints) of(key []byte) *hint {
	return &hs.table[maphash.Bytes(hs.seed, key)&uint64(len(hs.table)-1)]
}

func (hs *hints) settle() {
	if !hs.used {
		hs.table = nil
	}
	hs.used = false
}

func hintAt(c *cursor) hint { return hint(c.leaf.home)<<slotBits | hint(c.slot+1) }

// followHints completes each cursor whose hint is right, and appends the others to missed.
func (x *index) followHints(cursors []*cursor, places []*hint, missed []*cursor) []*cursor {
	var hinted [AheadKeys]hint
	var homes [AheadKeys]home
	var refs [AheadKeys]arena.Ref
	for i, place := range places {
		hinted[i] = *place
	}
	for i, h := range hinted[:len(places)] {
		homes[i] = *x.homes.at(homeID(h >> slotBits))
	}
	for i, c := range cursors {
		c.slot = int(hinted[i]%(1<<slotBits)) - 1
		if h := &homes[i]; h.leaf != 0 && c.slot >= 0 {
			c.leaf = x.leafAt(h.leaf)
			keep(entry(c.leaf.n) + c.leaf.entries[c.slot] + entry(h.above.node.room.children[h.above.index].leaf) + entry(len(h.above.node.children)))
		}
	}
	for i, c := range cursors {
		if homes[i].leaf != 0 && c.slot >= 0 && c.slot < int(c.leaf.n) {
			refs[i] = c.leaf.entries[c.slot].ref()
			x.versions.fetch(refs[i])
		}
	}
	for _, ref := range refs[:len(cursors)] {
		if ref != 0 {
			x.versions.at(ref).fetchKeyRest()
		}
	}
	for i, c := range cursors {
		if refs[i] != 0 && bytes.Equal(x.versions.at(refs[i]).Key(), c.key) {
			c.arrive(place{slot: c.slot, found: true})
		} else {
			missed = append(missed, c)
		}
	}
	return missed
}
