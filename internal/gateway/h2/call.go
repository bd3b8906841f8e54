package h2

import (
	"context"
	"math"

	"golang.org/x/net/http2"
)

// A Receiver gets the answer to a Call, in the turns of its socket. So its methods must not wait, and what they get is lent.
// Exactly one call of them is the last: Failed, or one that says so.
type Receiver interface {
	Began(status int, fields []Field, last bool)
	Received(data []byte, last bool)
	Failed(error)
}

// A Call is one request of a Client.
type Call struct {
	client   *Client
	id       uint32
	receiver Receiver

	unsent      []byte
	credit      int64
	canceled    bool
	begun       bool // its answer has
	held, freed int  // of its window: what the server has used, and of that what it could be given back
}

// Start sends a request, and keeps its body. It returns nil, and sends nothing, if the connection is full or leaving.
func (c *Client) Start(fields []Field, body []byte, receiver Receiver) *Call {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.hasRoomLocked() {
		return nil
	}
	call := &Call{client: c, id: c.nextID, receiver: receiver, unsent: body}
	c.calls[call.id], c.nextID, c.leaving = call, call.id+2, call.id == math.MaxInt32
	c.out.headers(call.id, len(body) == 0, fields)
	call.sendLocked()
	c.out.flush()
	return call
}

func (call *Call) sendLocked() {
	if len(call.unsent) > 0 {
		call.unsent = call.client.sendLocked(call.id, &call.credit, call.unsent, true)
	}
}

// Widen says that so many bytes of the answer have been passed on, so that the server may send as many more.
func (call *Call) Widen(bytes int) {
	c := call.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if call.freed += bytes; call.freed > c.window/4 && c.calls[call.id] != nil {
		queued(c.framer.WriteWindowUpdate(call.id, uint32(call.freed)))
		c.out.flush()
		call.held, call.freed = call.held-call.freed, 0
	}
}

// Cancel makes the call fail, unless it has ended. That may wait until its answer begins.
//
// A Go server queues calls while the handlers of reset ones still run, and ends the connection, with every caller's calls, when four
// times its limit are queued. At most twice the limit are: the open calls, and as many that were reset before their answers began.
// It starts handlers in order, so the answer to a later call shows that those have left the queue.
func (call *Call) Cancel() {
	call.client.mu.Lock()
	defer call.client.mu.Unlock()
	call.cancelLocked()
}

func (call *Call) cancelLocked() {
	c := call.client
	if call.canceled = true; c.calls[call.id] == nil || !call.begun && c.earlyResets >= c.mostCalls {
		return
	}
	if !call.begun {
		c.earlyResets, c.lastEarlyReset = c.earlyResets+1, max(c.lastEarlyReset, call.id)
	}
	queued(c.framer.WriteRSTStream(call.id, http2.ErrCodeCancel))
	call.failLocked(context.Canceled)
	c.socket.Wake()
}

// A delivery is a call of a Receiver that is made when a turn lets go of the lock.
type delivery struct {
	to     Receiver
	status int
	head   *headerBlock
	data   []byte
	last   bool
	err    error
}

func (call *Call) failLocked(err error) { call.deliverLocked(delivery{err: err, last: true}) }

func (call *Call) deliverLocked(d delivery) {
	c := call.client
	d.to = call.receiver
	if c.due = append(c.due, d); !d.last {
		return
	}
	if delete(c.calls, call.id); len(call.unsent) > 0 && d.err == nil { // the server has answered early
		queued(c.framer.WriteRSTStream(call.id, http2.ErrCodeCancel))
	}
}

func (c *Client) deliverAndUnlock() {
	due := c.due
	c.due = c.delivered
	var rejoins Pool
	if c.hasRoomLocked() {
		rejoins, c.leftOutOf = c.leftOutOf, nil
	}
	c.mu.Unlock()
	if rejoins != nil {
		rejoins.Add(c)
	}
	for _, d := range due {
		switch {
		case d.err != nil:
			d.to.Failed(d.err)
		case d.head != nil:
			d.to.Began(d.status, d.head.fields[d.head.pseudo:], d.last)
			headerBlocks.Put(d.head)
		default:
			d.to.Received(d.data, d.last)
		}
	}
	clear(due)
	c.delivered = due[:0]
}
