package mvcc

import (
	"bytes"
	"slices"
	"sync/atomic"
	"unsafe"

	"example.com/keyspace.git/internal/replica/state/arena"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	nodeChildren = 64
	smallWidth   = leafKeys / 3 // of a leaf or node that should be joined to another
)

// An index is a B+tree whose leaves are outside the Go heap. A key stays in it
// until its deletion is compacted. No leaf is empty unless it is the only one.
type index struct {
	versions *versions
	leaves   arena.Arena
	root     *node
	homes    homes
	shape    uint64 // changes whenever a leaf goes or moves

	mostLeaves int    // since the last repack
	repackFrom []byte // the key that a repack has come to, or nil if there is none
}

type node struct {
	bounds   separators // bounds.at(i) is the least key that children[i+1] may hold
	children []child
	above    step // has no node in the root; see up

	// The slices above live here, so that a search touches few pages.
	room struct {
		heads    [nodeChildren]uint64
		ends     [nodeChildren]uint32
		children [nodeChildren]child
	}

	// pastCounts remembers how many keys were live here at a few past revisions.
	// Readers fill it, and it is cleared when the node gains or loses keys to another.
	pastCounts [8]atomic.Pointer[pastCount]
}

func newNode(children ...child) *node {
	n := new(node)
	n.bounds.heads, n.bounds.ends, n.children = n.room.heads[:0], n.room.ends[:0], append(n.room.children[:0], children...)
	return n
}

type pastCount struct{ revision, keys int64 }

// A child is either a node or a leaf.
type child struct {
	node    *node
	leaf    arena.Ref
	live    int64 // keys
	changed int64 // no version below has a later revision
	resized int64 // no key below was created or deleted at a later revision
}

// A cursor is the result of a seek.
type cursor struct {
	key           []byte
	shape         uint64 // the index's when leaf was found, or 0 if that was not by key
	leaf          *leaf
	home          homeID // the leaf's
	edits, splits uint16 // the leaf's, when place was found
	place
}

func (c *cursor) restart(x *index, key []byte) { c.key, c.shape = append(c.key[:0], key...), x.shape }

func (c *cursor) arrive(at place) {
	c.place, c.home, c.edits, c.splits = at, c.leaf.home, c.leaf.edits, c.leaf.splits
}

type step struct {
	node  *node
	index int
}

func (s step) child() *child { return &s.node.children[s.index] }

// entry returns 0 if the key was not found.
func (c *cursor) entry() entry {
	if !c.found {
		return 0
	}
	return c.leaf.in(c.cell).verified()
}

func (x *index) init(vs *versions) {
	x.versions, x.shape = vs, 1
	x.root = newNode()
	x.root.children = append(x.root.children, child{leaf: x.newLeaf(x.root)})
}

func (x *index) leafAt(ref arena.Ref) *leaf { return (*leaf)(x.leaves.At(ref)) }

func (x *index) newLeaf(parent *node) arena.Ref {
	ref := x.leaves.Alloc(int(unsafe.Sizeof(leaf{})))
	x.leafAt(ref).init(x.homes.add(home{leaf: ref, above: step{node: parent}}))
	x.mostLeaves = max(x.mostLeaves, x.homes.used())
	return ref
}

func (x *index) keyOf(e entry) []byte { return x.versions.at(e.ref()).Key() }

// seek points c at key. It costs nothing if c is already there, as it is when a Txn puts the key that it compared.
func (x *index) seek(c *cursor, key []byte) {
	if c.shape != x.shape || c.splits != c.leaf.splits || !bytes.Equal(c.key, key) {
		c.restart(x, key)
		ch := x.root.childFor(key)
		for ch.node != nil {
			ch = ch.node.childFor(key)
		}
		c.leaf = x.leafAt(ch.leaf)
	} else if c.edits == c.leaf.edits {
		return
	}
	c.arrive(c.leaf.search(x.versions, key))
}

func (n *node) childFor(key []byte) *child { return &n.children[n.bounds.rank(key)] }

// set makes v the newest version of the key at c.
func (x *index) set(c *cursor, ref arena.Ref, v *Version) {
	if !c.found && c.leaf.n == leafKeys {
		x.splitLeaf(c)
		x.seek(c, c.key)
	}
	e := entryOf(ref, v)
	gained := int64(e>>63) - int64(c.entry()>>63)
	for at := x.above(c.home); at.node != nil; at = at.node.up() {
		ch := at.child()
		ch.changed = max(ch.changed, v.Mod)
		if gained != 0 {
			ch.live, ch.resized = ch.live+gained, max(ch.resized, v.Mod)
		}
	}
	if !c.found {
		c.found, c.cell = true, c.leaf.insert(c.place)
		x.edited(c.leaf)
	}
	*c.leaf.in(c.cell), v.seat = e, seatAt(c.home, c.cell)
}

// edited tells the cursors in a leaf that their places may be wrong.
func (x *index) edited(l *leaf) {
	if l.edits++; l.edits == 0 {
		x.shape++ // so that an old count cannot look new
	}
}

func (x *index) splitLeaf(c *cursor) {
	c.leaf.splits++
	x.edited(c.leaf)
	var room [leafKeys]entry
	at, kept := x.above(c.home), c.leaf.splitAt(c.slot)
	left, moving := at.child(), c.leaf.inOrder(&room, kept, leafKeys)
	right := child{leaf: x.newLeaf(at.node), live: countLive(moving), changed: left.changed, resized: left.resized}
	left.live -= right.live
	first, depth := moving[0], c.leaf.forks[kept].depth()
	x.leafAt(right.leaf).take(x.versions, c.leaf, kept)
	bound := x.keyOf(first)[:depth+1]

	for {
		n := at.node
		n.bounds.insert(at.index, bound)
		n.children = slices.Insert(n.children, at.index+1, right)
		if len(n.children) < nodeChildren {
			return
		}
		if n == x.root {
			x.root = newNode(child{node: n})
			x.adopt(x.root)
		}
		at = n.up()
		var upper *node
		upper, bound = n.split()
		upper.above = at
		x.adopt(upper)
		*at.child(), right = n.summary(), upper.summary()
	}
}

func (n *node) split() (upper *node, bound []byte) {
	const kept = nodeChildren / 2
	upper = newNode(n.children[kept:]...)
	n.children = slices.Delete(n.children, kept, len(n.children))
	bound = n.bounds.split(kept-1, &upper.bounds)
	n.forgetCounts()
	return upper, bound
}

func (n *node) summary() child {
	sum := child{node: n}
	for _, ch := range n.children {
		sum.live += ch.live
		sum.changed, sum.resized = max(sum.changed, ch.changed), max(sum.resized, ch.resized)
	}
	return sum
}

func (n *node) forgetCounts() {
	for i := range n.pastCounts {
		n.pastCounts[i].Store(nil)
	}
}

// remove drops the key at c, which must not be live.
func (x *index) remove(c *cursor) {
	c.leaf.remove(c.cell)
	if x.edited(c.leaf); c.leaf.n > smallWidth {
		return
	}
	for at := x.above(c.home); at.node != nil && x.shrink(at); {
		at = at.node.up()
	}
	if len(x.root.children) == 0 {
		x.root.children = append(x.root.children, child{leaf: x.newLeaf(x.root)})
	}
	for len(x.root.children) == 1 && x.root.children[0].node != nil {
		x.root = x.root.children[0].node
		x.root.above = step{}
	}
}

func (x *index) width(ch *child) int {
	if ch.node != nil {
		return len(ch.node.children)
	}
	return int(x.leafAt(ch.leaf).n)
}

// shrink drops a child that is empty, or joins a small one to a neighbour that has room. It reports whether it did.
func (x *index) shrink(at step) bool {
	const joined = leafKeys * 3 / 4
	n, i := at.node, at.index
	switch width := x.width(at.child()); {
	case width == 0:
		x.dropChild(n, i)
	case width > smallWidth:
		return false
	case i > 0 && width+x.width(&n.children[i-1]) <= joined:
		x.join(n, i-1)
	case i+1 < len(n.children) && width+x.width(&n.children[i+1]) <= joined:
		x.join(n, i)
	default:
		return false
	}
	return true
}

// join moves all of child i+1 into child i.
func (x *index) join(n *node, i int) {
	left, right := &n.children[i], &n.children[i+1]
	left.live += right.live
	left.changed, left.resized = max(left.changed, right.changed), max(left.resized, right.resized)
	if left.node == nil {
		x.leafAt(left.leaf).take(x.versions, x.leafAt(right.leaf), 0)
	} else {
		left.node.bounds.join(n.bounds.at(i), &right.node.bounds)
		left.node.children = append(left.node.children, right.node.children...)
		left.node.forgetCounts()
		x.adopt(left.node)
	}
	x.dropChild(n, i+1)
}

func (x *index) dropChild(n *node, i int) {
	x.shape++
	if n.children[i].node == nil {
		x.homes.remove(x.leafAt(n.children[i].leaf).home)
		x.leaves.Free(n.children[i].leaf)
	}
	if len(n.children) > 1 {
		n.bounds.remove(max(i-1, 0))
	}
	n.children = slices.Delete(n.children, i, i+1)
}

func (x *index) leafMoved(_, to arena.Ref) {
	l := x.leafAt(to)
	x.above(l.home).child().leaf = to
	x.homes.at(l.home).leaf = to
	x.shape++
}

// overlap returns the first and last children that may hold keys of the range.
func (n *node) overlap(keys shardapi.KeyRange) (first, last int) {
	if len(keys.End) == 0 {
		return n.bounds.rank(keys.Start), len(n.children) - 1
	}
	return n.bounds.rank(keys.Start), n.bounds.rank(keys.End)
}

// within drops the bounds of a range that cannot cut child i. A range with no bounds is the whole child.
func (n *node) within(keys shardapi.KeyRange, i, first, last int) shardapi.KeyRange {
	if i > first || i > 0 && bytes.Equal(keys.Start, n.bounds.at(i-1)) {
		keys.Start = nil
	}
	if i < last {
		keys.End = nil
	}
	return keys
}

func (x *index) entriesIn(room *[leafKeys]entry, ref arena.Ref, keys shardapi.KeyRange) []entry {
	l := x.leafAt(ref)
	from, to := 0, int(l.n)
	if len(keys.Start) > 0 {
		from = l.search(x.versions, keys.Start).slot
	}
	if len(keys.End) > 0 {
		to = l.search(x.versions, keys.End).slot
	}
	return l.inOrder(room, from, max(from, to))
}

// A sieve says which keys a walk may pass over. The zero sieve passes over none.
type sieve struct {
	unchangedSince int64 // those with no version from this revision on
	deletedBy      int64 // those that have been deleted since this revision or before
}

// each yields the entries of a range in order, until yield returns false.
func (n *node) each(x *index, keys shardapi.KeyRange, skip sieve, yield func(entry) bool) bool {
	first, last := n.overlap(keys)
	for i := first; i <= last; i++ {
		ch := &n.children[i]
		onlyLive := skip.deletedBy > 0 && ch.resized <= skip.deletedBy
		switch {
		case ch.changed < skip.unchangedSince, onlyLive && ch.live == 0:
		case ch.node != nil:
			if !ch.node.each(x, n.within(keys, i, first, last), skip, yield) {
				return false
			}
		default:
			var room [leafKeys]entry
			entries := x.entriesIn(&room, ch.leaf, n.within(keys, i, first, last))
			if onlyLive && ch.live < int64(len(entries)) {
				entries = slices.DeleteFunc(entries, func(e entry) bool { return !e.live() })
			}
			if !x.eachEntry(entries, yield) {
				return false
			}
		}
	}
	return true
}

// appendNewest appends the newest versions of a range's keys, a leaf at a time, until there are enough. Unlike each, it fetches none of them.
// The range must have no end.
func (n *node) appendNewest(x *index, refs []arena.Ref, keys shardapi.KeyRange, enough int) []arena.Ref {
	first, last := n.overlap(keys)
	for _, ch := range n.children[first:min(last+1, first+enough/leafKeys)] {
		if ch.node == nil {
			fetch(x.leafAt(ch.leaf))
		}
	}
	for i := first; i <= last && len(refs) < enough; i++ {
		if ch := &n.children[i]; ch.node != nil {
			refs = ch.node.appendNewest(x, refs, n.within(keys, i, first, last), enough)
		} else {
			var room [leafKeys]entry
			for _, e := range x.entriesIn(&room, ch.leaf, n.within(keys, i, first, last)) {
				refs = append(refs, e.ref())
			}
		}
	}
	return refs
}

func (x *index) eachEntry(entries []entry, yield func(entry) bool) bool {
	for i, e := range entries {
		if i%AheadKeys == 0 {
			for _, next := range entries[i:min(i+AheadKeys, len(entries))] {
				x.versions.fetch(next.ref())
			}
		}
		if !yield(e) {
			return false
		}
	}
	return true
}
