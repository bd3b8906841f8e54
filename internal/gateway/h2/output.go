package h2

import (
	"bytes"
	"net"
	"sync"
	"time"
)

// mostQueuedBytes of output make handlers wait, and twice that the reader, since any frame that it reads may need an answer.
const mostQueuedBytes = 32 << 10

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// queued takes the result of writing a frame to an output, which fails only for a frame that cannot exist.
func queued(err error) {
	if err != nil {
		panic(err)
	}
}

// An output holds a connection's frames until they are written. It has no goroutine: whoever flushes it
// writes, unless another is writing, who then sees to the rest. The Locked methods let go of the lock meanwhile.
type output struct {
	socket  net.Conn
	written sync.Cond
	frames  *bytes.Buffer // nil while there are none, so that an idle connection is small
	writes  uint64
	writing uint64 // the number of the write under way, or 0
}

func (o *output) init(mu *sync.Mutex, socket net.Conn) { o.written.L, o.socket = mu, socket }

// Write needs the lock.
func (o *output) Write(frame []byte) (int, error) {
	if o.frames == nil {
		o.frames = buffers.Get().(*bytes.Buffer)
	}
	return o.frames.Write(frame)
}

func (o *output) holdsLocked(bytes int) bool { return o.frames != nil && o.frames.Len() >= bytes }

// flushLocked keeps its caller for one write at most.
func (o *output) flushLocked() {
	if o.writing != 0 || o.frames == nil {
		return
	}
	frames := o.frames
	o.writes++
	o.frames, o.writing = nil, o.writes
	o.written.L.Unlock()
	if _, err := o.socket.Write(frames.Bytes()); err != nil {
		_ = o.socket.SetDeadline(time.Now()) // which ends the reader, unless the socket is closed already
	}
	frames.Reset()
	buffers.Put(frames)
	o.written.L.Lock()
	o.writing = 0
	if o.written.Broadcast(); o.frames != nil {
		go o.flush()
	}
}

func (o *output) flush() {
	o.written.L.Lock()
	defer o.written.L.Unlock()
	o.flushLocked()
}

// advanceLocked returns once a write has ended.
func (o *output) advanceLocked() {
	if o.writing != 0 {
		o.written.Wait()
	} else {
		o.flushLocked()
	}
}

func (o *output) drainLocked() {
	for o.writing != 0 || o.frames != nil {
		o.advanceLocked()
	}
}
