package simulation

import (
	"container/heap"
	"time"
)

// A scheduler is the simulated clock, and what is due on it.
type scheduler struct {
	now         time.Duration
	due         events
	scheduled   uint64
	fingerprint uint64
}

type event struct {
	at    time.Duration
	order uint64 // breaks ties
	do    func()
}

type events []*event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || (e[i].at == e[j].at && e[i].order < e[j].order)
}
func (e *events) Push(x any) { *e = append(*e, x.(*event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func (s *scheduler) after(delay time.Duration, do func()) {
	s.scheduled++
	heap.Push(&s.due, &event{s.now + delay, s.scheduled, do})
}

// runUntil runs events for at most limit, and reports whether done came true.
func (s *scheduler) runUntil(limit time.Duration, done func() bool) bool {
	for end := s.now + limit; !done(); {
		if s.due[0].at > end {
			s.now = end
			return false
		}
		e := heap.Pop(&s.due).(*event)
		s.now, s.fingerprint = e.at, s.fingerprint*31+uint64(e.at)
		e.do()
	}
	return true
}

func (s *scheduler) runFor(span time.Duration) { s.runUntil(span, func() bool { return false }) }
