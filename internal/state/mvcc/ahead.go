package mvcc

import (
	"runtime"
	"slices"
	"unsafe"

	"keyspace/internal/state/arena"
)

// Finding one key among millions is a chain of five or so reads from main memory,
// each of which waits for the last. The processor overlaps reads that do not
// depend on each other, so the writer finds several keys together, a step at a time.

// AheadKeys is the most keys that SeekAhead takes.
const AheadKeys = 16

const cacheLine = 64

// fetch reads a byte from each cache line of a slice. The caller must keep the
// result somewhere, or the compiler drops the reads.
func fetch[T any](items []T) (sum byte) {
	b := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(items))), uintptr(len(items))*unsafe.Sizeof(items[0]))
	for i := 0; i < len(b); i += cacheLine {
		sum += b[i]
	}
	if len(b) > 0 {
		sum += b[len(b)-1]
	}
	return sum
}

// fetch reads a version's header and the start of its key, without waiting for the one to find the other.
func (vs *versions) fetch(ref arena.Ref) byte {
	const minSlotBytes = headerBytes + 16
	b := (*[minSlotBytes]byte)(vs.At(ref))
	return b[0] + b[headerBytes/2] + b[minSlotBytes-1]
}

func (vs *versions) fetchAll(entries []entry) {
	var sum byte
	for _, e := range entries {
		sum += vs.fetch(e.ref())
	}
	runtime.KeepAlive(sum)
}

// SeekAhead finds the keys that the writer is about to use. It changes no result.
func (db *DB) SeekAhead(keys [][]byte) {
	if len(keys) < 2 || len(db.index.root.children) < 2 {
		return // nothing to overlap, and perhaps an empty leaf
	}
	x, cursors := &db.index, db.ahead[:len(keys)]
	var found [AheadKeys]*child
	var sum byte
	for i, key := range keys {
		cursors[i].restart(x, key)
		found[i] = x.root.childFor(key)
	}
	level := found[:len(keys)]
	for depth := 1; level[0].node != nil; depth++ {
		if depth > 1 { // the upper levels stay in the cache
			for _, ch := range level {
				sum += ch.node.bounds.fetch()
			}
		}
		for i, ch := range level {
			level[i] = ch.node.childFor(keys[i])
		}
	}
	for i := range cursors {
		cursors[i].leaf = x.leafAt(level[i].leaf)
		sum += fetch(cursors[i].leaf.forks[:])
	}
	for i := range cursors {
		cursors[i].slot = cursors[i].leaf.candidate(keys[i])
	}
	for i := range cursors {
		c := &cursors[i]
		sum += db.versions.fetch(c.leaf.entries[c.slot].ref()) + byte(x.homes.at(c.leaf.home).above.index)
	}
	for i := range cursors {
		c := &cursors[i]
		c.arrive(c.leaf.locate(&db.versions, keys[i], c.slot))
	}
	db.fetched = sum
}

// Expect says that the writer now turns to key i of the last SeekAhead.
func (db *DB) Expect(i int) { db.cursor = &db.ahead[i] }

// eachAhead points the cursor at each of some keys' newest versions in turn, and calls use.
func (db *DB) eachAhead(refs []arena.Ref, use func(ref arena.Ref, v *Version)) {
	x := &db.index
	for group := range slices.Chunk(refs, 2*AheadKeys) {
		var sum byte
		for _, ref := range group {
			sum += db.versions.fetch(ref)
		}
		for _, ref := range group {
			sum += byte(x.homes.at(db.versions.at(ref).home).leaf)
		}
		for _, ref := range group {
			h := x.homes.at(db.versions.at(ref).home)
			sum += fetch(unsafe.Slice(x.leafAt(h.leaf), 1))
		}
		for _, ref := range group {
			at := x.homes.at(db.versions.at(ref).home).above
			sum += byte(at.node.children[min(at.index, len(at.node.children)-1)].leaf)
		}
		db.fetched = sum
		for _, ref := range group {
			x.find(db.cursor, ref)
			use(ref, db.versions.at(ref))
		}
	}
}
