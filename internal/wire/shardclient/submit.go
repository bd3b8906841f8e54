package shardclient

import (
	"bytes"
	"context"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// Submit starts a write. It never blocks, and may call Done before it returns.
func (c *Client) Submit(w *session.Write) {
	if retryAfter, barred := c.Bars(w.Ticket); barred {
		w.Caller.Done(shardapi.Reply{Code: shardapi.Refused, RetryAfter: retryAfter})
	} else {
		packed := c.pack(w)
		c.holdWritten(w, packed)
		c.post(session.Submission{Write: w, Packed: packed, Read: c.stamps.find(w, &c.routes.Load().news)})
	}
}

// Bars refuses the excess of a flood. Submit asks it for each write, and a router for each get.
func (c *Client) Bars(t admission.Ticket) (retryAfter time.Duration, barred bool) {
	return c.writer.Bars(t, c.now())
}

// WouldBar reports whether Bars would refuse a request. Whoever then does so must tell CountBarred.
func (c *Client) WouldBar(t admission.Ticket) bool { return c.writer.WouldBar(t, c.now()) }

// CountBarred takes so many like requests.
func (c *Client) CountBarred(t admission.Ticket, requests int) {
	c.writer.CountBarred(t, requests, c.now())
}

func (c *Client) heard(line presence.Line, open bool) {
	c.update(func(now time.Duration) {
		c.writer.Heard(line, open, now)
		c.tickSoonLocked()
	})
}

// hearReadStamp takes a stamp from a read connection. Writes may carry it only if their own leads to the same reign.
func (c *Client) hearReadStamp(from *replica, payload []byte) error {
	s, err := shardapi.ParseReadStamp(payload)
	if err != nil {
		return err
	}
	c.stamps.latest.Store(&s)
	c.mu.Lock()
	defer c.mu.Unlock()
	if from.contact.beacon.History == s.History {
		c.writer.HearStamp(from.contact.conn, s.Term, s.Stamp, c.now())
	}
	return nil
}

func (c *Client) tickSoonLocked() {
	routes := c.routes.Load()
	woken := routes.awaitsWaking() || c.dozing && (!routes.news.Dozing || c.writer.HasWork() && !c.options.Reports) // nobody waits for a dozing stripe's report
	if woken {
		c.dozing, c.lookout.unusedAt = false, c.now()
	}
	if !c.ticking && (woken || c.writer.Waiting() || c.focus.lost(routes)) {
		c.ticking = true
		select {
		case c.busy <- struct{}{}:
		default:
		}
	}
}

// Do submits a write and waits for its outcome. If ctx ends first, that is Unknown. The write has the Tie of ctx.
func (c *Client) Do(ctx context.Context, op shardapi.Op, body []byte, ticket admission.Ticket) shardapi.Reply {
	return Await(ctx, c.Submit, op, body, ticket)
}

// Await is Do for any way to submit a write.
func Await(ctx context.Context, submit func(*session.Write), op shardapi.Op, body []byte, ticket admission.Ticket) shardapi.Reply {
	caller := waitingCaller{tie: presence.Of(ctx), gone: ctx.Done(), reply: make(chan shardapi.Reply, 1)}
	deadline, _ := ctx.Deadline()
	submit(&session.Write{Op: op, Body: bytes.Clone(body), Deadline: deadline, Ticket: ticket, Caller: caller})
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
	tie   presence.Tie
	gone  <-chan struct{}
	reply chan shardapi.Reply
}

func (w waitingCaller) Tie() presence.Tie { return w.tie }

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
