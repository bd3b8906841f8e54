package front

import "container/list"

// A ranking finds, in constant time, which of many values has the highest count. Of equals, that is the last to have changed.
type ranking[T any] struct {
	levels []*list.List // of T. The first has those whose count is 1, and the last is not empty
}

// A rank is one value's place in a ranking. A count of 0 has none.
type rank struct {
	count int
	place *list.Element
}

// set takes as many steps as the count changes by.
func (r *ranking[T]) set(value T, at *rank, count int) {
	if at.count > 0 {
		r.levels[at.count-1].Remove(at.place)
	}
	for len(r.levels) < count {
		r.levels = append(r.levels, list.New())
	}
	if at.count = count; count > 0 {
		at.place = r.levels[count-1].PushBack(value)
	}
	for len(r.levels) > 0 && r.levels[len(r.levels)-1].Len() == 0 {
		r.levels = r.levels[:len(r.levels)-1]
	}
}

func (r *ranking[T]) highest() (value T, ok bool) {
	if len(r.levels) == 0 {
		return value, false
	}
	return r.levels[len(r.levels)-1].Back().Value.(T), true
}
