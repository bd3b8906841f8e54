package mvcc

import (
	"unsafe"

	"example.com/keyspace.git/internal/replica/state/arena"
)

// Finding one key among millions is a chain of ten or so reads from main memory, each of which
// waits for the last. So the writer finds several keys together, a step at a time. As soon as
// one key's step shows what its next will read, that is fetched, while the other keys take theirs.

// AheadKeys is the most keys that SeekAhead takes.
const AheadKeys = 32

// Fetch starts to bring a slice into the cache.
func Fetch[T any](items []T) {
	if len(items) > 0 {
		arena.Prefetch(unsafe.Pointer(&items[0]), uintptr(len(items))*unsafe.Sizeof(items[0]))
	}
}

func fetch[T any](p *T) { arena.Prefetch(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

func (vs *versions) fetchHeader(ref arena.Ref) { fetch((*Version)(vs.At(ref))) }

// fetch fetches a version's header and a key of the usual length.
func (vs *versions) fetch(ref arena.Ref) {
	const usualKeyBytes = 72
	arena.Prefetch(vs.At(ref), uintptr(headerBytes+leaseBytes+usualKeyBytes))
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
	for steps[0].child().node != nil {
		for i, at := range steps {
			steps[i].node = at.child().node
			arena.Prefetch(unsafe.Pointer(steps[i].node), unsafe.Offsetof(at.node.room)+48*8)
		}
		rankAll(steps, keys)
	}
	for i, at := range steps {
		cursors[i].leaf = x.leafAt(at.child().leaf)
		arena.Prefetch(unsafe.Pointer(cursors[i].leaf), unsafe.Offsetof(leaf{}.entries))
	}
	for i := range cursors {
		c := &cursors[i]
		c.slot = c.leaf.candidate(keys[i])
		Fetch(c.leaf.entries[c.slot:c.leaf.n]) // which an insertion will move
		fetch(x.homes.at(c.leaf.home))
	}
	for i := range cursors {
		c := &cursors[i]
		db.versions.fetch(c.leaf.entries[c.slot].ref())
	}
	for i := range cursors {
		c := &cursors[i]
		x.homes.at(c.leaf.home).above = steps[i]
		c.arrive(c.leaf.locate(&db.versions, keys[i], c.slot))
	}
}

// rankAll sets the index of each key's step, and fetches the child there.
func rankAll(steps []step, keys [][]byte) {
	var ranks [AheadKeys]rankRange
	var room [AheadKeys]int
	tied := room[:0]
	for _, at := range steps {
		Fetch(at.node.bounds.data[:at.node.bounds.shared])
	}
	for i, at := range steps {
		if ranks[i] = at.node.bounds.narrow(keys[i]); ranks[i].open() {
			tied = append(tied, i)
			Fetch(at.node.bounds.ends[ranks[i].low:ranks[i].high])
		} else {
			steps[i].choose(ranks[i].low)
		}
	}
	for _, i := range tied {
		Fetch(steps[i].node.bounds.at(ranks[i].middle()))
	}
	for len(tied) > 0 {
		round := tied
		tied = tied[:0]
		for _, i := range round {
			s := &steps[i].node.bounds
			if ranks[i] = s.halve(ranks[i], keys[i]); ranks[i].open() {
				tied = append(tied, i)
				Fetch(s.at(ranks[i].middle()))
			} else {
				steps[i].choose(ranks[i].low)
			}
		}
	}
}

func (s *step) choose(index int) {
	s.index = index
	fetch(s.child())
}

// Expect says that the writer now turns to key i of the last SeekAhead.
func (db *DB) Expect(i int) { db.cursor = &db.ahead[i] }

// What eachAhead fetches of a leaf.
const fetchForSearch, fetchForRemoval = false, true

// eachAhead points the cursor at each of some keys' newest versions in turn, and calls use.
// Meanwhile it fetches the way up from those that follow, each step of it a few versions before the next.
func (db *DB) eachAhead(refs []arena.Ref, whole bool, use func(ref arena.Ref, v *Version)) {
	const lead = 6
	x := &db.index
	homeOf := func(i int) *home { return x.homes.at(db.versions.at(refs[i]).home) }
	for i := -3 * lead; i < len(refs); i++ {
		if next := uint(i + 3*lead); next < uint(len(refs)) {
			db.versions.fetch(refs[next])
		}
		if next := i + 2*lead; uint(next) < uint(len(refs)) {
			fetch(homeOf(next))
		}
		if next := i + lead; uint(next) < uint(len(refs)) {
			h := homeOf(next)
			l, n := x.leafAt(h.leaf), h.above.node
			if whole {
				arena.Prefetch(unsafe.Pointer(l), 640)
			} else {
				fetch(&l.n)
				Fetch(l.entries[:48])
			}
			fetch(&n.above)
			fetch(&n.room.children[h.above.index])
		}
		if i >= 0 {
			x.find(db.cursor, refs[i])
			use(refs[i], db.versions.at(refs[i]))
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
