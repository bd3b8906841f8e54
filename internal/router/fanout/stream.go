package fanout

import (
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// maxTurnSteps bounds the watchers that one turn moves, since those with nothing to send use no room.
const maxTurnSteps = 256

// A turn that sends progress notices visits every watcher of its stream. With manyWatchers, that is too long for a hurried one.
const manyWatchers = 1024

// A Stream is the server's side of one Watch call. None of its methods waits.
type Stream interface {
	// Detach has turn called after each Wake and each new request, once the client has
	// room for some bytes. It has closed called when the context has ended.
	// A turn returns the bytes that it sent to watchers that then had no more to be sent. One that is hurried may decline.
	Detach(turn func(roomBytes int, hurried bool) (modestBytes int, declined bool), closed func())
	Wake()
	// Claim is Wake, but if it reports true the turn waits for Serve, which may hurry it, until the deadline.
	Claim() bool
	Serve(deadline time.Time)
	TryRecv() (message []byte, ok bool, err error)
	// Charge counts memory against the connection, or gives it back if negative. It reports false if that now holds too much.
	Charge(bytes int) bool
	// Post sends a message, of any size, from within a turn. It reports whether it has kept the parts.
	Post(parts ...[]byte) (kept bool)
	// Pin counts as unread the whole of which kept parts are slices.
	Pin(whole []byte)
	Context() context.Context
	RequiresLeader() bool
	// MayBeOfProxy reports whether the call has the headers of etcd's grpc-proxy.
	MayBeOfProxy() bool
	// Abort ends the call and its context, unless they have ended.
	Abort(error)
}

// A Resolver maps a watch's key and range_end, in etcd's convention, to its hub
// and its range. Its error refuses that watch alone.
type Resolver func(key, end []byte) (*Hub, shardapi.KeyRange, error)

// A Client is what the router knows of the one that makes a Watch call.
type Client struct {
	Resolve Resolver
	// Header appends the header field of a response that belongs to no hub.
	Header  func(b []byte, revision int64) []byte
	Dialect Dialect
}

// Serve starts answering a Watch call. It calls ended once the call's context has ended and its watches are gone.
func Serve(conn Stream, client Client, ended func()) {
	s := &stream{conn: conn, ctx: conn.Context(), client: client, watchers: make(map[int64]*watcher)}
	conn.Detach(s.turn, func() {
		s.close()
		ended()
	})
}

type stream struct {
	conn   Stream
	ctx    context.Context
	client Client
	inbox  inbox

	mu       sync.Mutex // held through a turn
	room     int        // the bytes that this turn may still send
	requests []*request // in order of arrival
	full     bool       // receive reads no more until one of them is handled
	refused  bool       // the last creation was, and left the stream without watches
	watchers map[int64]*watcher
	nextID   int64
	hubs     []*hubUse
	notice   appointment
}

// A hubUse is a stream's dealings with one hub.
type hubUse struct {
	hub      *Hub
	watchers int
	progress []*barrier // progress requests not yet answered, oldest first
}

// turn does a little of each kind of work, and asks for another if any is left.
func (s *stream) turn(roomBytes int, hurried bool) (modestBytes int, declined bool) {
	if !s.mu.TryLock() {
		return 0, false // it is being closed, which can take long
	}
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return 0, false
	}
	s.room = roomBytes
	// A hurried turn holds up the feed, and a request may wait at the hub's turnstile behind a crowd.
	if s.receive(); hurried && (len(s.requests) > 0 || len(s.watchers) >= manyWatchers) {
		return 0, true
	}
	alarms := s.inbox.takeAlarms()
	if alarms&leaderLost != 0 && s.needsMissingLeader() {
		s.conn.Abort(rpctypes.ErrGRPCNoLeader)
		return 0, false
	}
	if alarms&stalledTooLong != 0 && s.endStalled() {
		return 0, false
	}
	for steps := 0; steps < maxTurnSteps && s.room > 0; steps++ {
		w := s.inbox.pop()
		if w == nil {
			break
		}
		if room := s.room; s.deliver(w).place == parked {
			modestBytes += room - s.room
		}
	}
	if alarms&notifyDue != 0 {
		s.notifyIdle()
	}
	unread := s.handleRequests()
	s.answerProgressRequests(alarms&overtook != 0)
	if unread || s.inbox.hasReady() {
		s.conn.Wake()
	}
	return modestBytes, false
}

// deliver sends the watcher's next response, if it has one and there is room. Live
// events, catch-up and the compaction notice all pass through here, and every progress
// notice comes from the step that it returns.
func (s *stream) deliver(w *watcher) step {
	e := encoders.Get().(*encoder)
	defer e.release()
	st := w.hub.advance(w, s.room, e.runs)
	e.runs, st.runs = st.runs, nil
	if st.compacted != 0 {
		s.endAsCompacted(w, st.compacted)
		return step{place: closed}
	}
	if e.sendEvents(w, st.through) {
		w.heard = true
	}
	if st.place == active {
		s.inbox.push(w)
	}
	answers := w.owed != 0 && st.through >= w.owed && st.place != closed
	if answers {
		w.owed = 0
	}
	if answers || st.notice {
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
	s.mu.Lock()
	defer s.mu.Unlock()
	s.notice.cancel(s)
	for _, w := range s.watchers {
		s.drop(w)
	}
	for _, u := range s.hubs {
		u.hub.forget(s)
	}
}
