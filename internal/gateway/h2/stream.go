package h2

import (
	"context"
	"net/http"
	"runtime/debug"
	"strings"
	"sync"

	"golang.org/x/net/http2"
)

// A stream is one request that has a handler.
type stream struct {
	conn    *Conn
	id      uint32
	cancel  context.CancelFunc
	changed sync.Cond // of err, sendWindow or in

	err        error // why it has ended
	sendWindow int64
	in         inbound
}

func (c *Conn) startLocked(id uint32, r *http.Request, ended bool) {
	ctx, cancel := context.WithCancel(c.values)
	s := &stream{conn: c, id: id, cancel: cancel, sendWindow: c.firstSendWindow, in: inbound{window: Window, owed: r.ContentLength, ended: ended}}
	s.changed.L, c.streams[id] = &c.mu, s
	if r.RemoteAddr, r.Body = c.remote, http.NoBody; !ended {
		r.Body = body{s}
	}
	go s.serve(r.WithContext(ctx))
}

func (s *stream) serve(r *http.Request) {
	c, w := s.conn, &response{stream: s, header: http.Header{}, bodiless: r.Method == http.MethodHead}
	defer func() {
		panicked := recover()
		if panicked != nil && panicked != http.ErrAbortHandler { //nolint:errorlint // net/http's own test
			c.options.Log.Error("a handler has panicked", "with", panicked, "stack", string(debug.Stack()))
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		switch {
		case s.err != nil:
		case panicked != nil:
			c.resetLocked(http2.StreamError{StreamID: s.id, Code: http2.ErrCodeInternal})
		default:
			if w.finishLocked(); !s.in.ended {
				c.resetLocked(http2.StreamError{StreamID: s.id, Code: http2.ErrCodeNo})
			}
		}
		s.endLocked(http.ErrBodyReadAfterClose)
		delete(c.streams, s.id)
		c.settleLocked()
	}()
	if strings.EqualFold(r.Header.Get("Expect"), "100-continue") {
		r.Header.Del("Expect")
		w.WriteHeader(http.StatusContinue)
	}
	c.options.Handler.ServeHTTP(w, r)
}

func (s *stream) endLocked(why error) {
	if s.err == nil {
		s.err, s.in.unread = why, nil
		s.cancel()
		s.changed.Broadcast()
	}
}
