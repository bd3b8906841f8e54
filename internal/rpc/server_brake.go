package rpc

import (
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/status"
)

const (
	// A connection is pinged at most this often, and only once it has had this many more refusals.
	pingEvery       = 5 * time.Millisecond
	refusalsPerPing = 64

	// A ping that takes this much longer than the quickest has met a queue.
	pingSlack = 5 * time.Millisecond

	// With no late ping for this long the storm is over, or there was only a stall.
	calmAfter = 100 * time.Millisecond

	// Pings may be late for this long before anything is held. A hold would only prolong a stall.
	grace = 700 * time.Millisecond

	longestHold     = time.Second
	maxHeldRefusals = 1 << 17
	releaseEvery    = time.Millisecond
)

// A brake holds a connection's refusals back while its client retries them faster than they can be answered.
//
// Such a client has all its calls on their way at once, queued in its own
// buffers and in the sockets, where nothing can overtake. So a quiet tenant
// behind the same client waits as long as they do. A ping goes through the same
// queues and measures them. Holding each refusal for that long moves the wait
// here: the refusals come no later than before, and the way is clear for the rest.
//
// The transport's lock guards it.
type brake struct {
	late time.Duration // lateness, as of lateAt
	held []heldRefusal // oldest first
	// releasing says that releaseRefusals is going to run.
	releasing bool

	pinging  bool
	pingedAt time.Time
	lateAt   time.Time     // when a late ping was last answered
	quickest time.Duration // 0 before the first answer
	refusals int           // since the last ping
}

// A heldRefusal is all that is left of its stream.
type heldRefusal struct {
	id         uint32
	why        *status.Status
	retryAfter time.Duration
	at         time.Time
}

// queued returns how long the ping under way has so far waited in queues.
func (b *brake) queued(now time.Time) time.Duration {
	if !b.pinging || b.quickest == 0 {
		return 0
	}
	return max(0, now.Sub(b.pingedAt)-b.quickest-pingSlack)
}

// lateness grows with the clock while a ping is late. Otherwise it falls
// at half that speed, and quickly once the connection is calm.
func (b *brake) lateness(now time.Time) time.Duration {
	late := b.queued(now)
	calm := min(now.Sub(b.lateAt), longestHold+late) - late
	return min(max(0, b.late-calm/2-4*max(0, calm-calmAfter))+late, grace+longestHold)
}

// holdNow returns how long to hold a refusal.
func (b *brake) holdNow(now time.Time) time.Duration { return max(0, b.lateness(now)-grace) }

func (c *serverConn) pingAckedLocked() {
	b, now := &c.brake, c.t.in.now
	if !b.pinging {
		return
	}
	if b.queued(now) > 0 {
		b.late, b.lateAt = b.lateness(now), now
	}
	if took := max(1, now.Sub(b.pingedAt)); b.quickest == 0 || took < b.quickest {
		b.quickest = took
	}
	b.pinging = false
}

// shedLocked closes a call with a refusal that invites a retry, and sends that now or later.
func (c *serverConn) shedLocked(call *Call, why *status.Status, retryAfter time.Duration) {
	b, now := &c.brake, time.Now()
	if b.refusals++; !b.pinging && b.refusals >= refusalsPerPing && now.Sub(b.pingedAt) >= pingEvery {
		b.pinging, b.pingedAt, b.refusals = true, now, 0
		c.t.wordsFrameLocked(http2.FramePing, 0, 0, 0)
	}
	// A refusal that came after its deadline would leave the client in doubt.
	late := !call.deadline.IsZero() && call.deadline.Sub(now) < 2*longestHold
	if b.holdNow(now) == 0 || late || call.closed || c.t.draining || len(b.held) >= maxHeldRefusals {
		c.finishLocked(&call.stream, why, retryAfter)
		return
	}
	b.held = append(b.held, heldRefusal{call.id, why, retryAfter, now})
	call.closeLocked(why)
	if !b.releasing {
		b.releasing = true
		time.AfterFunc(releaseEvery, c.releaseRefusals)
	}
}

func (c *serverConn) releaseRefusals() {
	c.t.mu.Lock()
	defer c.t.unlock()
	c.releaseRefusalsLocked()
	if c.brake.releasing = len(c.brake.held) > 0; c.brake.releasing {
		time.AfterFunc(releaseEvery, c.releaseRefusals)
	}
}

// releaseRefusalsLocked sends the refusals that are due, or all if the connection is ending.
func (c *serverConn) releaseRefusalsLocked() {
	b, now := &c.brake, time.Now()
	due := now.Add(-b.holdNow(now))
	for ; len(b.held) > 0 && c.t.err == nil && (c.t.draining || !b.held[0].at.After(due)); b.held = b.held[1:] {
		r := &b.held[0]
		c.trailersLocked(r.id, false, r.why, r.retryAfter, true)
	}
	if len(b.held) == 0 || c.t.err != nil {
		b.held = nil
	}
}
