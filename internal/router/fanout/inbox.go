package fanout

import (
	"slices"
	"sync"
)

// An inbox holds the work that waits for a stream's next turn.
type inbox struct {
	sync.Mutex
	ready  []*watcher // from first on, in the order of their turns
	first  int
	alarms alarm
}

// An alarm is a set of duties that do not show in a stream's own state.
type alarm uint8

const (
	notifyDue alarm = 1 << iota
	leaderLost
)

// raise sees that the stream takes a turn. It does not block.
func (s *stream) raise(a alarm) {
	s.inbox.Lock()
	s.inbox.alarms |= a
	s.inbox.Unlock()
	s.conn.Wake()
}

// wake hands active watchers to their streams. It does not block.
func wake(watchers []*watcher) {
	for _, w := range watchers {
		if w.stream.inbox.push(w) {
			w.stream.conn.Wake()
		}
	}
}

// push gives w a turn after those that wait for one, and reports whether none does.
func (in *inbox) push(w *watcher) (first bool) {
	in.Lock()
	defer in.Unlock()
	first = len(in.ready) == 0
	if !w.ready {
		w.ready, in.ready = true, append(in.ready, w)
	}
	return first
}

// pop returns nil if no watcher is ready.
func (in *inbox) pop() (w *watcher) {
	in.Lock()
	defer in.Unlock()
	if len(in.ready) > 0 {
		w, in.ready[in.first] = in.ready[in.first], nil
		w.ready = false
		if in.first++; 2*in.first >= len(in.ready) {
			in.ready, in.first = slices.Delete(in.ready, 0, in.first), 0
		}
	}
	return w
}

func (in *inbox) hasReady() bool {
	in.Lock()
	defer in.Unlock()
	return len(in.ready) > 0
}

func (in *inbox) takeAlarms() (a alarm) {
	in.Lock()
	defer in.Unlock()
	a, in.alarms = in.alarms, 0
	return a
}
