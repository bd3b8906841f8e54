package rpc

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"example.com/keyspace.git/internal/wire/presence"
)

// pings is what a server knows of when its client was last there.
//
// A request may have spent any time in a socket, behind a cut or a pause, and its timeout does not say when it began.
// Pings bound that with no common clock. A request that follows a ping's acknowledgement was sent after
// that ping, and a client that gave up before the ping reached it has said so ahead of the acknowledgement.
// A connection is pinged only when a handler asks or while it is polled, so one that is idle costs nothing.
type pings struct {
	last    atomic.Pointer[presence.Sighting]
	swapped atomic.Bool // a swap has come since a get was last answered
	pinging atomic.Bool // changed under the transport's lock, which guards the rest

	answered uint32      // the number of the last that was
	pingedAt []time.Time // of those under way, oldest first
	givenUp  uint64
	waiting  []func(open bool)
}

// Tie returns what the call's writes must carry.
func (r *request) Tie() presence.Tie { return r.tie }

// Tie is Counted, unless the call is a step of another.
func (c *Call) Tie() presence.Tie {
	tie := c.tie
	tie.Counted = c.origin == nil && tie.Line != nil
	return tie
}

// Seen returns what the last acknowledged ping showed.
func (c *serverConn) Seen() (s presence.Sighting) {
	if last := c.pings.last.Load(); last != nil {
		s = *last
	}
	return s
}

// Probe pings the client, unless a ping is under way.
func (c *serverConn) Probe() {
	if !c.pings.pinging.Load() {
		c.t.mu.Lock()
		c.pingLocked()
		c.t.unlock()
	}
}

// NoteSwap says that the call is a swap, so that the client's next get is likely to lead to another.
func (c *Call) NoteSwap() {
	if swapped := &c.conn.pings.swapped; !swapped.Load() {
		swapped.Store(true)
	}
}

// ProbeForSwap comes before a linearizable get is answered. A write that follows needs
// a ping, which then shares the reply's packet, and is answered by the time that the write comes.
// Among many calls it would only be under way when the next round began, which would then wait for two.
func (c *Call) ProbeForSwap() {
	const fewCalls = 128
	if swapped := &c.conn.pings.swapped; swapped.Load() && c.t.openCalls.Load() <= fewCalls {
		swapped.Store(false)
		c.t.mu.Lock()
		defer c.t.unlock()
		if !c.t.polled { // which is pinged for every round
			c.conn.pingLocked()
		}
	}
}

// mostPings may be under way on a polled connection. A flood's round trips are long, and nobody should wait for two in a row.
const mostPings = 16

// ProbeAgain implements presence.Batcher.
func (c *serverConn) ProbeAgain() {
	c.t.mu.Lock()
	defer c.t.unlock()
	if c.t.polled && len(c.pings.pingedAt) < mostPings {
		c.sendPingLocked()
	}
}

// AwaitSeen pings the client, and calls then on another goroutine once it has answered or the connection has ended.
func (c *serverConn) AwaitSeen(then func(open bool)) {
	c.t.mu.Lock()
	defer c.t.unlock()
	c.pings.waiting = append(c.pings.waiting, then)
	if c.pingLocked(); c.t.err != nil {
		go c.pings.takeWaitingLocked(false)()
	}
}

// farTrip is the round trip from which a ping first waits a thirty-second of it. An answer serves only the writes
// that wanted it before the ping left, and one call's writes to several shards come a moment apart.
const farTrip = 500 * time.Millisecond

func (c *serverConn) pingLocked() {
	if c.t.err != nil || c.pings.pinging.Swap(true) {
		return
	}
	if trip := c.Seen().RoundTrip; trip < farTrip {
		c.sendPingLocked()
	} else {
		time.AfterFunc(min(trip, 4*farTrip)/32, func() {
			c.t.mu.Lock()
			c.sendPingLocked()
			c.t.unlock()
		})
	}
}

func (c *serverConn) sendPingLocked() {
	if p := &c.pings; c.t.err == nil {
		p.pinging.Store(true)
		p.pingedAt = append(p.pingedAt, time.Now())
		c.t.wordsFrameLocked(http2.FramePing, 0, 0, p.answered+uint32(len(p.pingedAt)))
	}
}

func (c *serverConn) pingAckedLocked(payload uint64) (expected bool) {
	p := &c.pings
	i := uint32(payload) - p.answered - 1
	if payload > math.MaxUint32 || i >= uint32(len(p.pingedAt)) {
		return false
	}
	seen := c.Seen().Next(p.pingedAt[i], c.t.in.now.Sub(p.pingedAt[i]))
	p.answered, p.pingedAt = uint32(payload), slices.Delete(p.pingedAt, 0, int(i)+1)
	seen.GivenUp = p.givenUp
	p.last.Store(&seen)
	p.pinging.Store(len(p.pingedAt) > 0)
	if tell := p.takeWaitingLocked(true); tell != nil {
		c.t.afterRead = append(c.t.afterRead, tell)
	}
	return true
}

// takeWaitingLocked returns what tells those who wait, or nil if none does.
func (p *pings) takeWaitingLocked(open bool) (tell func()) {
	waiting := p.waiting
	if p.waiting = nil; len(waiting) == 0 {
		return nil
	}
	return func() {
		for _, then := range waiting {
			then(open)
		}
	}
}
