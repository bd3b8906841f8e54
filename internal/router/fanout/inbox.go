package fanout

import (
	"slices"
	"sync"
	"time"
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
	stalledTooLong
	overtook // a pass may have taken its watchers past what the feed has yet to bring
)

// Starting a thread for each connection costs more than a few events do. So whoever wakes streams may also take
// their turns, for up to serveFor. Connections that it has claimed wait while it wakes at most wakeGroup streams.
const (
	serveFor  = 1500 * time.Microsecond
	wakeGroup = 512
)

// giveTurns gives a turn to each stream that prepare returns for an item, and leaves to other goroutines
// those that it has no time for. It does not wait for any client.
func giveTurns[T any](items []T, spare time.Duration, prepare func(T) *stream) {
	if len(items) == 0 {
		return
	}
	claimed, deadline := make([]Stream, 0, 32), time.Now().Add(spare)
	for group := range slices.Chunk(items, wakeGroup) {
		for _, item := range group {
			if s := prepare(item); s != nil && s.conn.Claim() {
				claimed = append(claimed, s.conn)
			}
		}
		for _, conn := range claimed {
			conn.Serve(deadline)
		}
		claimed = claimed[:0]
	}
}

// raise sees that the streams take a turn.
func raise(a alarm, streams []*stream) {
	giveTurns(streams, serveFor, func(s *stream) *stream {
		s.inbox.Lock()
		defer s.inbox.Unlock()
		s.inbox.alarms |= a
		return s
	})
}

// wake hands active watchers to their streams.
func wake(watchers []*watcher, spare time.Duration) {
	giveTurns(watchers, spare, func(w *watcher) *stream {
		if w.stream.inbox.push(w) {
			return w.stream
		}
		return nil
	})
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
