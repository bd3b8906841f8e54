// Package link carries frames between Keyspace's own processes.
//
// A frame is a little-endian length of 4 bytes, a CRC-32C of 4 bytes, a kind of
// one byte and a payload. The length and checksum cover kind and payload. The
// first frame each way is the handshake (see Hello). After that, a frame of kind
// 0 is a ping if it is empty, and otherwise a pack: whole frames, compressed (see pack.go).
//
// Any goroutine may send, and sending never blocks: frames gather in a buffer
// that one goroutine writes out, so a busy connection makes few system calls. On a
// quiet one, a sender writes what the socket takes at once (see socket.go).
// One goroutine at a time may receive. Both ends ping while idle, and a connection
// that stays silent is closed.
package link

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/wire/netpace"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/quick"
	"example.com/keyspace.git/internal/wire/version"
)

// A Kind says what a frame holds. Kind 0 is the link's own.
type Kind uint8

const (
	headerBytes   = 8
	maxFrameBytes = 1 << 30
	// maxBacklogBytes bounds what waits for a peer that has stopped reading.
	maxBacklogBytes = 256 << 20
	// roomBytes is the backlog at which QueuePaced waits.
	roomBytes = 256 << 10
	// keepBufferBytes is the largest buffer that an idle connection holds on to.
	keepBufferBytes = 64 << 10

	// A connection that is written more often than this, or with more, is busy enough to gain from gathering.
	quietAfter       = 100 * time.Microsecond
	mostHurriedBytes = minPackBytes

	pingEvery    = time.Second
	silenceLimit = 4 * time.Second
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errBacklog = errors.New("link: the peer has stopped reading")
	epoch      = time.Now()
)

// A Conn is one framed connection.
type Conn struct {
	TLS *tls.ConnectionState // nil for plaintext
	// Version is the newest that both ends speak. It says which frames they may send.
	Version version.Number

	socket net.Conn      // the TCP connection
	quick  *quick.Socket // the same, or nil if it is of another kind
	stream net.Conn      // socket, or TLS on top of it
	remote bool
	frames frameReader
	packed frameReader // what is left of the last pack
	open   atomic.Bool // set once the handshake is over
	packs  atomic.Bool
	lostAt atomic.Int64 // counted from epoch, or 0
	intake intake
	wake   chan struct{}
	closed chan struct{}

	writing     sync.Mutex // held from taking pending until that is written, and guards the next four
	taken       []byte
	wroteAt     time.Time
	wroteBefore time.Time // the wroteAt before that
	resent      uint32    // the most that Resent has said
	pacer       atomic.Pointer[netpace.Pacer]

	mu struct {
		sync.Mutex
		written sync.Cond // signalled when the writer has taken pending
		pending []byte
		err     error // why the connection closed
	}
}

// newConn takes a function that puts TLS on a connection, or nil.
func newConn(socket net.Conn, secure func(net.Conn) net.Conn) *Conn {
	c := &Conn{socket: socket, stream: socket, remote: netpace.Remote(socket), wake: make(chan struct{}, 1), closed: make(chan struct{})}
	if c.quick = quick.New(socket); c.quick != nil {
		c.stream = c.quick
	}
	if secure != nil {
		c.stream = secure(c.stream)
	}
	c.frames = frameReader{source: impatientReader{c.stream, &c.intake}, limit: maxHelloBytes}
	c.mu.written.L = &c.mu
	go c.writeLoop()
	return c
}

// Pace has this end keep out of the way of critical traffic, as far as its priority says.
func (c *Conn) Pace(p netpace.Priority, need *netpace.Need) {
	c.pacer.Store(netpace.New(c.socket, p, need))
}

// HeldBack reports whether the way to the peer has lately been too full for what this end sends.
func (c *Conn) HeldBack() bool { return c.pacer.Load().HeldBack() }

// Send queues a frame and has it written at once. Payload appends the frame's
// payload to its argument. On a closed connection the frame is dropped.
func (c *Conn) Send(kind Kind, payload func([]byte) []byte) {
	c.Queue(kind, payload)
	c.Flush()
}

// Queue is Send for a frame that may wait until the next Flush.
func (c *Conn) Queue(kind Kind, payload func([]byte) []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.mu.pending) > maxBacklogBytes {
		c.closeLocked(errBacklog)
	}
	if c.mu.err == nil {
		c.mu.pending = appendFrame(c.mu.pending, kind, payload)
	}
}

// Flush has all queued frames written. It does not wait for that.
func (c *Conn) Flush() {
	if !c.flushHere() {
		c.wakeWriter()
	}
}

// flushHere writes a little, on a connection that has been quiet, without waiting. It reports whether nothing is left.
func (c *Conn) flushHere() bool {
	if c.quick == nil || !c.open.Load() || !c.writing.TryLock() {
		return false
	}
	defer c.writing.Unlock()
	if time.Since(c.wroteAt) < quietAfter || !c.quick.Hurry() || !c.take(mostHurriedBytes) {
		return false
	}
	return len(c.taken) == 0 || c.writeLocked(c.taken) == nil && c.quick.Hurry()
}

// take moves pending to taken, unless it is larger than most.
func (c *Conn) take(most int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.mu.pending) > most {
		return false
	}
	c.taken, c.mu.pending = c.mu.pending, c.taken[:0]
	c.mu.written.Broadcast()
	return true
}

func (c *Conn) wakeWriter() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// QueuePaced is Queue, but first waits, if much is queued, until that is being
// written. It keeps senders of large frames to the pace of the receiver.
func (c *Conn) QueuePaced(kind Kind, payload func([]byte) []byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.mu.pending) >= roomBytes && c.mu.err == nil {
		c.wakeWriter()
		c.mu.written.Wait()
	}
	if c.mu.err == nil {
		c.mu.pending = appendFrame(c.mu.pending, kind, payload)
	}
	return c.mu.err
}

// QueueLarge is QueuePaced for a payload that ends in tail. If that is large it is not
// copied: the call then waits until it has been written, perhaps ahead of queued frames.
func (c *Conn) QueueLarge(kind Kind, head func([]byte) []byte, tail []byte) error {
	if len(tail) < largeFrameBytes {
		return c.QueuePaced(kind, func(b []byte) []byte { return append(head(b), tail...) })
	}
	frame := appendFrame(nil, kind, head)
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-headerBytes+len(tail)))
	binary.LittleEndian.PutUint32(frame[4:], crc32.Update(binary.LittleEndian.Uint32(frame[4:]), castagnoli, tail))
	c.writing.Lock()
	defer c.writing.Unlock()
	return c.drainAndWriteLocked(frame, tail)
}

// Receive waits for the next frame. Its payload is valid until a call for which More is false.
// An error closes the connection.
func (c *Conn) Receive() (Kind, []byte, error) {
	for {
		from := &c.frames
		if c.packed.start < c.packed.end {
			from = &c.packed
		}
		kind, payload, err := from.next()
		if err == nil && kind == 0 && len(payload) > 0 && from == &c.frames {
			err = c.packed.unpack(payload)
		}
		if err != nil {
			c.fail(err)
			return 0, nil, err
		}
		if kind != 0 {
			return kind, payload, nil
		}
	}
}

// More reports whether Receive would return a frame without waiting.
func (c *Conn) More() bool {
	if c.packed.start < c.packed.end {
		return c.packed.more()
	}
	return c.frames.more()
}

// Remote reports whether the peer is on another machine.
func (c *Conn) Remote() bool { return c.remote }

// ReceivedBytes returns how much has come from the peer, as it crossed the network.
func (c *Conn) ReceivedBytes() int64 { return c.intake.bytes.Load() }

// Resent returns how many TCP segments were sent to the peer again, as far as the system tells.
func (c *Conn) Resent() uint32 {
	if c.quick == nil {
		return 0
	}
	return c.quick.Resent()
}

// SteadyTrip is quick.Socket's, or 0.
func (c *Conn) SteadyTrip() time.Duration {
	if c.quick == nil {
		return 0
	}
	return c.quick.SteadyTrip()
}

// QueueDelay is quick.Socket's, or 0.
func (c *Conn) QueueDelay() time.Duration {
	if c.quick == nil {
		return 0
	}
	return c.quick.QueueDelay()
}

// SilentFor returns how long Receive has been waiting for the peer's next bytes, or 0 if it is not.
func (c *Conn) SilentFor() time.Duration {
	if since := c.intake.waitingSince.Load(); since != 0 {
		return time.Since(epoch) - time.Duration(since)
	}
	return 0
}

// Closed returns a channel that is closed when the connection is.
func (c *Conn) Closed() <-chan struct{} { return c.closed }

// Close closes the connection and drops what is unwritten.
func (c *Conn) Close() { c.fail(net.ErrClosed) }

// CloseWith closes the connection when ctx ends, or when the returned function is called.
func (c *Conn) CloseWith(ctx context.Context) func() {
	stop := context.AfterFunc(ctx, c.Close)
	return func() {
		stop()
		c.Close()
	}
}

func (c *Conn) fail(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closeLocked(err)
}

func (c *Conn) closeLocked(err error) {
	if c.mu.err != nil {
		return
	}
	c.mu.err, c.mu.pending = err, nil
	c.mu.written.Broadcast()
	close(c.closed)
	_ = c.socket.Close() // not stream: closing TLS writes, and so can block
}

func (c *Conn) writeLoop() {
	ping := time.NewTimer(pause.ToBeat(pingEvery))
	defer ping.Stop()
	var packed []byte
	largest := 0 // write since the last ping
	for err := error(nil); err == nil; {
		pinged := false
		select {
		case <-c.closed:
			return
		case <-c.wake:
		case <-ping.C:
			ping.Reset(pause.ToBeat(pingEvery))
			pinged = true
		}
		c.writing.Lock()
		if pinged {
			if time.Since(c.wroteAt) > pingEvery/2 {
				c.Queue(0, func(b []byte) []byte { return b })
			} else if c.remote {
				c.noteLossesLocked()
			}
			if cap(c.taken) > max(keepBufferBytes, 4*largest) {
				c.taken, packed = nil, nil
			}
			largest = 0
		}
		c.take(math.MaxInt)
		wire := c.taken
		if largest = max(largest, len(wire)); c.packs.Load() {
			wire = pack(wire, &packed)
		}
		err = c.drainAndWriteLocked(wire)
		c.writing.Unlock()
	}
}

// drainAndWriteLocked waits until the system has taken all that was written before, and these parts.
func (c *Conn) drainAndWriteLocked(parts ...[]byte) error {
	if c.quick != nil {
		if err := c.quick.Drain(); err != nil {
			return c.failWrite(err)
		}
	}
	if len(parts[0]) == 0 {
		return nil
	}
	return c.writeLocked(parts...)
}

func (c *Conn) writeLocked(parts ...[]byte) (err error) {
	bytes := 0
	for _, part := range parts {
		bytes += len(part)
		c.pacer.Load().Count(len(part))
	}
	if len(parts) == 1 {
		_, err = c.stream.Write(parts[0])
	} else {
		_, err = (*net.Buffers)(&parts).WriteTo(c.stream)
	}
	now := time.Now()
	if err == nil && bytes > len(pingFrame) && c.needsTrailingPingLocked(now) {
		_, err = c.stream.Write(pingFrame)
	}
	c.wroteBefore, c.wroteAt = c.wroteAt, now
	if err != nil {
		return c.failWrite(err)
	}
	return nil
}

func (c *Conn) failWrite(err error) error {
	err = fmt.Errorf("link: %w", err)
	c.fail(err)
	return err
}

func appendFrame(b []byte, kind Kind, payload func([]byte) []byte) []byte {
	start := len(b)
	b = payload(append(b, 0, 0, 0, 0, 0, 0, 0, 0, byte(kind)))
	body := b[start+headerBytes:]
	binary.LittleEndian.PutUint32(b[start:], uint32(len(body)))
	binary.LittleEndian.PutUint32(b[start+4:], crc32.Checksum(body, castagnoli))
	return b
}

// An intake is what other goroutines can see of the receiving one.
type intake struct {
	bytes        atomic.Int64
	waitingSince atomic.Int64 // counted from epoch, or 0
}

// An impatientReader fails a read that gets nothing for silenceLimit.
type impatientReader struct {
	conn net.Conn
	*intake
}

func (r impatientReader) Read(p []byte) (int, error) {
	now := time.Now()
	if err := r.conn.SetReadDeadline(now.Add(silenceLimit)); err != nil {
		return 0, err
	}
	r.waitingSince.Store(int64(now.Sub(epoch)))
	n, err := r.conn.Read(p)
	r.waitingSince.Store(0)
	r.bytes.Add(int64(n))
	return n, err
}
