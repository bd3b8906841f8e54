package rpc

import (
	"time"

	"golang.org/x/net/http2"
)

// grpc-go sizes its windows by the bytes that arrive while a ping is under way, and pings again with the first
// message after each answer. Answered at once, those pings double the packets and wake-ups of a connection
// that carries small messages. So the answer waits for up to sizingPause, unless the windows are running short.
const (
	sizingPing  = "\x02\x04\x10\x10\x09\x0e\x07\x07"
	sizingPause = 250 * time.Millisecond
)

// sizing is the state of the peer's sizing pings.
type sizing struct {
	owed  bool
	short bool // half of a window has been in use since the last answer
	timer *time.Timer
}

func (t *transport) handlePingLocked(payload []byte) {
	z := &t.sizing
	if string(payload) != sizingPing || z.owed {
		t.frameLocked(http2.FramePing, http2.FlagPingAck, 0, len(payload)).add(payload)
		return
	}
	switch z.owed = true; {
	case z.short:
		t.answerSizingLocked()
	case z.timer != nil:
		z.timer.Reset(sizingPause)
	default:
		z.timer = time.AfterFunc(sizingPause, func() {
			t.mu.Lock()
			defer t.unlock()
			t.answerSizingLocked()
		})
	}
}

func (t *transport) answerSizingLocked() {
	if z := &t.sizing; z.owed && t.err == nil {
		z.owed, z.short = false, false
		t.frameLocked(http2.FramePing, http2.FlagPingAck, 0, len(sizingPing)).add([]byte(sizingPing))
	}
}
