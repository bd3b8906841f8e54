package mvcc

import "bytes"

// Settle has Reclaim give back the spare memory that has not been needed since
// the last call, and repack the index if it has lost half of its leaves.
func (db *DB) Settle() {
	db.versions.Settle()
	db.index.leaves.Settle()
	db.log.memory.Settle()
	if x := &db.index; x.repackFrom == nil && 2*x.homes.used() < x.mostLeaves {
		x.repackFrom = []byte{}
	}
}

// repack does about budget microseconds of a pass over the index. Removals leave
// its leaves half empty, and its few remaining nodes scattered over the Go heap,
// where each keeps its neighbours' memory resident. So the pass joins leaves, and
// makes new copies of the nodes above them, which the allocator puts side by side.
func (x *index) repack(budget int) {
	const leafCost, fullest = 2, leafKeys - 3
	for x.repackFrom != nil && budget > 0 {
		n, next := x.lowestNode(x.repackFrom)
		budget -= leafCost * len(n.children)
		for i := 0; i+1 < len(n.children); {
			if x.width(&n.children[i])+x.width(&n.children[i+1]) <= fullest {
				x.join(n, i)
			} else {
				i++
			}
		}
		x.renew(n)
		if x.repackFrom = next; next == nil {
			x.mostLeaves = x.homes.used()
		}
	}
}

// lowestNode returns the node above a key's leaf, and the least key of the next such node, or nil.
func (x *index) lowestNode(key []byte) (n *node, next []byte) {
	for n = x.root; n.children[0].node != nil; {
		i := n.bounds.rank(key)
		if i+1 < len(n.children) {
			next = n.bounds.at(i)
		}
		n = n.children[i].node
	}
	return n, bytes.Clone(next)
}

// renew replaces a node with a copy.
func (x *index) renew(old *node) {
	n := newNode(old.children...)
	for i := range old.bounds.ends {
		n.bounds.push(old.bounds.at(i))
	}
	n.bounds.setHeads()
	if n.above = old.up(); old == x.root {
		x.root = n
	} else {
		n.above.child().node = n
	}
	x.adopt(n)
}
