package fanout

import (
	"context"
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
}

// A Resolver maps a watch's key and range_end, in etcd's convention, to its hub
// and to ascending, disjoint ranges. Its error refuses that watch alone.
type Resolver func(key, end []byte) (*Hub, []shardapi.KeyRange, error)

// Serve answers a Watch call until it ends, and returns its status. The caller
// must then end the stream, so that a Recv in progress returns.
func Serve(conn Stream, resolve Resolver) error {
	s := &stream{conn: conn, work: newSignal(), watchers: make(map[int64]*watcher)}
	s.ctx, s.end = context.WithCancelCause(conn.Context())
	s.inbox.room.L = &s.inbox
	go s.receive(resolve)
	defer s.close()
	for s.ctx.Err() == nil {
		if s.turn() {
			continue
		}
		select {
		case <-s.work:
		case <-s.ctx.Done():
		}
	}
	if conn.Context().Err() != nil {
		return rpctypes.ErrGRPCWatchCanceled
	}
	return context.Cause(s.ctx)
}

type stream struct {
	conn Stream
	ctx  context.Context
	end  context.CancelCauseFunc
	work signal

	inbox struct {
		sync.Mutex
		requests []*request // in order of arrival
		room     sync.Cond  // requests has shrunk, or the stream has ended
		ready    []*watcher // from first on, in the order of their turns
		first    int
		alarms   alarm
	}

	// The sending goroutine's.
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

func (s *stream) raise(a alarm) {
	s.inbox.Lock()
	s.inbox.alarms |= a
	s.inbox.Unlock()
	s.work.send()
}

// schedule gives the watcher a turn after those that already wait for one.
func (s *stream) schedule(w *watcher) {
	s.inbox.Lock()
	if !w.ready {
		w.ready = true
		s.inbox.ready = append(s.inbox.ready, w)
	}
	s.inbox.Unlock()
	s.work.send()
}

// turn does a little of each kind of work, and reports whether there may be more.
func (s *stream) turn() bool {
	in := &s.inbox
	var w *watcher
	var r *request
	in.Lock()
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
	in.alarms = 0
	in.Unlock()

	if alarms&leaderLost != 0 && s.needsMissingLeader(r) {
		s.end(rpctypes.ErrGRPCNoLeader)
		return false
	}
	if alarms&notifyDue != 0 {
		s.notifyIdle()
	}
	if w != nil {
		s.deliver(w)
	}
	handled := r != nil && s.handle(r)
	if handled {
		in.Lock()
		if in.requests[0], in.requests = nil, in.requests[1:]; len(in.requests) == 0 {
			in.requests = nil
		}
		in.Unlock()
		in.room.Signal()
	}
	s.answerProgressRequests()
	return w != nil || handled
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

func (s *stream) close() {
	s.end(nil)
	s.inbox.Lock()
	s.inbox.room.Signal()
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
