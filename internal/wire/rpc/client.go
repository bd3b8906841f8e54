package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"strconv"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/wire/quick"
	"example.com/keyspace.git/internal/wire/tlsio"
)

// maxBacklogBytes of unsent requests make a Conn refuse more.
const maxBacklogBytes = 32 << 20

var (
	// ErrGoingAway is a Conn's error once the server has asked its clients to
	// leave. Calls already begun still finish, and the Conn then closes itself.
	ErrGoingAway = errors.New("the server is going away")
	// ErrBusy means that a Conn has as many streams or unsent bytes as it may.
	ErrBusy = errors.New("the connection is full")

	statusGoingAway = status.New(codes.Unavailable, "the server is going away and did not process the call")
	statusNoTrailer = status.New(codes.Internal, "grpc: the server ended the stream without a status")
)

// Unprocessed reports whether a call has failed because a server that was going away did not begin it.
func Unprocessed(failure *status.Status) bool { return failure == statusGoingAway }

// Conn is a client's connection to one server. It never
// reconnects or retries. Its methods are safe for concurrent use.
type Conn struct {
	t                 transport
	scheme, authority string
	greeted           chan struct{}
	local             bool

	// The rest is guarded by t.mu.
	timer *time.Timer
	// alarm is when timer fires, or zero if it is not set.
	alarm time.Time
	// Calls mostly repeat the last request's headers and the last failure, so those are kept converted.
	lastRequest struct {
		method, timeoutField string
		timeout              time.Duration
		fields               encodedFields
	}
	lastFailure *status.Status
}

// Dial connects, and waits for the server's greeting. config is nil for plaintext.
func Dial(ctx context.Context, address string, config *tls.Config) (*Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	local := socket.LocalAddr().(*net.TCPAddr).IP.Equal(socket.RemoteAddr().(*net.TCPAddr).IP)
	if q := quick.New(socket); q != nil {
		socket = q
	}
	scheme, conn := "http", socket
	if config != nil {
		config = config.Clone()
		config.NextProtos = []string{http2.NextProtoTLS}
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(address) // valid, since it was dialled
		}
		scheme, conn = "https", tlsio.Client(socket, config)
	}
	c := newConn(conn, socket, scheme, address)
	c.local = local
	c.t.mu.Lock()
	c.t.outLocked().add([]byte(http2.ClientPreface))
	c.t.greetLocked(http2.Setting{ID: http2.SettingEnablePush, Val: 0})
	c.t.unlock()
	ended := make(chan struct{})
	go func() {
		_ = c.t.read() // Err has it
		c.timer.Stop()
		close(ended)
	}()

	select {
	case <-c.greeted:
		return c, nil
	case <-ended:
		err = c.Err()
	case <-ctx.Done():
		err = ctx.Err()
		c.Close()
	}
	return nil, fmt.Errorf("greet %s: %w", address, err)
}

func newConn(conn, socket net.Conn, scheme, authority string) *Conn {
	c := &Conn{scheme: scheme, authority: authority, greeted: make(chan struct{})}
	c.t.init(conn, socket, c, math.MaxInt32)
	c.timer = time.AfterFunc(math.MaxInt64, c.expireCalls)
	return c
}

// IsLocal reports whether both ends have the same IP address, and so are on one machine.
func (c *Conn) IsLocal() bool { return c.local }

// Err returns nil while the connection takes new calls, and afterwards the reason.
func (c *Conn) Err() error {
	c.t.mu.Lock()
	defer c.t.unlock()
	return c.errLocked()
}

// Close ends the connection. Open calls and streams fail with Unavailable.
func (c *Conn) Close() { c.t.fail(net.ErrClosed) }

func (c *Conn) errLocked() error {
	if c.t.draining {
		return ErrGoingAway
	}
	return c.t.err
}

// beginLocked sends a request's headers, and returns the id of its stream.
func (c *Conn) beginLocked(method string, timeout time.Duration) (id uint32, err error) {
	t := &c.t
	if err := c.errLocked(); err != nil {
		return 0, err
	}
	if t.streams.count >= t.peerMaxStreams || t.outBytesLocked()+t.unsentBytes > maxBacklogBytes {
		return 0, ErrBusy
	}
	id = (t.lastStreamID + 1) | 1
	t.lastStreamID, t.draining = id, id == maxStreamID

	last := &c.lastRequest
	if method != last.method || timeout != last.timeout {
		last.method, last.timeout, last.timeoutField = method, timeout, formatTimeout(timeout)
		last.fields.tableVersion = 0
	}
	start := t.beginHeadersLocked(id, 0)
	t.usualFieldsLocked(&last.fields, ":method", "POST", ":scheme", c.scheme, ":path", method, ":authority", c.authority,
		"content-type", contentType, "te", "trailers", "user-agent", ownUserAgent, "grpc-timeout", last.timeoutField)
	t.endHeadersLocked(start)
	return id, nil
}

func (c *Conn) greetedLocked() { close(c.greeted) }

// pingAckedLocked has nothing to do, since a client sends no pings.
func (c *Conn) pingAckedLocked(uint64) bool { return false }

func (c *Conn) goAwayLocked(lastID uint32) {
	c.t.draining = true
	for s := range c.t.streams.all() {
		if s.id > lastID {
			s.closeLocked(statusGoingAway)
		}
	}
	if c.t.streams.count == 0 {
		go c.Close()
	}
}

func (c *Conn) headersLocked(id uint32, h *headers, endStream bool) error {
	s, err := c.t.streamLocked(id)
	if s == nil {
		return err
	}
	first := !s.responding
	if s.responding = true; first {
		c.warmLocked(id + 2*answersAhead)
	}
	switch {
	case first && h.code == "" && (h.httpStatus != "200" || !h.isGRPC):
		s.exchange.abortLocked(status.Newf(codes.Unknown, "not a gRPC response: HTTP status %q", h.httpStatus))
	case endStream:
		if !s.lastMessage || s.unsentBytes > 0 {
			c.t.wordsFrameLocked(http2.FrameRSTStream, id, uint32(http2.ErrCodeNo))
		}
		failure := c.failureLocked(h)
		if failure == nil && s.prefixFilled > 0 {
			failure = statusTruncated
		}
		s.closeLocked(failure)
	case !first:
		s.resetLocked(http2.ErrCodeProtocol, nil)
	}
	return nil
}

// failureLocked returns the status in a response's trailers, or nil if it is OK.
func (c *Conn) failureLocked(h *headers) *status.Status {
	code, err := strconv.ParseUint(h.code, 10, 32)
	if err != nil {
		return statusNoTrailer
	}
	if codes.Code(code) == codes.OK {
		return nil
	}
	if message := unescapeMessage(h.message); c.lastFailure.Code() != codes.Code(code) || c.lastFailure.Message() != message {
		c.lastFailure = status.New(codes.Code(code), message)
	}
	return c.lastFailure
}
