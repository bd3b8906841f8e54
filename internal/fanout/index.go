package fanout

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

// An index finds the spans that hold a key, in time that grows with the matches
// and the logarithm of the rest. It is a treap ordered by span, in which each
// node knows the furthest end below it.
type index[T comparable] struct{ root *node[T] }

type node[T comparable] struct {
	span
	reach       string // the greatest end in this subtree
	left, right *node[T]
	values      []T
	priority    uint32
}

func (x *index[T]) insert(s span, value T) { x.root = x.root.insert(s, value) }

// delete removes a value that was inserted with that span.
func (x *index[T]) delete(s span, value T) { x.root = x.root.delete(s, value) }

// find appends the value of every span that holds key.
func (x *index[T]) find(key []byte, found []T) []T { return x.root.find(key, found) }

func (n *node[T]) find(key []byte, found []T) []T {
	for n != nil && (n.reach == "" || string(key) < n.reach) {
		if string(key) < n.start {
			n = n.left
			continue
		}
		found = n.left.find(key, found)
		if n.end == "" || string(key) < n.end {
			found = append(found, n.values...)
		}
		n = n.right
	}
	return found
}

func (n *node[T]) order(s span) int {
	if c := cmp.Compare(s.start, n.start); c != 0 {
		return c
	}
	return cmp.Compare(s.end, n.end)
}

func (n *node[T]) insert(s span, value T) *node[T] {
	if n == nil {
		return &node[T]{span: s, reach: s.end, values: []T{value}, priority: rand.Uint32()}
	}
	switch order := n.order(s); {
	case order == 0:
		n.values = append(n.values, value)
	case order < 0:
		n.left = n.left.insert(s, value)
		if top := n.left; top.priority > n.priority {
			n.left = top.right
			top.right = n.measure()
			n = top
		}
	default:
		n.right = n.right.insert(s, value)
		if top := n.right; top.priority > n.priority {
			n.right = top.left
			top.left = n.measure()
			n = top
		}
	}
	return n.measure()
}

func (n *node[T]) delete(s span, value T) *node[T] {
	switch order := n.order(s); {
	case order < 0:
		n.left = n.left.delete(s, value)
	case order > 0:
		n.right = n.right.delete(s, value)
	case len(n.values) == 1:
		return join(n.left, n.right)
	default:
		i := slices.Index(n.values, value)
		n.values = slices.Delete(n.values, i, i+1)
	}
	return n.measure()
}

// join makes one tree of two, of which all of left comes before all of right.
func join[T comparable](left, right *node[T]) *node[T] {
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
	n.reach = n.end
	if n.left != nil {
		n.reach = laterEnd(n.reach, n.left.reach)
	}
	if n.right != nil {
		n.reach = laterEnd(n.reach, n.right.reach)
	}
	return n
}
