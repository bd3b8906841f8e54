package fanout

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"
)

// An index maps names to values, and finds those whose spans hold a key in time
// that grows with the matches and the logarithm of the rest. It is a treap
// ordered by name, in which each node knows the furthest end below it.
type index[T any] struct {
	root *node[T]
	size int
}

type node[T any] struct {
	name        interestName
	reach       string // the greatest end in this subtree
	left, right *node[T]
	priority    uint32
	value       T
}

// get returns nil if the name has no node.
func (x *index[T]) get(name interestName) *node[T] {
	for n := x.root; n != nil; {
		switch order := name.compare(&n.name); {
		case order < 0:
			n = n.left
		case order > 0:
			n = n.right
		default:
			return n
		}
	}
	return nil
}

// insert returns a new node for a name that has none. It does not recurse down the
// tree, since its callers are new goroutines that would grow their stacks under a lock.
func (x *index[T]) insert(name interestName) *node[T] {
	fresh := &node[T]{name: name, priority: rand.Uint32()}
	place, above := &x.root, make([]*node[T], 0, 48)
	for n := *place; n != nil && n.priority >= fresh.priority; n = *place {
		if above, place = append(above, n), &n.right; name.compare(&n.name) < 0 {
			place = &n.left
		}
	}
	fresh.left, fresh.right = (*place).split(&name)
	*place = fresh.measure()
	for _, n := range slices.Backward(above) {
		if laterEnd(n.reach, name.end) == n.reach {
			break
		}
		n.reach = name.end
	}
	x.size++
	return fresh
}

// delete removes a name that has a node.
func (x *index[T]) delete(name interestName) {
	x.root = x.root.delete(&name)
	x.size--
}

// find appends the value of every name whose span holds key.
func (x *index[T]) find(key []byte, found []*T) []*T { return x.root.find(key, found) }

func (x *index[T]) all() iter.Seq[*T] {
	return func(yield func(*T) bool) { x.root.each(yield) }
}

func (n *node[T]) each(yield func(*T) bool) bool {
	return n == nil || n.left.each(yield) && yield(&n.value) && n.right.each(yield)
}

func (n *node[T]) find(key []byte, found []*T) []*T {
	for n != nil && (n.reach == "" || string(key) < n.reach) {
		if string(key) < n.name.start {
			n = n.left
			continue
		}
		found = n.left.find(key, found)
		if n.name.end == "" || string(key) < n.name.end {
			found = append(found, &n.value)
		}
		n = n.right
	}
	return found
}

// split makes two trees of one: the names before this one, and those after it.
func (n *node[T]) split(name *interestName) (before, after *node[T]) {
	switch {
	case n == nil:
		return nil, nil
	case name.compare(&n.name) < 0:
		before, n.left = n.left.split(name)
		return before, n.measure()
	default:
		n.right, after = n.right.split(name)
		return n.measure(), after
	}
}

func (n *node[T]) delete(name *interestName) *node[T] {
	switch order := name.compare(&n.name); {
	case order < 0:
		n.left = n.left.delete(name)
	case order > 0:
		n.right = n.right.delete(name)
	default:
		rest := join(n.left, n.right)
		n.left, n.right = nil, nil // a page may keep this node alive
		return rest
	}
	if n.reach == name.end {
		n.measure()
	}
	return n
}

// join makes one tree of two, of which all of left comes before all of right.
func join[T any](left, right *node[T]) *node[T] {
	switch {
	case left == nil || right == nil:
		return cmp.Or(left, right)
	case left.priority > right.priority:
		left.right = join(left.right, right)
		return left.measure()
	default:
		right.left = join(left, right.left)
		return right.measure()
	}
}

// measure sets the node's reach from its children's, and returns the node.
func (n *node[T]) measure() *node[T] {
	n.reach = n.name.end
	if n.left != nil {
		n.reach = laterEnd(n.reach, n.left.reach)
	}
	if n.right != nil {
		n.reach = laterEnd(n.reach, n.right.reach)
	}
	return n
}
