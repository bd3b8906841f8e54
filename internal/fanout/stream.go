package fanout

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"keyspace/internal/shardapi"
)

// A Stream is the server's side of one Watch call. Only Send may wait.
type Stream interface {
	// Detach has changed called whenever TryRecv gains something to report, and when the context ends.
	Detach(changed func())
	TryRecv() (message []byte, ok bool, err error)
	TrySend(parts ...[]byte) bool
	Send(parts ...[]byte) error
	Context() context.Context
	RequiresLeader() bool
	// Abort ends the call and its context, unless they have ended.
	Abort(error)
}

// A Resolver maps a watch's key and range_end, in etcd's convention, to its hub
// and its range. Its error refuses that watch alone.
type Resolver func(key, end []byte) (*Hub, shardapi.KeyRange, error)

// Serve answers a Watch call. It returns when the call is first idle, and calls
// ended once the call's context has ended and its watches are gone.
func Serve(conn Stream, resolve Resolver, ended func()) {
	s := &stream{conn: conn, ctx: conn.Context(), resolve: resolve, ended: ended, watchers: make(map[int64]*watcher)}
	conn.Detach(func() { s.attend(connChanged) })
	s.attend(connChanged)
}

type stream struct {
	conn    Stream
	ctx     context.Context
	resolve Resolver
	ended   func()
	inbox   inbox

	// The sender's.
	requests    []*request // in order of arrival
	watchers    map[int64]*watcher
	nextID      int64
	hubs        []*hubUse
	notifyTimer *time.Timer
	behind      []*watcher // of other streams, which this goroutine is to serve next
}

// A hubUse is a stream's dealings with one hub.
type hubUse struct {
	hub      *Hub
	watchers int
	progress []*barrier // progress requests not yet answered, oldest first
}

// turn does a little of each kind of work.
func (s *stream) turn(w *watcher, alarms alarm) {
	if alarms&connChanged != 0 {
		s.receive()
	}
	if alarms&leaderLost != 0 && s.needsMissingLeader() {
		s.conn.Abort(rpctypes.ErrGRPCNoLeader)
		return
	}
	if alarms&notifyDue != 0 {
		s.notifyIdle()
	}
	if w != nil {
		s.deliver(w)
	}
	s.handleNext()
	s.answerProgressRequests()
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
		s.inbox.claim(w) // it has a sender, so this queues w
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
func (s *stream) needsMissingLeader() bool {
	return slices.ContainsFunc(s.hubs, func(u *hubUse) bool {
		return (u.watchers > 0 || len(s.requests) > 0 && s.requests[0].hub == u.hub) && u.hub.leaderless()
	})
}

func (s *stream) drop(w *watcher) {
	w.hub.remove(w)
	s.use(w.hub).watchers--
	delete(s.watchers, w.id)
}

// close frees a stream whose context has ended.
func (s *stream) close() {
	if s.notifyTimer != nil {
		s.notifyTimer.Stop()
	}
	for _, w := range s.watchers {
		s.drop(w)
	}
	for _, u := range s.hubs {
		u.hub.forget(s)
	}
	s.ended()
}
