package rpc

import (
	"strconv"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/status"
)

// usualResponses keeps the header fields that a connection's responses repeat.
type usualResponses struct {
	opening, success, failure encodedFields
	// The status that failure encodes, and its message as a field.
	lastFailure *status.Status
	lastMessage string
}

func (c *serverConn) openingFieldsLocked() {
	c.t.usualFieldsLocked(&c.usual.opening, ":status", "200", "content-type", contentType)
}

func (c *serverConn) statusFieldsLocked(st *status.Status) {
	u := &c.usual
	if st == nil {
		c.t.usualFieldsLocked(&u.success, "grpc-status", "0")
		return
	}
	if st != u.lastFailure {
		u.lastFailure, u.lastMessage, u.failure.tableVersion = st, escapeMessage(st.Message()), 0
	}
	c.t.usualFieldsLocked(&u.failure, "grpc-status", strconv.Itoa(int(st.Code())), "grpc-message", u.lastMessage)
}

// respondLocked sends a response's headers, if they have not been sent.
func (c *serverConn) respondLocked(s *stream) {
	if !s.responding && !s.closed {
		s.responding = true
		start := c.t.beginHeadersLocked(s.id, 0)
		c.openingFieldsLocked()
		c.t.endHeadersLocked(start)
	}
}

// finishLocked closes a stream with a status, which is nil for success.
func (c *serverConn) finishLocked(s *stream, st *status.Status, retryAfter time.Duration) {
	if !s.closed {
		c.trailersLocked(s.id, s.responding, st, retryAfter, s.peerEnded)
		s.closeLocked(st)
	}
}

func (c *serverConn) trailersLocked(id uint32, responding bool, st *status.Status, retryAfter time.Duration, peerEnded bool) {
	start := c.t.beginHeadersLocked(id, http2.FlagHeadersEndStream)
	if !responding {
		c.openingFieldsLocked()
	}
	c.statusFieldsLocked(st)
	if retryAfter > 0 {
		ms := (retryAfter + time.Millisecond - 1).Milliseconds()
		c.t.numberFieldLocked("retry-after-ms", ms)
	}
	c.endResponseLocked(id, start, peerEnded)
}

// refuseLocked answers a request that gets no stream.
func (c *serverConn) refuseLocked(id uint32, isGRPC bool, why *status.Status, peerEnded bool) {
	start := c.t.beginHeadersLocked(id, http2.FlagHeadersEndStream)
	if isGRPC {
		c.openingFieldsLocked()
	} else {
		c.t.fieldLocked(hpack.HeaderField{Name: ":status", Value: "415"})
	}
	c.statusFieldsLocked(why)
	c.endResponseLocked(id, start, peerEnded)
}

// endResponseLocked ends the trailers, and tells a client that is still sending to stop.
func (c *serverConn) endResponseLocked(id uint32, start int, peerEnded bool) {
	c.t.endHeadersLocked(start)
	if !peerEnded {
		c.t.wordsFrameLocked(http2.FrameRSTStream, id, uint32(http2.ErrCodeNo))
	}
}
