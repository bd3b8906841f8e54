package mvcc

import (
	"runtime"
	"slices"
	"unsafe"

	"example.com/keyspace.git/internal/replica/state/arena"
)

// Finding one key among millions is a chain of ten or so reads from main memory,
// each of which waits for the last. The processor overlaps reads that do not
// depend on each other, so the writer finds several keys together, a step at a time.
//
// It overlaps only what is within a few hundred instructions. So each step has a
// loop that does nothing but fetch, and then one that computes.

// AheadKeys is the most keys that SeekAhead takes.
const AheadKeys = 32

const cacheLine = 64

// keep stops the compiler from dropping a read whose only purpose is to fill the cache.
func keep[T ~uint8 | ~int16 | ~uint32 | ~int | ~uint64](read T) { runtime.KeepAlive(read) }

// Fetch reads a byte from each cache line of a slice.
func Fetch[T any](items []T) {
	p, size := unsafe.Pointer(unsafe.SliceData(items)), len(items)*int(unsafe.Sizeof(items[0]))
	for ; size > 0; size -= cacheLine {
		keep(*(*byte)(unsafe.Add(p, size-1)))
	}
	if len(items) > 0 {
		keep(*(*byte)(p))
	}
}

// fetchHeader reads both ends of a version's header.
func (vs *versions) fetchHeader(ref arena.Ref) {
	b := (*[headerBytes]byte)(vs.At(ref))
	keep(b[0] + b[headerBytes-1])
}

// fetch reads a version's header and the start of its key, without waiting for the one to find the other.
func (vs *versions) fetch(ref arena.Ref) {
	const minSlotBytes = headerBytes + 16
	b := (*[minSlotBytes]byte)(vs.At(ref))
	keep(b[0] + b[headerBytes/2] + b[minSlotBytes-1])
}

// fetchKeyRest reads what fetch leaves of a key of the usual length.
func (v *Version) fetchKeyRest() {
	key := v.Key()
	keep(key[len(key)/2] + key[len(key)-1])
}

func (v *Version) fetchData() {
	const mostBytes = 512 // the processor sees for itself that the rest is wanted
	Fetch(v.data()[:min(v.Size(), mostBytes)])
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
		for i, at := range steps {
			steps[i].node = at.child().node
		}
		if depth > 1 { // the upper levels stay in the cache
			fetchBounds(steps)
		}
		rankAll(steps, keys)
	}
	for i, at := range steps {
		cursors[i].leaf = x.leafAt(at.child().leaf)
	}
	for i := range cursors {
		l := cursors[i].leaf
		keep(fork(l.n) + l.forks[13] + l.forks[29] + l.forks[45])
	}
	for i := range cursors {
		cursors[i].slot = cursors[i].leaf.candidate(keys[i])
	}
	var similar [AheadKeys]arena.Ref
	for i := range cursors {
		c := &cursors[i]
		similar[i] = c.leaf.entries[c.slot].ref()
		keep(x.homes.at(c.leaf.home).above.index)
	}
	for _, ref := range similar[:len(keys)] {
		db.versions.fetch(ref)
	}
	for _, ref := range similar[:len(keys)] {
		db.versions.at(ref).fetchKeyRest()
	}
	for i := range cursors {
		c := &cursors[i]
		x.homes.at(c.leaf.home).above = steps[i]
		c.arrive(c.leaf.locate(&db.versions, keys[i], c.slot))
	}
	for i := range cursors {
		if c := &cursors[i]; !c.found {
			Fetch(c.leaf.entries[c.slot:c.leaf.n]) // which an insertion will move
		}
	}
}

func fetchBounds(steps []step) {
	for _, at := range steps {
		n := at.node
		heads := &n.room.heads
		keep(uint64(n.bounds.shared+len(n.children)) + heads[0] + heads[8] + heads[16] + heads[24] + heads[32] + heads[40])
	}
	for _, at := range steps {
		Fetch(at.node.bounds.data[:at.node.bounds.shared])
	}
}

// rankAll sets the index of each key's step.
func rankAll(steps []step, keys [][]byte) {
	var ranks [AheadKeys]rankRange
	var room [AheadKeys]int
	tied := room[:0]
	for i, at := range steps {
		if ranks[i] = at.node.bounds.narrow(keys[i]); ranks[i].open() {
			tied = append(tied, i)
		}
	}
	for _, i := range tied {
		keep(steps[i].node.bounds.ends[ranks[i].middle()])
	}
	for len(tied) > 0 {
		for _, i := range tied {
			s, middle := &steps[i].node.bounds, ranks[i].middle()
			keep(s.data[s.start(middle)] + s.data[s.ends[middle]-1])
		}
		round := tied
		tied = tied[:0]
		for _, i := range round {
			if ranks[i] = steps[i].node.bounds.halve(ranks[i], keys[i]); ranks[i].open() {
				tied = append(tied, i)
			}
		}
	}
	for i := range steps {
		steps[i].index = ranks[i].low
	}
}

// Expect says that the writer now turns to key i of the last SeekAhead.
func (db *DB) Expect(i int) { db.cursor = &db.ahead[i] }

// What eachAhead fetches of a leaf.
const fetchForSearch, fetchForRemoval = false, true

// eachAhead points the cursor at each of some keys' newest versions in turn, and calls use.
func (db *DB) eachAhead(refs []arena.Ref, whole bool, use func(ref arena.Ref, v *Version)) {
	x := &db.index
	for group := range slices.Chunk(refs, AheadKeys) {
		var room [AheadKeys]home
		homes := room[:len(group)]
		for _, ref := range group {
			keep(db.versions.at(ref).home)
		}
		for i, ref := range group {
			homes[i] = *x.homes.at(db.versions.at(ref).home)
		}
		for _, h := range homes {
			l := x.leafAt(h.leaf)
			e := &l.entries
			keep(entry(l.n) + e[0] + e[7] + e[15] + e[23] + e[31])
			if whole {
				keep(l.forks[13] + l.forks[29])
			}
		}
		for _, h := range homes {
			n := h.above.node
			keep(len(n.children) + n.above.index + int(n.room.children[h.above.index].leaf))
		}
		for _, ref := range group {
			x.find(db.cursor, ref)
			use(ref, db.versions.at(ref))
		}
	}
}

// fetchLogged fetches the keys of some versions in the log, or all of them and of those that they replaced.
func (h *History) fetchLogged(start, end int64, whole bool) {
	var room [2 * AheadKeys]arena.Ref
	refs := room[:0]
	for p := start; p < end; p++ {
		refs = append(refs, *h.log.slot(p))
	}
	for _, ref := range refs {
		h.versions.fetch(ref)
	}
	if !whole {
		return
	}
	logged := len(refs)
	for _, ref := range refs[:logged] {
		if prev := h.versions.at(ref).prev; prev != 0 {
			refs = append(refs, prev)
		}
	}
	for _, ref := range refs[logged:] {
		h.versions.fetchHeader(ref)
	}
	for _, ref := range refs {
		h.versions.at(ref).fetchData()
	}
}

// fetchChains fetches some keys' versions back to a revision, one of each key at a time, as far as two steps will go.
func (h *History) fetchChains(newest []arena.Ref, since int64) {
	var room [AheadKeys]arena.Ref
	refs := append(room[:0], newest...)
	for work := int64(0); len(refs) > 0 && work < 2*StepBytes; {
		for _, ref := range refs {
			h.versions.fetchHeader(ref)
		}
		round := refs
		refs = refs[:0]
		for _, ref := range round {
			v := h.versions.at(ref)
			v.fetchData()
			if work += visitCost + v.Size(); v.prev != 0 && v.Mod >= since {
				refs = append(refs, v.prev)
			}
		}
	}
}
