package mvcc

import (
	"unsafe"

	"example.com/keyspace.git/internal/replica/state/arena"
	"example.com/keyspace.git/internal/wire/warm"
)

// Finding one key among millions is a chain of ten or so reads from main memory, each of which
// waits for the last. So the writer finds several keys together, a step at a time. As soon as
// one key's step shows what its next will read, that is fetched, while the other keys take theirs.

// AheadKeys is the most keys that SeekAhead takes.
const AheadKeys = 32

// Fetch starts to bring a slice into the cache.
func Fetch[T any](items []T) {
	if len(items) > 0 {
		warm.Memory(unsafe.Pointer(&items[0]), uintptr(len(items))*unsafe.Sizeof(items[0]))
	}
}

func fetch[T any](p *T) { warm.Memory(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// fetchPart is fetch for what is at an offset from p. To take a field's address, Go would read *p to check for nil, and wait.
func fetchPart[T any](p *T, offset, bytes uintptr) {
	warm.Memory(unsafe.Add(unsafe.Pointer(p), offset), bytes)
}

func (vs *versions) fetchHeader(ref arena.Ref) { fetch((*Version)(vs.At(ref))) }

// fetch fetches a version's header and a key of the usual length.
func (vs *versions) fetch(ref arena.Ref) {
	const usualKeyBytes = 72
	warm.Memory(vs.At(ref), uintptr(headerBytes+leaseBytes+usualKeyBytes))
}

// fetchSlots fetches what a search or a removal reads, but for the last two forks, which begin another cache line.
func (l *leaf) fetchSlots() { fetchPart(l, 0, unsafe.Offsetof(l.entries)-8) }

// fetchHeader fetches so many of the node's heads too.
func (n *node) fetchHeader(heads uintptr) { fetchPart(n, 0, unsafe.Offsetof(n.room)+heads*8) }

func (s step) fetchChild() {
	const size = unsafe.Sizeof(child{})
	fetchPart(s.node, unsafe.Offsetof(s.node.room)+unsafe.Offsetof(s.node.room.children)+uintptr(s.index)*size, size)
}

func (v *Version) fetchData() {
	const mostBytes = 512 // the processor sees for itself that the rest is wanted
	Fetch(v.data()[:min(v.Size(), mostBytes)])
}

// SeekAhead finds the keys that the writer is about to use. It changes no result.
func (db *DB) SeekAhead(keys [][]byte) {
	if !db.overlaps(keys) {
		return
	}
	x, cursors := &db.index, db.ahead[:len(keys)]
	var steps [AheadKeys]step
	db.approach(keys, cursors, steps[:len(keys)], true)
	for i := range cursors {
		c := &cursors[i]
		c.restart(x, keys[i])
		x.homes.at(c.leaf.home).above = steps[i]
		c.arrive(c.leaf.locate(&db.versions, keys[i], c.slot))
		if e := c.entry(); e.live() {
			db.fetchForUpdate(db.versions.at(e.ref()))
		}
	}
}

// GetEach is Get for up to AheadKeys keys, in one step if it can find them together.
func (r *Reader) GetEach(keys [][]byte, view View, use func(key []byte, v *Version)) {
	if !r.proceed() || !r.db.overlaps(keys) {
		for _, key := range keys {
			use(key, r.Get(key, view))
		}
		return
	}
	var cursors [AheadKeys]cursor
	var steps [AheadKeys]step
	r.db.approach(keys, cursors[:len(keys)], steps[:len(keys)], false)
	for i, key := range keys {
		c := &cursors[i]
		if c.place = c.leaf.locate(&r.db.versions, key, c.slot); c.found {
			r.db.versions.at(c.entry().ref()).fetchData()
		}
	}
	for i, key := range keys {
		if c := &cursors[i]; c.found {
			use(key, r.visible(c.entry(), view))
		} else {
			r.work += visitCost
			use(key, nil)
		}
	}
}

// overlaps reports false if there is nothing to overlap, and perhaps an empty leaf.
func (db *DB) overlaps(keys [][]byte) bool { return len(keys) > 1 && len(db.index.root.children) > 1 }

// approach gives each key's cursor its leaf and the likeliest slot, whose version it fetches. It leaves each step above that leaf.
func (db *DB) approach(keys [][]byte, cursors []cursor, steps []step, toWrite bool) {
	x := &db.index
	for i, key := range keys {
		steps[i] = step{x.root, x.root.bounds.rank(key)}
	}
	for steps[0].child().node != nil {
		for i, at := range steps {
			steps[i].node = at.child().node
			steps[i].node.fetchHeader(nodeChildren * 3 / 4)
		}
		rankAll(steps, keys)
	}
	for i, at := range steps {
		cursors[i].leaf = x.leafAt(at.child().leaf)
		cursors[i].leaf.fetchSlots()
	}
	for i := range cursors {
		c := &cursors[i]
		c.slot = c.leaf.candidate(keys[i])
		if fetch(c.leaf.at(c.slot)); toWrite {
			fetch(c.leaf.at(min(int(c.leaf.n), leafKeys-1))) // which an insertion will use
			fetch(x.homes.at(c.leaf.home))
		}
	}
	for i := range cursors {
		c := &cursors[i]
		db.versions.fetch(c.leaf.at(c.slot).ref())
	}
}

// fetchForUpdate fetches what is read of a version when it is replaced.
func (db *DB) fetchForUpdate(v *Version) {
	fetch(unsafe.SliceData(v.Value()))
	if lease := v.Lease(); lease != 0 {
		fetch(db.leased[lease])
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
	s.fetchChild()
}

// Expect says that the writer now turns to key i of the last SeekAhead.
func (db *DB) Expect(i int) { db.cursor = &db.ahead[i] }

// What eachAhead's caller does with each key.
const fetchForSet, fetchForRemoval = false, true

// eachAhead points the cursor at each of some keys' newest versions in turn, and calls use. Their headers should
// have been fetched. It fetches the way up from those that follow, each step of it a few versions before the next.
func (db *DB) eachAhead(refs []arena.Ref, removal bool, use func(ref arena.Ref, v *Version)) {
	const lead = 6
	x := &db.index
	for i := -3 * lead; i < len(refs); i++ {
		if next := i + 3*lead; next < len(refs) && !removal {
			db.versions.fetch(refs[next])
		}
		if next := i + 2*lead; 0 <= next && next < len(refs) {
			fetch(x.homes.at(db.versions.at(refs[next]).seat.home()))
		}
		if next := i + lead; 0 <= next && next < len(refs) {
			at := db.versions.at(refs[next]).seat
			if h := x.homes.at(at.home()); removal {
				x.leafAt(h.leaf).fetchSlots()
			} else {
				fetch(x.leafAt(h.leaf).in(at.cell()))
				h.above.node.fetchHeader(0)
				h.above.fetchChild()
			}
		}
		if i >= 0 {
			v := db.versions.at(refs[i])
			x.find(db.cursor, v)
			use(refs[i], v)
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
