package mvcc

import (
	"unsafe"

	"keyspace/internal/state/arena"
)

// Finding one key among millions is a chain of ten or so reads from main memory,
// each of which waits for the last. So the writer works on several keys together,
// and has the processor fetch what one will need while it computes with another.
//
// A processor drops fetches once some forty cache lines are on their way.
// They must therefore be spread among the work, not issued for a whole group at once.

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

func (vs *versions) fetchHeader(ref arena.Ref) { prefetch(vs.At(ref), uintptr(headerBytes)) }

// pipeline takes items 0 to n-1 through some stages, each of which runs lead items ahead of the next.
func pipeline(n, lead int, stages ...func(i int)) {
	for first := range n + lead*(len(stages)-1) {
		for s, stage := range stages {
			if i := first - s*lead; uint(i) < uint(n) {
				stage(i)
			}
		}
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
	pipeline(len(keys), 4, func(i int) {
		cursors[i].leaf = x.leafAt(steps[i].child().leaf)
		prefetch(unsafe.Pointer(cursors[i].leaf), unsafe.Offsetof(leaf{}.entries))
	}, func(i int) {
		c := &cursors[i]
		c.slot = c.leaf.candidate(keys[i])
		fetchOne(&c.leaf.entries[c.slot])
		fetchOne(x.homes.at(c.leaf.home))
	}, func(i int) {
		db.versions.fetch(cursors[i].leaf.entries[cursors[i].slot].ref())
	}, func(i int) {
		c := &cursors[i]
		x.homes.at(c.leaf.home).above = steps[i]
		if c.arrive(c.leaf.locate(&db.versions, keys[i], c.slot)); !c.found {
			fetch(c.leaf.entries[c.slot:min(c.leaf.n+1, leafKeys)]) // which an insertion will move
		}
	})
}

// descend takes each key's step one level down. The upper levels stay in the cache, so only the lower are cold.
func descend(steps []step, keys [][]byte, cold bool) {
	var ranks [AheadKeys]rankRange
	var room [AheadKeys]uint8
	tied := room[:0]
	// settle notes what is known of key i, and fetches what it needs next.
	settle := func(i uint8, r rankRange) {
		if n := steps[i].node; r.open() {
			ranks[i], tied = r, append(tied, i)
			fetch(n.bounds.ends[max(r.low-1, 0):r.high])
		} else {
			steps[i].index = r.low
			fetchOne(&n.children[r.low])
		}
	}
	pipeline(len(steps), 4, func(i int) {
		steps[i].node = steps[i].child().node
		prefetch(unsafe.Pointer(steps[i].node), unsafe.Offsetof(node{}.pastCounts))
	}, func(i int) {
		if s := &steps[i].node.bounds; cold {
			fetch(s.heads)
			fetch(s.data[:s.shared])
		}
	}, func(i int) {
		settle(uint8(i), steps[i].node.bounds.narrow(keys[i]))
	})
	for len(tied) > 0 {
		round := tied
		tied = tied[:0]
		pipeline(len(round), 12, func(j int) {
			i := round[j]
			fetch(steps[i].node.bounds.at(ranks[i].middle()))
		}, func(j int) {
			i := round[j]
			settle(i, steps[i].node.bounds.halve(ranks[i], keys[i]))
		})
	}
}

// Expect says that the writer now turns to key i of the last SeekAhead.
func (db *DB) Expect(i int) { db.cursor = &db.ahead[i] }

// eachAhead points the cursor at each of some keys' newest versions in turn, and calls use.
func (db *DB) eachAhead(refs []arena.Ref, use func(ref arena.Ref, v *Version)) {
	x := &db.index
	// An earlier use may move a later key to another leaf, but leaves its version with a home.
	homeOf := func(i int) *home { return x.homes.at(db.versions.at(refs[i]).home) }
	pipeline(len(refs), 2, func(i int) {
		db.versions.fetchHeader(refs[i])
	}, func(i int) {
		fetchOne(homeOf(i))
	}, func(i int) {
		h := homeOf(i)
		fetchOne(x.leafAt(h.leaf))
		prefetch(unsafe.Pointer(&h.above.node.children), unsafe.Offsetof(node{}.pastCounts)-unsafe.Offsetof(node{}.children))
	}, func(i int) {
		homeOf(i).above.fetchAround()
	}, func(i int) {
		x.find(db.cursor, refs[i])
		use(refs[i], db.versions.at(refs[i]))
	})
}
