package mvcc

import (
	"slices"
	"unsafe"

	"keyspace/internal/state/arena"
)

// Finding one key among millions is a chain of ten or so reads from main memory,
// each of which waits for the last. The processor overlaps reads that do not
// depend on each other, so the writer finds several keys together, a step at a time.

// AheadKeys is the most keys that SeekAhead takes.
const AheadKeys = 32

// fetch has the processor begin to load a slice into its cache.
func fetch[T any](items []T) {
	prefetch(unsafe.Pointer(unsafe.SliceData(items)), uintptr(len(items))*unsafe.Sizeof(items[0]))
}

func fetchOne[T any](item *T) { prefetch(unsafe.Pointer(item), unsafe.Sizeof(*item)) }

// fetch fetches a version's header and a key of the usual length, without waiting for the one to find the other.
func (vs *versions) fetch(ref arena.Ref) {
	const usualKeyBytes = 64
	prefetch(vs.At(ref), uintptr(headerBytes+usualKeyBytes))
}

func (vs *versions) fetchAll(entries []entry) {
	for _, e := range entries {
		vs.fetch(e.ref())
	}
}

// fetchAround fetches the child that a step leads to, even if its hint is off by one.
func (s step) fetchAround() {
	children := s.node.children
	end := min(s.index+2, len(children))
	fetch(children[max(end-3, 0):end])
}

// SeekAhead finds the keys that the writer is about to use. It changes no result.
func (db *DB) SeekAhead(keys [][]byte) {
	if len(keys) < 2 || len(db.index.root.children) < 2 {
		return // nothing to overlap, and perhaps an empty leaf
	}
	x, cursors := &db.index, db.ahead[:len(keys)]
	var room [AheadKeys]step
	steps := room[:len(keys)]
	for i, key := range keys {
		cursors[i].restart(x, key)
		steps[i] = step{x.root, x.root.bounds.rank(key)}
	}
	for depth := 1; steps[0].child().node != nil; depth++ {
		descend(steps, keys, depth > 1)
	}
	for i := range cursors {
		cursors[i].leaf = x.leafAt(steps[i].child().leaf)
		prefetch(unsafe.Pointer(cursors[i].leaf), unsafe.Offsetof(leaf{}.entries))
	}
	for i := range cursors {
		c := &cursors[i]
		c.slot = c.leaf.candidate(keys[i])
		fetchOne(&c.leaf.entries[c.slot])
		fetchOne(x.homes.at(c.leaf.home))
	}
	for i := range cursors {
		db.versions.fetch(cursors[i].leaf.entries[cursors[i].slot].ref())
	}
	for i := range cursors {
		c := &cursors[i]
		x.homes.at(c.leaf.home).above = steps[i]
		if c.arrive(c.leaf.locate(&db.versions, keys[i], c.slot)); !c.found {
			fetch(c.leaf.entries[c.slot:min(c.leaf.n+1, leafKeys)]) // which an insertion will move
		}
	}
}

// descend takes each key's step one level down. The upper levels stay in the cache, so only the lower are cold.
func descend(steps []step, keys [][]byte, cold bool) {
	for i := range steps {
		steps[i].node = steps[i].child().node
		prefetch(unsafe.Pointer(steps[i].node), unsafe.Offsetof(node{}.pastCounts))
	}
	for i := 0; cold && i < len(steps); i++ {
		s := &steps[i].node.bounds
		fetch(s.heads)
		fetch(s.ends)
		fetch(s.data[:s.shared])
	}
	var ranks [AheadKeys]rankRange
	var room [AheadKeys]uint8
	tied := room[:0]
	// settle notes what is known of key i, and fetches what it needs next.
	settle := func(i uint8, r rankRange) {
		if n := steps[i].node; r.open() {
			ranks[i], tied = r, append(tied, i)
			fetch(n.bounds.at(r.middle()))
		} else {
			steps[i].index = r.low
			fetchOne(&n.children[r.low])
		}
	}
	for i, at := range steps {
		settle(uint8(i), at.node.bounds.narrow(keys[i]))
	}
	for len(tied) > 0 {
		round := tied
		tied = tied[:0]
		for _, i := range round {
			settle(i, steps[i].node.bounds.halve(ranks[i], keys[i]))
		}
	}
}

// Expect says that the writer now turns to key i of the last SeekAhead.
func (db *DB) Expect(i int) { db.cursor = &db.ahead[i] }

// eachAhead points the cursor at each of some keys' newest versions in turn, and calls use.
func (db *DB) eachAhead(refs []arena.Ref, use func(ref arena.Ref, v *Version)) {
	x := &db.index
	for group := range slices.Chunk(refs, AheadKeys) {
		var homes [AheadKeys]*home
		for _, ref := range group {
			db.versions.fetch(ref)
		}
		for i, ref := range group {
			homes[i] = x.homes.at(db.versions.at(ref).home)
			fetchOne(homes[i])
		}
		for _, h := range homes[:len(group)] {
			fetchOne(x.leafAt(h.leaf))
			fetchOne(&h.above.node.children)
		}
		for _, h := range homes[:len(group)] {
			h.above.fetchAround()
		}
		for _, ref := range group {
			x.find(db.cursor, ref)
			use(ref, db.versions.at(ref))
		}
	}
}
