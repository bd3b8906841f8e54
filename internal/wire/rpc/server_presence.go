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
//
// That holds for GoLibrary. Others put an acknowledgement ahead of the requests and resets that they have queued,
// and write those straight after it. So a probe of such a client is two pings: the second leaves when the first is
// acknowledged, and its acknowledgement follows all that was queued when the first arrived.
//
// A connection is pinged only when a handler asks or while it is polled, so one that is idle costs nothing.
type pings struct {
	last       atomic.Pointer[presence.Sighting]
	probesLeft atomic.Int32 // see probesForSwap
	readAt     atomic.Int64 // in the last call of ProbeForSwap
	pinging    atomic.Bool  // changed under the transport's lock, which guards the rest

	twice      bool       // a call has come from a library other than GoLibrary
	answered   uint32     // the number of the last that was
	underWay   []sentPing // oldest first
	givenUp    uint64
	probeAfter time.Time // presence.Tie.ProbeAfter
	waiting    []func(open bool)
}

// A sentPing is one that has not been acknowledged.
type sentPing struct {
	probedAt time.Time // when the first ping of its probe left
	second   bool
}

// Tie returns what the call's writes must carry.
func (r *request) Tie() presence.Tie { return r.tie }

// Tie is Counted, unless the call is a step of another.
func (c *Call) Tie() presence.Tie {
	tie := c.tie
	tie.Counted = c.origin == nil && tie.Line != nil
	return tie
}

// Seen returns what the last answered probe showed.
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

// After a swap, so many of the connection's reads are answered with a probe.
const probesForSwap = 64

// NoteSwap says that the call is a swap, so that the client's next gets are likely to lead to others.
func (c *Call) NoteSwap() {
	if left := &c.conn.pings.probesLeft; left.Load() != probesForSwap {
		left.Store(probesForSwap)
	}
}

// ProbeForSwap comes before a linearizable read is answered, whose own answer had reached the router by readAt. A write of its key
// needs a later probe. So that shares the reply's packet, and is answered by the time that the write comes. Reads with the same readAt share one.
func (c *Call) ProbeForSwap(readAt time.Time) {
	p := &c.conn.pings
	if p.readAt.Load() == readAt.UnixNano() {
		return
	}
	c.t.mu.Lock()
	defer c.t.unlock()
	p.readAt.Store(readAt.UnixNano())
	probes := p.probesLeft.Load() > 0 && len(p.underWay) < mostPings
	if probes {
		p.probesLeft.Add(-1)
		c.conn.sendProbeLocked()
	}
	if (!probes || p.twice) && readAt.After(p.probeAfter) {
		p.probeAfter = readAt
	}
}

// mostPings may be under way on one connection. A flood's round trips are long, and nobody should wait for two in a row.
const mostPings = 16

// ProbeAgain implements presence.Batcher.
func (c *serverConn) ProbeAgain() {
	c.t.mu.Lock()
	defer c.t.unlock()
	if c.t.polled && len(c.pings.underWay) < mostPings {
		c.sendProbeLocked()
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
		c.sendProbeLocked()
	} else {
		time.AfterFunc(min(trip, 4*farTrip)/32, func() {
			c.t.mu.Lock()
			c.sendProbeLocked()
			c.t.unlock()
		})
	}
}

func (c *serverConn) sendProbeLocked() { c.sendPingLocked(sentPing{probedAt: time.Now()}) }

func (c *serverConn) sendPingLocked(ping sentPing) {
	if p := &c.pings; c.t.err == nil {
		p.pinging.Store(true)
		p.underWay = append(p.underWay, ping)
		c.t.wordsFrameLocked(http2.FramePing, 0, 0, p.answered+uint32(len(p.underWay)))
	}
}

func (c *serverConn) pingAckedLocked(payload uint64) (expected bool) {
	if c.t.turns.lead.acknowledge(payload) {
		return true
	}
	p := &c.pings
	i := uint32(payload) - p.answered - 1
	if payload > math.MaxUint32 || i >= uint32(len(p.underWay)) {
		return false
	}
	ping := p.underWay[i]
	p.answered, p.underWay = uint32(payload), slices.Delete(p.underWay, 0, int(i)+1)
	if p.twice && !ping.second {
		c.sendPingLocked(sentPing{probedAt: ping.probedAt, second: true})
		return true
	}
	seen := c.Seen().Next(ping.probedAt, c.t.in.now.Sub(ping.probedAt))
	seen.GivenUp = p.givenUp
	p.last.Store(&seen)
	p.pinging.Store(len(p.underWay) > 0)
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
