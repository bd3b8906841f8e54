package rpc

import (
	"bytes"
	"container/heap"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var statusDeadline = status.New(codes.DeadlineExceeded, "context deadline exceeded")

// clientCall is the client's side of a unary call.
type clientCall struct {
	unary
	conn    *Conn
	done    func(reply []byte, st *status.Status)
	failure *status.Status
	// deadline is zero, or the call is at heapIndex in conn.deadlines.
	deadline  time.Time
	heapIndex int
}

var clientCalls = sync.Pool{New: func() any { return new(clientCall) }}

// Go begins a unary call without waiting, and copies body. A timeout of 0 means none.
//
// If it returns false, nothing was sent and done is never called: the
// connection has ended (see Err) or is full. Otherwise done is called exactly
// once, with a nil status for success. done must not block, and may call Go.
// The reply is valid only until done returns.
func (c *Conn) Go(method string, body []byte, timeout time.Duration, done func(reply []byte, st *status.Status)) bool {
	var deadline time.Time
	if timeout > 0 {
		deadline = time.Now().Add(timeout)
	}
	c.t.mu.Lock()
	defer c.t.unlock()
	id, err := c.beginLocked(method, timeout)
	if err != nil {
		return false
	}
	call := clientCalls.Get().(*clientCall)
	call.conn, call.done, call.deadline, call.lastMessage = c, done, deadline, true
	call.openLocked(&c.t, id, call)
	if !call.trySendLocked(len(body), [][]byte{body}) {
		call.queueLocked(len(body), bytes.Clone(body))
	}
	if timeout > 0 {
		heap.Push(&c.deadlines, call)
		c.wakeByLocked(deadline)
	}
	return true
}

func (c *clientCall) endedLocked() { c.abortLocked(statusNoTrailer) }

func (c *clientCall) sentLocked() {}

func (c *clientCall) abortLocked(why *status.Status) { c.resetLocked(http2.ErrCodeCancel, why) }

func (c *clientCall) closedLocked(why *status.Status) {
	if !c.deadline.IsZero() {
		heap.Remove(&c.conn.deadlines, c.heapIndex)
		// grpc-go's servers reset a stream at its deadline, and may be first to notice.
		if why == statusCanceled && time.Until(c.deadline) <= 0 {
			why = statusDeadline
		}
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

func (c *Conn) expireCalls() {
	c.t.mu.Lock()
	defer c.t.unlock()
	c.alarm = time.Time{}
	for now := time.Now(); len(c.deadlines) > 0; {
		first := c.deadlines[0]
		if first.deadline.After(now) {
			c.wakeByLocked(first.deadline)
			return
		}
		first.abortLocked(statusDeadline)
	}
}

// deadlineHeap implements heap.Interface, earliest deadline first.
type deadlineHeap []*clientCall

func (h deadlineHeap) Len() int           { return len(h) }
func (h deadlineHeap) Less(i, j int) bool { return h[i].deadline.Before(h[j].deadline) }

func (h deadlineHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *deadlineHeap) Push(x any) {
	call := x.(*clientCall)
	call.heapIndex = len(*h)
	*h = append(*h, call)
}

func (h *deadlineHeap) Pop() any {
	last := len(*h) - 1
	call := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return call
}
