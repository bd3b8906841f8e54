package listgate

import (
	"container/heap"
	"container/list"
)

type poolName struct {
	resource     string
	gets, narrow bool
}

type pool struct {
	units int              // under way
	flows map[uint64]*flow // that have a read waiting or under way
	line  line
}

type flow struct {
	id       uint64
	units    int
	waiting  list.List      // of *waiter
	accounts map[uint64]use // that have any
	// These order the line. Flows that have had no turn go as they came.
	lastTurn, came uint64
	place          int // in the line, or -1
}

type use struct{ units, waiting int }

func (f *flow) count(read *Read, units, waiting int) {
	u := f.accounts[read.Account]
	u = use{u.units + units, u.waiting + waiting}
	f.units, f.accounts[read.Account] = f.units+units, u
	if u == (use{}) {
		delete(f.accounts, read.Account)
	}
}

// changed puts a flow where it belongs after any change to it, and forgets one that is idle.
func (p *pool) changed(f *flow) {
	if f.place >= 0 {
		heap.Remove(&p.line, f.place)
	}
	if f.waiting.Len() > 0 {
		heap.Push(&p.line, f)
	} else if f.units == 0 {
		delete(p.flows, f.id)
	}
}

// A line is a heap of the flows that may only wait for other flows. The first is the one whose last turn was longest ago.
// A flow that is found to wait for its own reads leaves the line, until it changes.
type line []*flow

func (l line) Len() int { return len(l) }

func (l line) Less(i, j int) bool {
	return l[i].lastTurn < l[j].lastTurn || l[i].lastTurn == l[j].lastTurn && l[i].came < l[j].came
}

func (l line) Swap(i, j int) {
	l[i], l[j] = l[j], l[i]
	l[i].place, l[j].place = i, j
}

func (l *line) Push(added any) {
	f := added.(*flow)
	f.place, *l = len(*l), append(*l, f)
}

func (l *line) Pop() any {
	last := len(*l) - 1
	f := (*l)[last]
	f.place, (*l)[last], *l = -1, nil, (*l)[:last]
	return f
}
