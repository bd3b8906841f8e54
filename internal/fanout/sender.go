package fanout

import (
	"slices"
	"sync"
)

// Whoever has work for an idle stream becomes its sender, and stays so until
// there is none. So an idle stream has no goroutine, whose stack would outweigh
// its watches. Work for a stream that has a sender goes in its inbox.

// crowdShare is how many woken watchers one goroutine serves.
const crowdShare = 256

type inbox struct {
	sync.Mutex
	ready   []*watcher // from first on, in the order of their turns
	first   int
	alarms  alarm
	sending bool // there is a sender, or the stream has ended
}

// An alarm is a set of reasons for a stream to take a turn.
type alarm uint8

const (
	connChanged alarm = 1 << iota
	requestDue        // a barrier has been reached, or an earlier request handled
	notifyDue
	leaderLost
)

// post sets an alarm, and reports whether the caller has become the sender.
func (in *inbox) post(a alarm) bool {
	in.Lock()
	defer in.Unlock()
	idle := !in.sending
	in.alarms, in.sending = in.alarms|a, true
	return idle
}

// claim makes the caller the sender if there is none, and otherwise gives w a turn after those that wait for one.
func (in *inbox) claim(w *watcher) bool {
	in.Lock()
	defer in.Unlock()
	idle := !in.sending
	if in.sending = true; !idle && !w.ready {
		w.ready, in.ready = true, append(in.ready, w)
	}
	return idle
}

// take returns the sender's next work. If there is none, the caller is the sender no longer.
func (in *inbox) take() (w *watcher, alarms alarm, ok bool) {
	in.Lock()
	defer in.Unlock()
	if len(in.ready) > 0 {
		w, in.ready[in.first] = in.ready[in.first], nil
		w.ready = false
		if in.first++; 2*in.first >= len(in.ready) {
			in.ready, in.first = slices.Delete(in.ready, 0, in.first), 0
		}
	}
	alarms, in.alarms = in.alarms, 0
	in.sending = w != nil || alarms != 0
	return w, alarms, in.sending
}

// resign reports false, and the caller is still the sender, if there is work.
func (in *inbox) resign() bool {
	in.Lock()
	defer in.Unlock()
	in.sending = len(in.ready) > 0 || in.alarms != 0
	return !in.sending
}

// raise sees that the stream takes a turn. It does not block.
func (s *stream) raise(a alarm) {
	if s.inbox.post(a) {
		go s.sendUntilIdle()
	}
}

// attend is raise for a goroutine that has nothing else to do.
func (s *stream) attend(a alarm) {
	if s.inbox.post(a) {
		s.sendUntilIdle()
	}
}

func (s *stream) sendUntilIdle() {
	for s.ctx.Err() == nil {
		w, alarms, ok := s.inbox.take()
		if !ok {
			return
		}
		s.turn(w, alarms)
	}
	s.close()
}

// wake hands active watchers to their streams. It does not block, and keeps the slice.
func wake(watchers []*watcher) {
	for share := range slices.Chunk(watchers, crowdShare) {
		go deliverEach(share)
	}
}

// deliverEach sends each watcher one response. At the first that must wait for
// its client, transmit leaves the rest to another goroutine.
func deliverEach(watchers []*watcher) {
	for len(watchers) > 0 {
		w := watchers[0]
		watchers = watchers[1:]
		if s := w.stream; s.inbox.claim(w) {
			s.behind = watchers
			s.deliver(w)
			if watchers, s.behind = s.behind, nil; !s.inbox.resign() {
				go s.sendUntilIdle()
			}
		}
	}
}

// transmit sends one message. A failure ends the stream, and nothing is sent after it.
func (s *stream) transmit(parts [][]byte) {
	if s.ctx.Err() != nil || s.conn.TrySend(parts...) {
		return
	}
	wake(s.behind)
	s.behind = nil
	if err := s.conn.Send(parts...); err != nil {
		s.conn.Abort(err)
	}
}
