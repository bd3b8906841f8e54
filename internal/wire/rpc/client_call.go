package rpc

import (
	"bytes"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/wire/warm"
)

// expireEvery is the least time between two searches for calls that have timed out.
const expireEvery = 10 * time.Millisecond

var statusDeadline = status.New(codes.DeadlineExceeded, "context deadline exceeded")

// clientCall is the client's side of a unary call.
type clientCall struct {
	unary
	done     func(reply []byte, st *status.Status)
	failure  *status.Status
	deadline time.Time // zero for none
}

var clientCalls warm.Pool[clientCall]

// Go begins a unary call without waiting, and copies body. A timeout of 0 means none.
//
// If it returns false, nothing was sent and done is never called: the
// connection has ended (see Err) or is full. Otherwise done is called exactly
// once, with a nil status for success. done must not block, and may call Go.
// The reply is valid only until done returns.
func (c *Conn) Go(method string, body []byte, timeout time.Duration, done func(reply []byte, st *status.Status)) bool {
	return c.Begin(method, body, timeout, done) != 0
}

// Begin is Go, but returns an ID for Cancel, or 0 if nothing was sent.
func (c *Conn) Begin(method string, body []byte, timeout time.Duration, done func(reply []byte, st *status.Status)) (id uint32) {
	var deadline time.Time
	if timeout > 0 {
		deadline = time.Now().Add(timeout)
	}
	c.t.mu.Lock()
	defer c.t.unlock()
	id, err := c.beginLocked(method, timeout)
	if err != nil {
		return 0
	}
	call := clientCalls.Get()
	call.done, call.deadline, call.lastMessage = done, deadline, true
	call.openLocked(&c.t, id, call)
	if !call.trySendLocked(len(body), [][]byte{body}) {
		call.queueLocked(len(body), bytes.Clone(body))
	}
	if timeout > 0 {
		c.wakeByLocked(deadline)
	}
	return id
}

// Cancel makes a call fail, unless it has ended. The server hears of that ahead of the answer to any later ping.
func (c *Conn) Cancel(id uint32) {
	c.t.mu.Lock()
	defer c.t.unlock()
	if s := c.t.streams.get(id); s != nil {
		s.exchange.abortLocked(statusCanceled)
	}
}

// answersAhead is how far ahead of the answer that is being read a call is warmed. Answers mostly come in order.
const answersAhead = 2

func (c *Conn) warmLocked(id uint32) {
	if s := c.t.streams.get(id); s != nil {
		warm.Object(s)
	}
}

func (c *clientCall) endedLocked() { c.abortLocked(statusNoTrailer) }

func (c *clientCall) sentLocked() {}

func (c *clientCall) abortLocked(why *status.Status) { c.resetLocked(http2.ErrCodeCancel, why) }

func (c *clientCall) closedLocked(why *status.Status) {
	// grpc-go's servers reset a stream at its deadline, and may be first to notice.
	if why == statusCanceled && !c.deadline.IsZero() && time.Until(c.deadline) <= 0 {
		why = statusDeadline
	}
	if why == nil && !c.hasBody {
		why = statusNotOne
	}
	c.failure = why
	c.t.notifyLocked(&c.stream)
}

func (c *clientCall) notify() {
	if c.failure == nil {
		c.done(c.body, nil)
	} else {
		c.done(nil, c.failure)
	}
	*c = clientCall{unary: c.recycled()}
	clientCalls.Put(c)
}

// wakeByLocked makes sure that expireCalls runs no later than deadline. The
// timer is left alone when a call ends, so a busy connection seldom touches it.
func (c *Conn) wakeByLocked(deadline time.Time) {
	if c.alarm.IsZero() || deadline.Before(c.alarm) {
		c.alarm = deadline
		c.timer.Reset(time.Until(deadline))
	}
}

// expireCalls looks at every call. On a connection whose calls are answered, that is about once in a timeout.
func (c *Conn) expireCalls() {
	c.t.mu.Lock()
	defer c.t.unlock()
	now, next := time.Now(), time.Time{}
	for s := range c.t.streams.all() {
		switch call, ok := s.exchange.(*clientCall); {
		case !ok || call.deadline.IsZero():
		case !call.deadline.After(now):
			call.abortLocked(statusDeadline)
		case next.IsZero() || call.deadline.Before(next):
			next = call.deadline
		}
	}
	if c.alarm = (time.Time{}); !next.IsZero() {
		c.wakeByLocked(now.Add(max(next.Sub(now), expireEvery)))
	}
}
