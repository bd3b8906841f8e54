package stripes

import (
	"iter"
	"slices"
)

// merged yields the items of sorted lists in order. It uses up the slice of lists.
func merged[T any](lists [][]T, compare func(a, b *T) int) iter.Seq[*T] {
	byHead := func(a, b []T) int { return compare(&a[0], &b[0]) }
	return func(yield func(*T) bool) {
		lists = slices.DeleteFunc(lists, func(list []T) bool { return len(list) == 0 })
		slices.SortStableFunc(lists, byHead)
		for len(lists) > 0 && yield(&lists[0][0]) {
			switch rest := lists[0][1:]; {
			case len(rest) == 0:
				lists = lists[1:]
			case len(lists) == 1 || byHead(rest, lists[1]) <= 0: // the usual case, since an entry's revisions come together
				lists[0] = rest
			default:
				at, _ := slices.BinarySearchFunc(lists[1:], rest, byHead)
				copy(lists, lists[1:1+at])
				lists[at] = rest
			}
		}
	}
}
