package mvcc

import (
	"runtime"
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
	var nodes [AheadKeys]*node
	var sum byte
	for i := range cursors {
		cursors[i].restart(x, keys[i])
		nodes[i] = x.root
	}
	for level := nodes[:len(keys)]; level[0] != nil; {
		for i, n := range level {
			cursors[i].path = append(cursors[i].path, step{n, n.bounds.rank(keys[i])})
		}
		for i := range level {
			level[i] = cursors[i].last().node
		}
		if level[0] != nil && len(cursors[0].path) > 1 { // the upper levels stay in the cache
			for _, n := range level {
				sum += n.bounds.fetch()
			}
		}
	}
	for i := range cursors {
		cursors[i].leaf = x.leafAt(cursors[i].last().leaf)
		sum += fetch(cursors[i].leaf.forks[:])
	}
	for i := range cursors {
		cursors[i].slot = cursors[i].leaf.candidate(keys[i])
	}
	for i := range cursors {
		sum += db.versions.fetch(cursors[i].leaf.entries[cursors[i].slot].ref())
	}
	for i := range cursors {
		c := &cursors[i]
		c.place, c.edits = c.leaf.locate(&db.versions, keys[i], c.slot), c.leaf.edits
	}
	db.fetched = sum
}

// Expect says that the writer now turns to key i of the last SeekAhead.
func (db *DB) Expect(i int) { db.cursor = &db.ahead[i] }

// eachAhead calls use with each version in turn, having found their keys ahead.
func (db *DB) eachAhead(refs []arena.Ref, use func(ref arena.Ref, v *Version)) {
	var keys [AheadKeys][]byte
	for ; len(refs) > 0; refs = refs[min(len(refs), AheadKeys):] {
		group := refs[:min(len(refs), AheadKeys)]
		for _, ref := range group {
			db.fetched += db.versions.fetch(ref)
		}
		for i, ref := range group {
			keys[i] = db.versions.at(ref).Key()
		}
		db.SeekAhead(keys[:len(group)])
		for i, ref := range group {
			db.Expect(i)
			use(ref, db.versions.at(ref))
		}
	}
}
