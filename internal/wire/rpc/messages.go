package rpc

import (
	"encoding/binary"
	"slices"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/wire/warm"
)

// prefixBytes is the size of what precedes a gRPC message: a flag that says
// whether it is compressed, and its length in four bytes, high byte first.
const prefixBytes = 5

var (
	statusCompressed = status.New(codes.Internal, "grpc: compressed flag set with identity or empty encoding")
	statusTruncated  = status.New(codes.Internal, "grpc: stream ended inside a message")
	statusNotOne     = status.New(codes.Internal, "grpc: a unary call has exactly one message in each direction")
)

// exchange is what a stream is used for: a unary or streaming call, at either end.
type exchange interface {
	// messageLocked takes a whole received message, and owns it.
	messageLocked(message []byte)
	// endedLocked reports that the peer has finished sending, between messages.
	endedLocked()
	// sentLocked reports that a queued message has been copied out in full.
	sentLocked()
	// abortLocked closes the stream, and tells the peer why if this end can.
	abortLocked(why *status.Status)
	// closedLocked is the last report. why is nil after success.
	closedLocked(why *status.Status)
	// notify follows transport.notifyLocked, without the lock.
	notify()
}

// stream carries gRPC messages over one HTTP/2 stream, with flow control.
// All but t, id and exchange is guarded by t.mu.
type stream struct {
	t        *transport
	exchange exchange
	id       uint32

	closed    bool
	peerEnded bool
	// responding says that the response's headers have passed.
	responding bool
	// plain says that what is received is no gRPC messages. It is counted in missingBytes, and dropped.
	plain bool
	// gzipped says that messages may come compressed. Each then keeps its flag as a first byte, for inflate.
	gzipped bool
	// lastMessage makes the next message sent end this side of the stream.
	lastMessage bool

	// The message being received. It lacks missingBytes once its prefix is whole.
	prefix       [prefixBytes]byte
	prefixFilled uint8
	message      []byte
	missingBytes int
	// unackedBytes were received and not yet given back to the peer's window.
	// As many as are waiting in whole messages, inboxBytes, are kept back.
	unackedBytes, inboxBytes int

	// The message being sent, from parts[sentParts] on.
	parts        [][]byte
	sentParts    int
	unsentBytes  int
	shortMessage bool // it fits one frame
	// sendCredit is the window less the peer's initial one, which may change.
	sendCredit int

	heldBytes  int     // this stream's part of t.heldBytes
	next, prev *stream // in t.turns if there are unsent bytes, or else in t.pulls; or nil
	pull       *puller // nil unless the stream is detached
	nextDue    *stream

	wide bool // the peer may send connWindow ahead, not streamWindow
}

func (s *stream) openLocked(t *transport, id uint32, e exchange) {
	s.t, s.id, s.exchange = t, id, e
	t.streams.add(s)
}

// closeLocked forgets the stream and whatever it had left to send.
func (s *stream) closeLocked(why *status.Status) {
	if s.closed {
		return
	}
	s.closed = true
	s.t.streams.remove(s)
	if s.next != nil && s.unsentBytes > 0 {
		s.t.turns.remove(s)
	} else if s.next != nil {
		s.t.pulls.remove(s)
	}
	s.releaseOverflowLocked()
	s.t.unsentBytes -= s.unsentBytes
	s.parts = nil
	s.exchange.closedLocked(why)
}

// resetLocked closes the stream with an RST_STREAM frame. If why is nil, the code is the reason.
func (s *stream) resetLocked(code http2.ErrCode, why *status.Status) {
	if s.closed {
		return
	}
	if why == nil {
		why = resetStatus(code)
	}
	s.t.wordsFrameLocked(http2.FrameRSTStream, s.id, uint32(code))
	s.closeLocked(why)
}

// receiveLocked takes the data of a frame that used windowBytes of the window.
func (s *stream) receiveLocked(data []byte, windowBytes int, endStream bool) {
	if s.peerEnded {
		s.resetLocked(http2.ErrCodeStreamClosed, nil)
		return
	}
	if s.unackedBytes += windowBytes; s.unackedBytes > streamWindow && (!s.wide || s.unackedBytes > connWindow) {
		s.resetLocked(http2.ErrCodeFlowControl, nil)
		return
	}
	s.peerEnded = endStream
	if s.plain {
		s.missingBytes, data = s.missingBytes-len(data), nil
	}
	for len(data) > 0 && !s.closed {
		data = s.assembleLocked(data)
	}
	switch {
	case s.closed:
	case !endStream:
		s.reopenWindowLocked()
	case s.prefixFilled > 0:
		s.exchange.abortLocked(statusTruncated)
	default:
		s.exchange.endedLocked()
	}
}

// assembleLocked adds data to the message being received, and returns what belongs to the next.
func (s *stream) assembleLocked(data []byte) (rest []byte) {
	if s.prefixFilled < prefixBytes {
		n := copy(s.prefix[s.prefixFilled:], data)
		data = data[n:]
		if s.prefixFilled += uint8(n); s.prefixFilled < prefixBytes {
			return nil
		}
		if refusal := s.beginMessageLocked(); refusal != nil {
			s.exchange.abortLocked(refusal)
			return nil
		}
	}
	n := min(len(data), s.missingBytes)
	// A length alone costs the peer nothing, so it earns room for one frame only.
	if len(s.message)+n > maxFrameBytes {
		s.message = slices.Grow(s.message, s.missingBytes)
	}
	s.message = append(s.message, data[:n]...)
	if s.missingBytes -= n; s.missingBytes == 0 {
		message := s.message
		s.message = nil // the exchange may give it a buffer for the next
		s.exchange.messageLocked(message)
		s.prefixFilled = 0
	}
	return data[n:]
}

func (s *stream) beginMessageLocked() (refusal *status.Status) {
	size := int(binary.BigEndian.Uint32(s.prefix[1:]))
	switch {
	case size > s.t.maxMessageBytes:
		return status.Newf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", size, s.t.maxMessageBytes)
	case s.prefix[0] > 1 || s.prefix[0] == 1 && !s.gzipped:
		return statusCompressed
	case s.t.budget == nil:
	case s.t.takesRequestsLocked():
		s.accountLocked(size + messageOverheadBytes)
	default:
		return TooManyRequests
	}
	warm.Room(s.message, size)
	if s.missingBytes = size; s.gzipped {
		s.message = append(s.message, s.prefix[0])
		s.accountLocked(1)
	}
	return nil
}

// reopenWindowLocked lets the peer send as much again as no longer waits in the inbox.
func (s *stream) reopenWindowLocked() {
	if free := s.unackedBytes - s.inboxBytes; free >= streamWindow/4 && !s.closed && !s.peerEnded {
		s.t.wordsFrameLocked(http2.FrameWindowUpdate, s.id, uint32(free))
		s.unackedBytes -= free
	}
}

func (s *stream) sendWindowLocked() int { return s.t.peerStreamWindow + s.sendCredit }

// Size returns the bytes of a message that is given in parts.
func Size(parts [][]byte) (n int) {
	for _, part := range parts {
		n += len(part)
	}
	return n
}

func appendPrefix(b []byte, size int) []byte {
	return binary.BigEndian.AppendUint32(append(b, 0), uint32(size))
}

// trySendLocked copies a message of size bytes straight to the output, if it
// fits one frame and nothing holds it back.
func (s *stream) trySendLocked(size int, parts [][]byte) bool {
	if prefixBytes+size > min(maxFrameBytes, s.sendWindowLocked(), s.t.sendWindow) || s.t.outBytesLocked() > s.t.outputLimitLocked(directBytes) {
		return false
	}
	out := s.dataFrameLocked(prefixBytes+size, true)
	out.b = appendPrefix(out.b, size)
	for _, part := range parts {
		out.add(part)
	}
	return true
}

// queueLocked has a message sent in turns. It refers to the parts until sentLocked or closedLocked.
func (s *stream) queueLocked(size int, parts ...[]byte) {
	s.queueDataLocked(prefixBytes+size, append(append(make([][]byte, 0, 1+len(parts)), appendPrefix(nil, size)), parts...))
}

func (s *stream) queueDataLocked(size int, parts [][]byte) {
	s.parts, s.sentParts, s.unsentBytes = parts, 0, size
	s.shortMessage = size <= maxFrameBytes
	s.t.unsentBytes += s.unsentBytes
	s.awaitTurnLocked()
}

func (s *stream) awaitTurnLocked() {
	switch {
	case s.next != nil || s.closed || s.sendWindowLocked() <= 0:
	case s.unsentBytes > 0:
		s.t.turns.push(s)
	case s.pull != nil && s.pull.wanted && !s.pull.inTurn:
		s.t.pulls.push(s)
	}
}

// takeTurnLocked adds one frame of the queued message to the output, and returns its length.
func (s *stream) takeTurnLocked() int {
	length := min(s.unsentBytes, maxFrameBytes, s.sendWindowLocked(), s.t.sendWindow)
	if length <= 0 {
		return 0 // The peer's SETTINGS shrank the window while the stream was waiting.
	}
	s.unsentBytes -= length
	s.t.unsentBytes -= length
	out := s.dataFrameLocked(length, s.unsentBytes == 0)
	for left := length; left > 0; {
		part := &s.parts[s.sentParts]
		n := min(left, len(*part))
		out.add((*part)[:n])
		left -= n
		if *part = (*part)[n:]; len(*part) == 0 {
			s.sentParts++
		}
	}
	if s.unsentBytes == 0 {
		s.parts, s.sentParts = nil, 0
		s.releaseOverflowLocked()
		s.exchange.sentLocked()
	}
	s.awaitTurnLocked()
	return length
}

func (s *stream) dataFrameLocked(length int, endsMessage bool) *frameBuffer {
	s.sendCredit -= length
	s.t.sendWindow -= length
	s.t.sentDataBytes += int64(length)
	s.t.chatter = 0
	if 2*min(s.sendWindowLocked(), s.t.sendWindow) < s.t.peerStreamWindow {
		s.t.sizing.short = true
	}
	var flags http2.Flags
	if endsMessage && s.lastMessage {
		flags = http2.FlagDataEndStream
	}
	return s.t.frameLocked(http2.FrameData, flags, s.id, length)
}

// unary is a stream that receives exactly one message, and keeps it in body.
type unary struct {
	stream
	body    []byte
	hasBody bool
}

func (u *unary) messageLocked(message []byte) {
	if u.hasBody {
		u.exchange.abortLocked(statusNotOne)
	} else {
		u.body, u.hasBody = message, true
	}
}

// recycled returns a fresh unary that has u's buffer, unless that is large.
func (u *unary) recycled() (fresh unary) {
	if cap(u.body) <= maxFrameBytes {
		fresh.message = u.body[:0]
	}
	return fresh
}
