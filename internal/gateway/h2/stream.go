package h2

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

// A Stream is one request, which has either a taker or a handler.
type Stream struct {
	conn   *Conn
	id     uint32
	err    error // why it has ended
	credit int64
	in     inbound

	taker     Taker
	announced bool // by Arrived
	unsent    []byte
	finished  bool // the taker has given all of its answer
	paused    bool // see Pause
	offering  bool // the last Offer has left some bytes

	handler *handler
}

// A handler is the goroutine of a stream.
type handler struct {
	*Stream
	cancel   context.CancelFunc
	changed  sync.Cond // of the stream
	readErr  error     // why no more of the body is read
	deadline time.Time // for reading it
}

// startHandlerLocked reports false for a malformed request.
func (s *Stream) startHandlerLocked(head Head, ended bool) bool {
	r, ok := head.request()
	if !ok {
		return false
	}
	ctx, cancel := context.WithCancel(s.conn.values)
	s.handler = &handler{Stream: s, cancel: cancel, changed: sync.Cond{L: &s.conn.mu}}
	if r.RemoteAddr, r.Body = s.conn.socket.RemoteAddr().String(), http.NoBody; !ended {
		r.Body = body{s.handler}
	}
	go s.handler.serve(r.WithContext(ctx))
	return true
}

func (s *handler) serve(r *http.Request) {
	c, w := s.conn, &response{handler: s, header: http.Header{}, bodiless: r.Method == http.MethodHead}
	defer func() {
		panicked := recover()
		c.report(panicked)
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

// resumeLocked lets a stream go on with whatever it has waited for.
func (s *Stream) resumeLocked() {
	switch {
	case s.handler != nil:
		s.handler.changed.Broadcast()
	case len(s.unsent) > 0:
		s.unsent = s.sendLocked(s.unsent)
	case s.offering:
		s.offering = false
		s.conn.due = append(s.conn.due, notice{stream: s})
	}
}

func (s *Stream) endLocked(why error) {
	if s.err != nil {
		return
	}
	if s.err, s.in.unread = why, nil; s.taker != nil {
		s.abandonLocked()
		return
	}
	s.handler.cancel()
	s.resumeLocked()
}
