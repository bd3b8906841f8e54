package shardclient

import (
	"bytes"
	"context"
	"time"

	"keyspace/internal/admission"
	"keyspace/internal/link"
	"keyspace/internal/shardapi"
)

const (
	// maxWait is the longest that a write waits for its outcome, as in etcd.
	maxWait = 7 * time.Second

	// A write is last offered a little before its deadline, so that a refusal
	// still reaches its caller in time: a tenth of its time, up to this.
	maxDeadlineMargin = 50 * time.Millisecond
)

// A Caller waits for a write.
type Caller interface {
	// Canceled reports whether the caller has gone. Such a write is not sent again.
	Canceled() bool
	// Done is called exactly once, and must not block. The reply's body is valid during the call only.
	Done(shardapi.Reply)
}

// A Write is one write on its way to the shard. The Client is finished with it,
// and with its Body, when it calls Done. It may then be submitted again.
type Write struct {
	Op       shardapi.Op
	Body     []byte
	Deadline time.Time // zero for none
	Presence Presence  // nil for a caller in this process
	Ticket   admission.Ticket
	Caller   Caller

	progress progress
}

// progress is how far a Write has got. Times are on the Client's clock.
type progress struct {
	sendBy, answerBy time.Duration
	// surelyWantedUntil is sendBy for the earliest deadline that the caller can have.
	surelyWantedUntil time.Duration
	// appendableUntil is when the last of its unanswered attempts runs out.
	appendableUntil time.Duration
	session, seq    uint64
	packed          *packedWrite // nil for a write that goes as it is

	// conn and term name the attempt that awaits its answer. conn is nil if there is none.
	conn   *link.Conn
	term   uint64
	sentAt time.Duration

	roundTrip time.Duration // of its last attempt

	parked  bool // it has had its turn in the queue, and then waited to hear from its caller
	inDoubt bool // an earlier attempt was given up without an answer
}

// Submit starts a write. It never blocks, and may call Done before it returns.
func (c *Client) Submit(w *Write) {
	packed := c.pack(w)
	c.update(func(now time.Duration) {
		wait := maxWait
		if !w.Deadline.IsZero() {
			wait = min(wait, w.Deadline.Sub(c.started)-now)
		}
		margin := min(wait/10, maxDeadlineMargin)
		p := progress{answerBy: now + wait, sendBy: now + wait - margin, packed: packed}
		if p.surelyWantedUntil = p.sendBy; w.Presence != nil && !w.Deadline.IsZero() {
			p.surelyWantedUntil = min(p.sendBy, max(w.Presence.EarliestDeadline().Sub(c.started), 0)-margin)
		}
		w.progress = p
		c.submitLocked(w, now)
	})
}

func (c *Client) resume(w *Write) { c.update(func(now time.Duration) { c.submitLocked(w, now) }) }

func (c *Client) submitLocked(w *Write, now time.Duration) {
	c.useLocked(now)
	c.writer.submit(w, now)
	if !c.writer.ticking && c.writer.needsPromptTick() {
		c.writer.ticking = true
		select {
		case c.busy <- struct{}{}:
		default:
		}
	}
}

// Do submits a write and waits for its outcome. If ctx ends first, that is Unknown.
func (c *Client) Do(ctx context.Context, op shardapi.Op, body []byte, ticket admission.Ticket) shardapi.Reply {
	return Await(ctx, c.Submit, op, body, ticket)
}

// Await is Do for any way to submit a write.
func Await(ctx context.Context, submit func(*Write), op shardapi.Op, body []byte, ticket admission.Ticket) shardapi.Reply {
	caller := waitingCaller{gone: ctx.Done(), reply: make(chan shardapi.Reply, 1)}
	deadline, _ := ctx.Deadline()
	submit(&Write{Op: op, Body: bytes.Clone(body), Deadline: deadline, Ticket: ticket, Caller: caller})
	select {
	case reply := <-caller.reply:
		if reply.Code == shardapi.Underpriced {
			return Await(ctx, submit, op, body, ticket.Costly(reply.Work))
		}
		return reply
	case <-ctx.Done():
		return shardapi.Reply{Code: shardapi.Unknown}
	}
}

type waitingCaller struct {
	gone  <-chan struct{}
	reply chan shardapi.Reply
}

func (w waitingCaller) Canceled() bool {
	select {
	case <-w.gone:
		return true
	default:
		return false
	}
}

func (w waitingCaller) Done(reply shardapi.Reply) {
	reply.Body = bytes.Clone(reply.Body)
	w.reply <- reply
}
