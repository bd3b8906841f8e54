package rpc

import (
	"encoding/binary"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"example.com/keyspace.git/internal/wire/warm"
)

const (
	// directBytes of waiting output make even small messages queue for a turn.
	directBytes = 256 << 10
	// turnBytes is how much queued data one write takes. It is all that a small
	// message can find ahead of it in this process.
	turnBytes = 512 << 10
)

// frameBuffer holds encoded frames. Connections borrow one only while they have output.
type frameBuffer struct{ b []byte }

var frameBuffers = sync.Pool{New: func() any { return &frameBuffer{b: make([]byte, 0, 1<<10)} }}

func (f *frameBuffer) add(b []byte) { f.b = append(f.b, b...) }

func (t *transport) outLocked() *frameBuffer {
	if t.out == nil {
		t.out = frameBuffers.Get().(*frameBuffer)
	}
	return t.out
}

func (t *transport) outBytesLocked() int {
	if t.out == nil {
		return 0
	}
	return len(t.out.b)
}

// frameLocked begins a frame. The caller adds length bytes of payload to the result.
func (t *transport) frameLocked(kind http2.FrameType, flags http2.Flags, id uint32, length int) *frameBuffer {
	out := t.outLocked()
	out.b = append(out.b, byte(length>>16), byte(length>>8), byte(length), byte(kind), byte(flags),
		byte(id>>24), byte(id>>16), byte(id>>8), byte(id))
	return out
}

// wordsFrameLocked adds a WINDOW_UPDATE, RST_STREAM or GOAWAY frame.
func (t *transport) wordsFrameLocked(kind http2.FrameType, id uint32, words ...uint32) {
	if kind == http2.FrameRSTStream {
		t.highestResetID = max(t.highestResetID, id)
	}
	out := t.frameLocked(kind, 0, id, 4*len(words))
	for _, word := range words {
		out.b = binary.BigEndian.AppendUint32(out.b, word)
	}
}

func (t *transport) settingsLocked(settings []http2.Setting) {
	out := t.frameLocked(http2.FrameSettings, 0, 0, settingBytes*len(settings))
	for _, setting := range settings {
		out.b = binary.BigEndian.AppendUint16(out.b, uint16(setting.ID))
		out.b = binary.BigEndian.AppendUint32(out.b, setting.Val)
	}
}

// write sends output until none is left.
func (t *transport) write() {
	warm.Stack()
	t.declined = false
	t.send(nil, true) // what writeUntil has left
	for t.writeOnce(time.Time{}) {
	}
}

// writeUntil is write for a goroutine that must not wait. It starts another for what the deadline or the socket has no room for.
func (t *transport) writeUntil(deadline time.Time) {
	for t.quick != nil && t.quick.Hurry() {
		if !t.mayHurry(deadline) {
			t.mu.Lock()
			t.writing, t.writingBytes = false, 0
			t.unlock() // which starts another only if output is left
			return
		}
		if !t.writeOnce(deadline) {
			return
		}
	}
	go t.startWriter()
}

func (t *transport) mayHurry(deadline time.Time) bool { return !t.declined && time.Until(deadline) > 0 }

// send writes b, and may wait until the system has taken it and all before it.
func (t *transport) send(b []byte, wait bool) {
	var err error
	if wait && t.quick != nil {
		defer t.quick.Hurry()
		err = t.quick.Drain()
	}
	if err == nil && len(b) > 0 {
		_, err = t.conn.Write(b)
	}
	if err != nil {
		t.fail(err)
	}
}

// writeOnce gathers output and sends it, waiting only if the deadline is zero. It reports false, and the writer has then ended, if there is none.
func (t *transport) writeOnce(deadline time.Time) bool {
	t.mu.Lock()
	t.pacer.CountModest(t.outBytesLocked())
	if !t.turns.empty() && t.mayPullLocked() {
		t.pullFirst = !t.pullFirst // so that neither kind can keep the connection's window from the other
	}
	if t.pullFirst {
		t.pullLocked(deadline)
		t.takeTurnsLocked()
	} else {
		t.takeTurnsLocked()
		t.pullLocked(deadline)
	}
	if t.sizing.short {
		t.answerSizingLocked()
	}
	out := t.out
	t.writingBytes = t.outBytesLocked()
	t.out, t.writing = nil, out != nil
	t.outTaken.Signal()
	t.unlock()
	if out == nil {
		return false
	}
	t.pacer.Count(len(out.b))
	t.send(out.b, deadline.IsZero())
	if cap(out.b) <= maxUnreadBytes {
		out.b = out.b[:0]
		frameBuffers.Put(out)
	}
	return true
}
