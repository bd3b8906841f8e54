package fanout

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"keyspace/internal/shardapi"
)

// A Stream is the server's side of one Watch call.
type Stream interface {
	Recv() ([]byte, error)
	Send(parts ...[]byte) error
	Context() context.Context
	RequiresLeader() bool
	// Abort ends the call and its context, unless they have ended.
	Abort(error)
}

// A Resolver maps a watch's key and range_end, in etcd's convention, to its hub
// and to ascending, disjoint ranges. Its error refuses that watch alone.
type Resolver func(key, end []byte) (*Hub, []shardapi.KeyRange, error)

// Serve answers a Watch call until it ends, and returns its status.
func Serve(conn Stream, resolve Resolver) error {
	s := &stream{conn: conn, ctx: conn.Context(), watchers: make(map[int64]*watcher)}
	s.inbox.changed.L = &s.inbox
	defer s.close()
	if err := s.receive(resolve); !errors.Is(err, io.EOF) {
		conn.Abort(err)
		return err
	}
	<-s.ctx.Done() // a client that has finished sending still gets events
	return rpctypes.ErrGRPCWatchCanceled
}

type stream struct {
	conn Stream
	ctx  context.Context

	inbox struct {
		sync.Mutex
		requests []*request // in order of arrival
		ready    []*watcher // from first on, in the order of their turns
		first    int
		alarms   alarm
		woken    bool      // since the sender's last turn
		sending  bool      // the sender is running
		changed  sync.Cond // requests has shrunk, or the sender has stopped
	}

	// The sender's.
	watchers    map[int64]*watcher
	nextID      int64
	hubs        []*hubUse
	notifyTimer *time.Timer
}

// A hubUse is a stream's dealings with one hub.
type hubUse struct {
	hub      *Hub
	watchers int
	progress []*barrier // progress requests not yet answered, oldest first
}

// An alarm is a set of reasons to look over all of a stream's watches.
type alarm uint8

const (
	notifyDue alarm = 1 << iota
	leaderLost
)

// wake makes a change to the inbox, if given one, and sees that the sender takes a turn after it.
func (s *stream) wake(change func()) {
	in := &s.inbox
	in.Lock()
	defer in.Unlock()
	if change != nil {
		change()
	}
	if in.woken = true; !in.sending && s.ctx.Err() == nil {
		in.sending = true
		go s.sendUntilIdle()
	}
}

func (s *stream) raise(a alarm) { s.wake(func() { s.inbox.alarms |= a }) }

// schedule gives the watcher a turn after those that already wait for one.
func (s *stream) schedule(w *watcher) {
	s.wake(func() {
		if !w.ready {
			w.ready = true
			s.inbox.ready = append(s.inbox.ready, w)
		}
	})
}

// sendUntilIdle is the sender. It does not wait for work, since its stack would outweigh a stream's watches.
func (s *stream) sendUntilIdle() {
	for s.turn() {
	}
}

// turn does a little of each kind of work. It reports false, and the sender must stop, if there is none.
func (s *stream) turn() bool {
	in := &s.inbox
	var w *watcher
	var r *request
	in.Lock()
	if !in.woken && len(in.ready) == 0 || s.ctx.Err() != nil {
		in.sending = false
		in.changed.Signal()
		in.Unlock()
		return false
	}
	if len(in.ready) > 0 {
		w, in.ready[in.first] = in.ready[in.first], nil
		w.ready = false
		if in.first++; 2*in.first >= len(in.ready) {
			in.ready, in.first = slices.Delete(in.ready, 0, in.first), 0
		}
	}
	if len(in.requests) > 0 {
		r = in.requests[0]
	}
	alarms := in.alarms
	in.alarms, in.woken = 0, false
	in.Unlock()

	if alarms&leaderLost != 0 && s.needsMissingLeader(r) {
		s.conn.Abort(rpctypes.ErrGRPCNoLeader)
		return true
	}
	if alarms&notifyDue != 0 {
		s.notifyIdle()
	}
	if w != nil {
		s.deliver(w)
	}
	if r != nil && s.handle(r) {
		in.Lock()
		if in.requests[0], in.requests = nil, in.requests[1:]; len(in.requests) == 0 {
			in.requests = nil
		}
		in.woken = len(in.requests) > 0 || in.woken
		in.changed.Signal()
		in.Unlock()
	}
	s.answerProgressRequests()
	return true
}

// deliver sends the watcher's next response, if it has one. Live events,
// catch-up and the compaction notice all pass through here, and every progress
// notice comes from the step that it returns.
func (s *stream) deliver(w *watcher) step {
	e := encoders.Get().(*encoder)
	defer e.release()
	st := w.hub.advance(w, e.runs)
	e.runs, st.runs = st.runs, nil
	if st.compacted != 0 {
		s.drop(w)
		s.send(response{hub: w.hub, id: w.id, canceled: true, compacted: st.compacted})
		return step{place: closed}
	}
	if e.sendEvents(w, st.through) {
		w.heard = true
	}
	if st.place == active {
		s.schedule(w)
	}
	if w.owed != 0 && st.through >= w.owed && st.place != closed {
		w.owed = 0
		s.send(response{hub: w.hub, id: w.id, revision: st.through})
	}
	return st
}

func (s *stream) use(h *Hub) *hubUse {
	for _, u := range s.hubs {
		if u.hub == h {
			return u
		}
	}
	if s.conn.RequiresLeader() {
		h.requireLeader(s)
	}
	u := &hubUse{hub: h}
	s.hubs = append(s.hubs, u)
	return u
}

// needsMissingLeader reports whether a watch, or the next request, is for a shard that has none.
func (s *stream) needsMissingLeader(next *request) bool {
	return slices.ContainsFunc(s.hubs, func(u *hubUse) bool {
		return (u.watchers > 0 || next != nil && next.hub == u.hub) && u.hub.leaderless()
	})
}

func (s *stream) drop(w *watcher) {
	w.hub.remove(w)
	s.use(w.hub).watchers--
	delete(s.watchers, w.id)
}

// close frees a stream whose context has ended.
func (s *stream) close() {
	s.inbox.Lock()
	for s.inbox.sending {
		s.inbox.changed.Wait()
	}
	s.inbox.Unlock()
	if s.notifyTimer != nil {
		s.notifyTimer.Stop()
	}
	for _, w := range s.watchers {
		s.drop(w)
	}
	for _, u := range s.hubs {
		u.hub.forget(s)
	}
}
