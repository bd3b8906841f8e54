package mvcc

import (
	"bytes"
	"slices"
	"sync/atomic"
	"unsafe"

	"keyspace/internal/shardapi"
	"keyspace/internal/state/arena"
)

const nodeChildren = 64

// An index is a B+tree whose leaves are outside the Go heap. A key stays in it
// until its deletion is compacted. No leaf is empty unless it is the only one.
type index struct {
	versions *versions
	leaves   arena.Arena
	root     *node
	shape    uint64 // changes whenever keys move between leaves, or a leaf comes, goes or moves
}

type node struct {
	bounds   separators // bounds.at(i) is the least key that children[i+1] may hold
	children []child
	// pastCounts remembers how many keys were live here at a few past revisions.
	// Readers fill it, and it is cleared when the node gains or loses keys to another.
	pastCounts [8]atomic.Pointer[pastCount]
}

type pastCount struct{ revision, keys int64 }

// A child is either a node or a leaf.
type child struct {
	node    *node
	leaf    arena.Ref
	live    int64 // keys
	changed int64 // no version below has a later revision
}

// A cursor is the result of a seek.
type cursor struct {
	key   []byte
	shape uint64
	path  []step // from the root to the leaf's parent
	leaf  *leaf
	edits uint16 // the leaf's, when place was found
	place
}

func (c *cursor) restart(x *index, key []byte) {
	c.key, c.shape, c.path = append(c.key[:0], key...), x.shape, c.path[:0]
}

func (c *cursor) last() *child { return c.path[len(c.path)-1].child() }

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
	return c.leaf.entries[c.slot]
}

func (x *index) init(vs *versions) {
	x.versions, x.shape = vs, 1
	x.root = &node{children: []child{{leaf: x.newLeaf()}}}
}

func (x *index) leafAt(ref arena.Ref) *leaf { return (*leaf)(x.leaves.At(ref)) }

func (x *index) newLeaf() arena.Ref {
	ref := x.leaves.Alloc(int(unsafe.Sizeof(leaf{})))
	x.leafAt(ref).n = 0
	return ref
}

func (x *index) keyOf(e entry) []byte { return x.versions.at(e.ref()).Key() }

// seek points c at key. It costs nothing if c is already there, as it is when a Txn puts the key that it compared.
func (x *index) seek(c *cursor, key []byte) {
	if c.shape != x.shape || !bytes.Equal(c.key, key) {
		c.restart(x, key)
		for n := x.root; n != nil; n = c.last().node {
			c.path = append(c.path, step{n, n.bounds.rank(key)})
		}
		c.leaf = x.leafAt(c.last().leaf)
	} else if c.edits == c.leaf.edits {
		return
	}
	c.place, c.edits = c.leaf.search(x.versions, key), c.leaf.edits
}

// set stores the entry of the key at c.
func (x *index) set(c *cursor, e entry, revision int64) {
	if !c.found && c.leaf.n == leafKeys {
		x.splitLeaf(c)
		x.seek(c, c.key)
	}
	gained := int64(e>>63) - int64(c.entry()>>63)
	for _, at := range c.path {
		ch := at.child()
		ch.live += gained
		ch.changed = max(ch.changed, revision)
	}
	if c.found {
		c.leaf.entries[c.slot] = e
		return
	}
	c.leaf.insert(c.place, e)
	x.edited(c.leaf)
}

// edited tells the cursors in a leaf that their places may be wrong.
func (x *index) edited(l *leaf) {
	if l.edits++; l.edits == 0 {
		x.shape++ // so that an old count cannot look new
	}
}

func (x *index) splitLeaf(c *cursor) {
	x.shape++
	keep := leafKeys / 2
	if c.slot == leafKeys && !slices.ContainsFunc(c.path, func(at step) bool { return at.index < len(at.node.children)-1 }) {
		keep = leafKeys * 7 / 8 // keys are arriving in order, as they do from a snapshot
	}
	left := c.last()
	right := child{leaf: x.newLeaf(), live: countLive(c.leaf.entries[keep:]), changed: left.changed}
	left.live -= right.live
	bound := x.keyOf(c.leaf.entries[keep])[:c.leaf.forks[keep].depth()+1]
	x.leafAt(right.leaf).take(x.versions, c.leaf, keep)

	for depth, at := range slices.Backward(c.path) {
		at.node.bounds.insert(at.index, bound)
		at.node.children = slices.Insert(at.node.children, at.index+1, right)
		if len(at.node.children) < nodeChildren {
			return
		}
		var upper *node
		upper, bound = at.node.split()
		right = upper.summary()
		if depth > 0 {
			*c.path[depth-1].child() = at.node.summary()
		}
	}
	x.root = &node{children: []child{x.root.summary(), right}}
	x.root.bounds.insert(0, bound)
}

func (n *node) split() (upper *node, bound []byte) {
	const keep = nodeChildren / 2
	upper = &node{children: append(make([]child, 0, nodeChildren), n.children[keep:]...)}
	n.children = slices.Delete(n.children, keep, len(n.children))
	upper.bounds, bound = n.bounds.split(keep - 1)
	n.forgetCounts()
	return upper, bound
}

func (n *node) summary() child {
	sum := child{node: n}
	for _, ch := range n.children {
		sum.live += ch.live
		sum.changed = max(sum.changed, ch.changed)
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
	c.leaf.remove(c.slot)
	x.edited(c.leaf)
	for _, at := range slices.Backward(c.path) {
		x.shrink(at)
	}
	if len(x.root.children) == 0 {
		x.root.children = append(x.root.children, child{leaf: x.newLeaf()})
	}
	for len(x.root.children) == 1 && x.root.children[0].node != nil {
		x.root = x.root.children[0].node
		x.shape++
	}
}

func (x *index) width(ch *child) int {
	if ch.node != nil {
		return len(ch.node.children)
	}
	return int(x.leafAt(ch.leaf).n)
}

// shrink drops a child that is empty, or joins a small one to a neighbour that has room.
func (x *index) shrink(at step) {
	const small, joined = leafKeys / 3, leafKeys * 3 / 4
	n, i := at.node, at.index
	switch width := x.width(at.child()); {
	case width == 0:
		x.dropChild(n, i)
	case width > small:
	case i > 0 && width+x.width(&n.children[i-1]) <= joined:
		x.join(n, i-1)
	case i+1 < len(n.children) && width+x.width(&n.children[i+1]) <= joined:
		x.join(n, i)
	}
}

// join moves all of child i+1 into child i.
func (x *index) join(n *node, i int) {
	left, right := &n.children[i], &n.children[i+1]
	left.live += right.live
	left.changed = max(left.changed, right.changed)
	if left.node == nil {
		x.leafAt(left.leaf).take(x.versions, x.leafAt(right.leaf), 0)
	} else {
		left.node.bounds.join(n.bounds.at(i), &right.node.bounds)
		left.node.children = append(left.node.children, right.node.children...)
		left.node.forgetCounts()
	}
	x.dropChild(n, i+1)
}

func (x *index) dropChild(n *node, i int) {
	x.shape++
	if n.children[i].node == nil {
		x.leaves.Free(n.children[i].leaf)
	}
	if len(n.children) > 1 {
		n.bounds.remove(max(i-1, 0))
	}
	n.children = slices.Delete(n.children, i, i+1)
}

func (x *index) leafMoved(_, to arena.Ref) {
	var key []byte
	if l := x.leafAt(to); l.n > 0 {
		key = x.keyOf(l.entries[0])
	}
	var c cursor
	x.seek(&c, key)
	c.last().leaf = to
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

func (x *index) entriesIn(ref arena.Ref, keys shardapi.KeyRange) []entry {
	l := x.leafAt(ref)
	from, to := 0, int(l.n)
	if len(keys.Start) > 0 {
		from = l.search(x.versions, keys.Start).slot
	}
	if len(keys.End) > 0 {
		to = l.search(x.versions, keys.End).slot
	}
	return l.entries[from:max(from, to)]
}

// each yields the entries of a range in order, until yield returns false. It may
// pass over keys that have not changed since the given revision.
func (n *node) each(x *index, keys shardapi.KeyRange, since int64, yield func(entry) bool) bool {
	first, last := n.overlap(keys)
	for i := first; i <= last; i++ {
		switch ch := &n.children[i]; {
		case ch.changed < since:
		case ch.node != nil:
			if !ch.node.each(x, n.within(keys, i, first, last), since, yield) {
				return false
			}
		default:
			if !x.eachEntry(x.entriesIn(ch.leaf, n.within(keys, i, first, last)), yield) {
				return false
			}
		}
	}
	return true
}

func (x *index) eachEntry(entries []entry, yield func(entry) bool) bool {
	for i, e := range entries {
		if i%AheadKeys == 0 {
			x.versions.fetchAll(entries[i:min(i+AheadKeys, len(entries))])
		}
		if !yield(e) {
			return false
		}
	}
	return true
}
