package rpc

import (
	"slices"
	"time"
)

// A detached stream builds a message only when the connection's writer asks it for one, which
// that does only while the client has room. So a stream that is not read holds next to nothing,
// and a reply finds at most one write of such streams ahead of it, however much they have to send.

const (
	// pullBytes is about how much one write takes from detached streams.
	pullBytes = 128 << 10
	// maxPulls bounds the streams that are asked for one write, since they may have nothing to add.
	maxPulls = 1024
	// sharedBytes is how much of a message must wait for its parts to be kept, and not copied.
	sharedBytes = 128 << 10
)

// A Turn lets a detached stream post about roomBytes. It must not block. It returns how much of what it posted was for those who
// need little, and so should not be slowed for the sake of others. A hurried one runs within Serve, and may
// decline if it could take long. The stream then gets another, on a goroutine of the connection's own.
type Turn = func(roomBytes int, hurried bool) (modestBytes int, declined bool)

// puller is the part of a stream that Detach uses.
type puller struct {
	turn     Turn
	onClosed func()
	// wanted says that the stream has asked for a turn, and inTurn that it is having one.
	wanted, inTurn bool
	// overflowBytes were posted beyond the client's room. They are released once all are sent.
	overflowBytes   int
	lastUnsentBytes int   // as dropStalledOverflow last saw it
	pinned          []pin // by those bytes
}

// Detach lets a handler return and leave its stream open until End, so that an idle
// stream costs no goroutine. The stream then gets a turn: at first, after each Wake, and when TryRecv
// gains something to report.
// closed is called once, on a goroutine of its own, when the stream has closed.
func (s *Stream) Detach(turn Turn, closed func()) {
	s.t.mu.Lock()
	defer s.t.unlock()
	s.pull = &puller{turn: turn, onClosed: closed}
	if s.wakeLocked(); s.closed {
		go closed()
	}
}

// Wake asks for a turn. Calls that come before it begins count as one.
func (s *Stream) Wake() {
	s.t.mu.Lock()
	defer s.t.unlock()
	s.wakeLocked()
}

// Claim is Wake for a caller with many streams to wake. Unless the connection has a writer, the caller becomes
// that: Claim reports true, and Serve must follow soon. This saves waking a thread for each connection.
func (s *Stream) Claim() (claimed bool) {
	s.t.mu.Lock()
	defer s.t.unlock()
	s.wakeLocked()
	return s.t.claimLocked()
}

// Serve gives a claimed connection's streams their turns, and writes it. It never waits for the
// client, and leaves to another goroutine whatever is not begun by the deadline.
func (s *Stream) Serve(deadline time.Time) { s.t.writeUntil(deadline) }

func (s *Stream) wakeLocked() {
	if s.pull != nil {
		s.pull.wanted = true
		s.awaitTurnLocked()
	}
}

func (s *Stream) messageLocked(message []byte) {
	s.duplex.messageLocked(message)
	s.wakeLocked()
}

// TryRecv is Recv, but reports false, with no error, where that would wait.
func (s *Stream) TryRecv() (message []byte, ok bool, err error) {
	s.t.mu.Lock()
	message, ok, err = s.takeLocked()
	s.t.unlock()
	if ok {
		message, err = s.inflateReceived(message)
	}
	return message, ok && err == nil, err
}

// Post sends the concatenation of parts as one message, from within a turn. It does not wait: what does not
// fit is queued, and the next turn comes after it. If it reports that it has kept
// the parts, their bytes must never change.
func (s *Stream) Post(parts ...[]byte) (kept bool) {
	t := s.t
	t.mu.Lock()
	defer t.unlock()
	if s.conn.respondLocked(&s.stream); s.closed {
		return false
	}
	size := Size(parts)
	f := framer{stream: &s.stream}
	if s.unsentBytes == 0 {
		f.leftBytes = max(0, min(prefixBytes+size, s.sendWindowLocked(), t.sendWindow, turnBytes-t.outBytesLocked()))
	}
	overflow := prefixBytes + size - f.leftBytes
	var prefix [prefixBytes]byte
	copies := slices.Clone(f.add(appendPrefix(prefix[:0], size)))
	if kept = overflow >= sharedBytes; kept {
		s.parts, copies = append(slices.Grow(s.parts, len(parts)+2), copies), nil
	}
	for _, part := range parts {
		if rest := f.add(part); !kept {
			copies = append(copies, rest...)
		} else if len(rest) > 0 {
			s.parts = append(s.parts, rest)
		}
	}
	if overflow > 0 {
		s.parts = append(s.parts, copies)
		s.unsentBytes, t.unsentBytes = s.unsentBytes+overflow, t.unsentBytes+overflow
		s.countOverflowLocked(overflow)
		s.conn.watchOverflowLocked()
		s.awaitTurnLocked()
	}
	return kept
}

// A framer copies a number of bytes to the output, as a stream's DATA frames.
type framer struct {
	stream                *stream
	leftBytes, frameBytes int // in all, and in the open frame
}

// add returns what is beyond that number.
func (f *framer) add(b []byte) (rest []byte) {
	for len(b) > 0 && f.leftBytes > 0 {
		if f.frameBytes == 0 {
			f.frameBytes = min(f.leftBytes, maxFrameBytes)
			f.stream.dataFrameLocked(f.frameBytes, false)
		}
		n := min(len(b), f.frameBytes)
		f.stream.t.out.add(b[:n])
		b, f.frameBytes, f.leftBytes = b[n:], f.frameBytes-n, f.leftBytes-n
	}
	return b
}

func (t *transport) mayPullLocked() bool {
	return t.pulls.first != nil && t.sendWindow > 0 && !t.overflowsLocked()
}

// pullLocked gives detached streams their turns, until the deadline if there is one. It releases the lock for each.
func (t *transport) pullLocked(deadline time.Time) {
	most := t.outputLimitLocked(t.pacer.Burst(pullBytes))
	full := t.outBytesLocked() + most
	for n := 0; n < maxPulls && t.outBytesLocked() < full && t.mayPullLocked() && (deadline.IsZero() || t.mayHurry(deadline)); n++ {
		s := t.pulls.first
		t.pulls.remove(s)
		if room := min(s.sendWindowLocked(), t.sendWindow, max(full-t.outBytesLocked(), most/4)); room > 0 {
			s.pull.wanted, s.pull.inTurn = false, true
			t.unlock()
			modestBytes, declined := s.pull.turn(room, !deadline.IsZero())
			t.pacer.CountModest(modestBytes)
			t.mu.Lock()
			s.pull.wanted, s.pull.inTurn, t.declined = s.pull.wanted || declined, false, declined
			s.awaitTurnLocked()
		}
	}
}

func (s *stream) countOverflowLocked(change int) {
	s.pull.overflowBytes += change
	s.t.overflowBytes += change
	s.t.budget.overflowBytes.Add(int64(change))
}

func (s *stream) releaseOverflowLocked() {
	if s.pull != nil && s.pull.overflowBytes > 0 {
		s.pull.lastUnsentBytes = 0
		s.countOverflowLocked(-s.pull.overflowBytes)
		s.unpinLocked()
	}
}

// overflowsLocked reports whether the server holds too much overflow, and this connection more than its share of that.
func (t *transport) overflowsLocked() bool {
	b := t.budget
	return t.overflowBytes > 0 && b.overflowBytes.Load() >= b.overflowLimit && int64(t.overflowBytes)*b.connections.Load() >= b.overflowLimit
}

func (c *serverConn) watchOverflowLocked() {
	if !c.watchingOverflow && c.t.overflowBytes > 0 {
		c.watchingOverflow = true
		time.AfterFunc(c.server.limits.overflowStall, c.dropStalledOverflow)
	}
}

// dropStalledOverflow ends the streams that keep the connection's others from their turns, and are not being read.
func (c *serverConn) dropStalledOverflow() {
	t := &c.t
	t.mu.Lock()
	defer t.unlock()
	if t.overflowsLocked() {
		for s := range t.streams.all() {
			switch {
			case s.pull == nil || s.unsentBytes == 0:
			case s.unsentBytes == s.pull.lastUnsentBytes:
				t.budget.droppedStreams.Add(1)
				s.exchange.abortLocked(statusNotRead)
			default:
				s.pull.lastUnsentBytes = s.unsentBytes
			}
		}
	}
	c.watchingOverflow = false
	c.watchOverflowLocked()
}

// Overflow returns the bytes that detached streams have posted beyond their clients' room, and how many streams have been ended for that.
func (s *Server) Overflow() (bytes, droppedStreams int64) {
	return s.budget.overflowBytes.Load(), s.budget.droppedStreams.Load()
}
