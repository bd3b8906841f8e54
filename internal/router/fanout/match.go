package fanout

import (
	"bytes"
	"sort"
)

// searchSteps is about what finding a span among ascending keys costs, where a visit for one key costs 1.
const searchSteps = 8

// match calls visit with each value and the keys, from lo up to hi, that its span holds. A value's visits ascend.
// It gives up, and reports false, after about mostSteps.
//
// Keys are looked up one by one until that has cost as much as a search for every name. The rest of those that ascend,
// as a range delete's do, are then searched. So their cost follows the sum of keys and names, and not the product.
func (x *index[T]) match(keys [][]byte, mostSteps int, visit func(value *T, lo, hi int32)) bool {
	var found []*T
	searchCost := searchSteps * x.size
	for lo := 0; lo < len(keys); {
		hi := lo + 1
		for hi < len(keys) && bytes.Compare(keys[hi-1], keys[hi]) <= 0 {
			hi++
		}
		for spent := 0; lo < hi && (spent <= searchCost || hi-lo < searchSteps); lo++ {
			found = x.find(keys[lo], found[:0])
			if spent, mostSteps = spent+len(found), mostSteps-len(found); mostSteps < 0 {
				return false
			}
			for _, value := range found {
				visit(value, int32(lo), int32(lo+1))
			}
		}
		if lo < hi {
			if mostSteps -= searchCost; mostSteps < 0 {
				return false
			}
			for _, root := range x.roots {
				root.search(keys[:hi], lo, visit)
			}
		}
		lo = hi
	}
	return true
}

// search is match for one tree, and for the keys from first on, which ascend.
func (n *node[T]) search(keys [][]byte, first int, visit func(value *T, lo, hi int32)) {
	place := func(bound string) int {
		return first + sort.Search(len(keys)-first, func(i int) bool { return string(keys[first+i]) >= bound })
	}
	for ; n != nil; n = n.right {
		n.left.search(keys, first, visit)
		lo, hi := place(n.name.start), len(keys)
		if n.name.end != "" {
			hi = place(n.name.end)
		}
		if lo < hi {
			visit(&n.value, int32(lo), int32(hi))
		}
	}
}
