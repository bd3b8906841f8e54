package session

import (
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	demandEvery = 2 * time.Millisecond
	// A router that is limited to a rate may save up this much time for a burst.
	rateBurst = 20 * time.Millisecond
	// Credit comes back an entry at a time, so a write that waits for it misses an entry.
	// Quiet flows may send this cost without waiting, and as much again whenever there has been room.
	quietCredit = 32 << 10
)

// credit is a router's side of flow control with one leader: what it may send, and what it has to report.
type credit struct {
	grant   admission.Grant
	slowest shardapi.Stage
	// Writes leave pace apart, and last did at flushedAt.
	pace, flushedAt time.Duration
	// paidUntil is when the grant's rate has covered all that was sent.
	paidUntil time.Duration
	// overtaken is the cost that quiet flows have sent since there was last room.
	overtaken int

	trips    time.Duration // the sum of those since the last demand
	answers  int
	demandAt time.Duration
}

func newCredit(stripes int) credit { return credit{grant: admission.FirstGrant.Part(max(stripes, 1))} }

// room reports whether any write may be sent, and whether one of a reserved level may.
func (c *credit) room(outstanding int, now time.Duration) (ordinary, reserved bool) {
	ordinary = (outstanding == 0 || outstanding < c.grant.Credit) && (c.grant.Rate == 0 || c.paidUntil <= now)
	return ordinary, outstanding < c.grant.Credit+c.grant.Reserve()+c.overtaken
}

func (c *credit) spend(cost int, now time.Duration) {
	if c.grant.Rate > 0 {
		c.paidUntil = max(c.paidUntil, now-rateBurst) + time.Duration(cost)*time.Second/time.Duration(c.grant.Rate)
	}
}

func (c *credit) answered(trip time.Duration) { c.trips, c.answers = c.trips+trip, c.answers+1 }

// demand adds a Demand to the writes that are about to be flushed, if one is due.
func (c *credit) demand(conn Conn, queue *admission.Queue[*Write], now time.Duration) {
	if now-c.demandAt >= demandEvery {
		trip := c.trips / time.Duration(max(c.answers, 1))
		conn.Queue(shardapi.FrameDemand, shardapi.Demand{Flows: queue.Flows(), RoundTrip: trip, Swamped: queue.Swamped(now)}.Append)
		c.trips, c.answers, c.demandAt = 0, 0, now
	}
}

// keepsPace reports whether buffered writes should wait. They do only while an answer is to come, which ends the wait
// without a timer, and while most of the credit is at work.
func (w *Writer) keepsPace(now time.Duration) bool {
	return now-w.credit.flushedAt < w.Pace() && w.unflushed < min(w.outstanding, w.credit.grant.Credit/2)
}

// Pace returns the longer of shardapi.Grant.Pace and the router's own, which counts only while it has writes under way.
func (w *Writer) Pace() time.Duration {
	if w.options.OwnPace == nil || w.outstanding == 0 {
		return w.credit.pace
	}
	return max(w.credit.pace, w.options.OwnPace())
}
