package rpc

import (
	"encoding/binary"
	"time"

	"golang.org/x/net/http2"
)

// A Screen refuses the excess of a flood for a fraction of what a Call costs. It is one connection's, and is used by its reader alone.
// Once a call has failed with a time to retry after, the Screen is shown the small unary requests in the rest of that read.
type Screen interface {
	// Refuses reports whether a request gets etcd's "too many requests". If not, its handler gets it. behind is as for a Call.
	Refuses(method string, body []byte, behind time.Duration) (retryAfter time.Duration, refused bool)
	// Settle follows the last request of a read.
	Settle()
}

// screening is a connection's use of its Screen.
type screening struct {
	screen Screen // made on first use
	shown  bool   // it has yet to settle
}

// screen takes the bytes that follow a whole header block. If they begin with all of that request, and it
// is refused, screen returns how many bytes that took. Otherwise it returns 0, and has changed nothing.
func (c *serverConn) screen(id uint32, next []byte) (taken int) {
	t, h := &c.t, &c.t.in.headers
	if c.server.options.Screen == nil || c.isPipe || id <= t.lastStreamID || t.in.block.endStream || !h.isRequest() || !h.isGRPC || len(next) < frameHeaderBytes {
		return 0
	}
	data := parseFrameHeader(next)
	size, end := int(data.Length)-prefixBytes, frameHeaderBytes+int(data.Length)
	if data.Type != http2.FrameData || data.Flags != http2.FlagDataEndStream || data.StreamID != id || size < 0 || data.Length > maxFrameBytes || end > len(next) {
		return 0
	}
	if prefix := next[frameHeaderBytes:]; prefix[0] != 0 || int(binary.BigEndian.Uint32(prefix[1:])) != size {
		return 0
	}
	if t.in.screen == nil {
		t.in.screen = c.server.options.Screen(&c.peer)
	}
	t.in.shown = true
	retryAfter, refused := t.in.screen.Refuses(h.path, next[end-size:end], t.in.now.Sub(t.in.emptiedAt))
	if !refused {
		return 0
	}
	t.mu.Lock()
	defer t.unlock()
	if t.err != nil || t.draining {
		return 0
	}
	t.lastStreamID, t.lastAcceptedID = id, id
	t.in.pace.screened++
	t.countReceivedLocked(int(data.Length))
	c.trailersLocked(id, false, TooManyRequests, retryAfter, true)
	return end
}

// endScreening follows a read.
func (t *transport) endScreening() {
	if t.refusing.Load() {
		t.refusing.Store(false)
	}
	if t.in.shown {
		t.in.shown = false
		t.in.screen.Settle()
	}
}
