package mvcc

import "example.com/keyspace.git/internal/replica/state/arena"

// The index can be climbed as well as descended: a key's newest version names
// the home of its leaf, a home names its node, and a node the one above it. So
// expiry, compaction and tidying, which start from a version, compare no keys.
//
// The index of an upward step is only a hint, since an insertion would otherwise
// have to visit every later sibling. Climbing mends it, so only the writer may climb.

// A homeID stays the same while its leaf moves in memory.
type homeID uint32

// A seat is the home of a leaf, and one of its cells.
type seat uint32

const cellsInSeat = leafKeys + 1

func seatAt(home homeID, cell uint8) seat { return seat(home)*cellsInSeat + seat(cell) }
func (s seat) home() homeID               { return homeID(s / cellsInSeat) }
func (s seat) cell() uint8                { return uint8(s % cellsInSeat) }

// A home holds what a leaf cannot, being outside the Go heap.
type home struct {
	leaf  arena.Ref
	above step
}

// homes grows by chunks, so that no write waits for all of them to be copied.
type homes struct {
	chunks [][]home
	spare  []homeID
}

const homesInChunk = 256

func (hs *homes) at(id homeID) *home { return &hs.chunks[id/homesInChunk][id%homesInChunk] }

func (hs *homes) used() int { return len(hs.chunks)*homesInChunk - len(hs.spare) }

func (hs *homes) add(h home) homeID {
	if len(hs.spare) == 0 {
		hs.chunks = append(hs.chunks, make([]home, homesInChunk))
		for i := range homesInChunk {
			hs.spare = append(hs.spare, homeID(len(hs.chunks)*homesInChunk-1-i))
		}
	}
	id := hs.spare[len(hs.spare)-1]
	hs.spare, *hs.at(id) = hs.spare[:len(hs.spare)-1], h
	return id
}

func (hs *homes) remove(id homeID) {
	hs.spare, *hs.at(id) = append(hs.spare, id), home{}
}

// find points c at the key whose newest version is v. It does not read the leaf, and so learns no slot.
func (x *index) find(c *cursor, v *Version) {
	c.shape, c.home = 0, v.seat.home()
	c.leaf, c.place = x.leafAt(x.homes.at(c.home).leaf), place{found: true, cell: v.seat.cell()}
}

// above returns the step that leads to a leaf.
func (x *index) above(id homeID) step {
	h := x.homes.at(id)
	return h.above.mend(nil, h.leaf)
}

// up returns the step that leads to n, which has no node if n is the root.
func (n *node) up() step {
	if n.above.node == nil {
		return step{}
	}
	return n.above.mend(n, 0)
}

// mend makes the step lead to the given child, which it seeks outward from the hint.
func (s *step) mend(n *node, leaf arena.Ref) step {
	children := s.node.children
	leads := func(i int) bool {
		return uint(i) < uint(len(children)) && children[i].node == n && children[i].leaf == leaf
	}
	for distance := range nodeChildren {
		if leads(s.index + distance) {
			s.index += distance
			return *s
		}
		if leads(s.index - distance) {
			s.index -= distance
			return *s
		}
	}
	panic("mvcc: a child is missing from the node above it")
}

// adopt points all of a node's children up at it.
func (x *index) adopt(n *node) {
	for i, ch := range n.children {
		if ch.node != nil {
			ch.node.above = step{n, i}
		} else {
			x.homes.at(x.leafAt(ch.leaf).home).above = step{n, i}
		}
	}
}
