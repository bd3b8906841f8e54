package fanout

import (
	"cmp"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
)

// maxStemBytes bounds the lookups for one key.
const maxStemBytes = 128

// An index maps names to values, and finds those whose spans hold a key.
//
// Names are filed by their stem, which is a beginning that all the keys of a span share. A watch of one key or
// prefix has a stem nearly to itself, so a key finds it by a few lookups, where a walk down one large tree would miss
// the cache at each step. The names of one stem are a treap, in which each node knows the furthest end below it.
type index[T any] struct {
	roots map[string]*node[T] // by stem
	// lengths are those of the stems that may be shorter than their keys, ascending, and names counts the names of each.
	lengths []int
	names   [maxStemBytes + 1]int32
	size    int
	peak    int // the most that roots has held
}

type node[T any] struct {
	name        interestName
	reach       string // the greatest end in this subtree
	left, right *node[T]
	priority    uint32
	value       T
}

// stem also reports whether the span has any other key than that.
func (s span) stem() (stem string, isPrefix bool) {
	if len(s.end) == len(s.start)+1 && s.end[len(s.start)] == 0 && strings.HasPrefix(s.end, s.start) {
		return s.start, false
	}
	n := len(commonPrefix(s.start, s.end))
	if n+1 == len(s.end) && n < len(s.start) && s.start[n]+1 == s.end[n] {
		n++ // as in the span of a prefix
	}
	return s.start[:min(n, maxStemBytes)], true
}

// get returns nil if the name has no node.
func (x *index[T]) get(name interestName) *node[T] {
	stem, _ := name.stem()
	for n := x.roots[stem]; n != nil; {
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

// insert returns a new node for a name that has none.
func (x *index[T]) insert(name interestName) *node[T] {
	fresh := &node[T]{name: name, priority: rand.Uint32()}
	x.change(name, 1, func(root *node[T]) *node[T] { return root.insert(fresh) })
	return fresh
}

// delete removes a name that has a node.
func (x *index[T]) delete(name interestName) {
	x.change(name, -1, func(root *node[T]) *node[T] { return root.delete(&name) })
	if len(x.roots) < x.peak/16 { // a map never shrinks
		x.roots, x.peak = maps.Collect(maps.All(x.roots)), len(x.roots)
	}
}

// change has edit add or remove a name, in the tree of its stem.
func (x *index[T]) change(name interestName, added int, edit func(root *node[T]) *node[T]) {
	if x.roots == nil {
		x.roots = map[string]*node[T]{}
	}
	stem, isPrefix := name.stem()
	if root := edit(x.roots[stem]); root == nil {
		delete(x.roots, stem)
	} else {
		x.roots[root.name.start[:len(stem)]] = root // so that the map keeps no deleted name's memory
	}
	if x.size, x.peak = x.size+added, max(x.peak, len(x.roots)); !isPrefix {
		return
	}
	x.names[len(stem)] += int32(added)
	if i, listed := slices.BinarySearch(x.lengths, len(stem)); !listed {
		x.lengths = slices.Insert(x.lengths, i, len(stem))
	} else if x.names[len(stem)] == 0 {
		x.lengths = slices.Delete(x.lengths, i, i+1)
	}
}

// find appends the value of every name whose span holds key.
func (x *index[T]) find(key []byte, found []*T) []*T {
	for _, length := range x.lengths {
		if length >= len(key) {
			break
		}
		found = x.roots[string(key[:length])].find(key, found)
	}
	return x.roots[string(key)].find(key, found)
}

func (x *index[T]) all() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for _, root := range x.roots {
			if !root.each(yield) {
				return
			}
		}
	}
}

// insert returns the new root. It does not recurse down the tree, since its
// callers are new goroutines that would grow their stacks under a lock.
func (n *node[T]) insert(fresh *node[T]) *node[T] {
	root, name := n, fresh.name
	place, above := &root, make([]*node[T], 0, 48)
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
	return root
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
