package replica

import (
	"time"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/threads"
)

const (
	// With consensus's timers, this means a heartbeat each 50 ms, and an election after 300 ms, or 200 ms if hasty.
	tickEvery       = 25 * time.Millisecond
	dozingBeatEvery = time.Second

	// A replica whose ticks are this late on average is short of CPU. Only a critical shard has the first call on its machine's cores.
	starvedAfter, criticalStarvedAfter = tickEvery, tickEvery / 4
)

// A metronome ticks a Node, and sleeps through its quiet ticks. Ticks that a paused
// or starved process missed besides those are dropped. The core's lock guards it.
type metronome struct {
	timer *time.Timer
	every time.Duration
	next  time.Duration // when the next tick is due
	quiet int           // ticks that come before the timer's

	dozing           bool
	choresAt         time.Duration // of a dozing replica
	rangAt, usedThen time.Duration // the last ring, and the process's CPU time by then
}

func newMetronome(now time.Duration) *metronome {
	return &metronome{timer: time.NewTimer(tickEvery), every: tickEvery, next: now + tickEvery}
}

// catchUp makes the quiet ticks that are due.
func (m *metronome) catchUp(n *consensus.Node, now func() time.Duration) {
	for ; m.quiet > 0 && now() >= m.next; m.quiet-- {
		n.Tick()
		m.next += m.every
	}
}

// wakeSooner cuts a sleep short if the Node no longer allows it. A doze is also drawn out.
func (m *metronome) wakeSooner(n *consensus.Node, now func() time.Duration) {
	if m.quiet > 0 && n.QuietTicks() < m.quiet || m.dozing != n.Dozing() || m.dozing && n.QuietTicks() > m.quiet {
		m.sleep(n, now())
	}
}

// ring makes the tick that the timer was set for. Call catchUp first.
func (m *metronome) ring(n *consensus.Node, now time.Duration) {
	if now >= m.next {
		n.Tick()
		m.next = now + m.every - (now-m.next)%m.every
	}
	m.sleep(n, now)
}

// waited returns how late the tick is, unless the process has been busy: its own load would follow it to any machine.
// A wide shard's load is mostly packets, of whose cost the process sees only a part.
func (m *metronome) waited(now time.Duration, wide bool) time.Duration {
	used := threads.CPUTime()
	busy := 2*(used-m.usedThen) > now-m.rangAt || wide && 8*(used-m.usedThen) > now-m.rangAt
	if m.rangAt, m.usedThen = now, used; busy {
		return 0
	}
	return max(now-m.next, 0)
}

func (m *metronome) sleep(n *consensus.Node, now time.Duration) {
	if m.quiet, m.dozing = n.QuietTicks(), n.Dozing(); m.dozing {
		m.doze(n.Serving(), now)
		return
	}
	m.every, m.next = tickEvery, min(m.next, now+tickEvery)
	m.timer.Reset(m.lastAt() - now)
}

// lastAt returns when the tick after the quiet ones is due.
func (m *metronome) lastAt() time.Duration { return m.next + time.Duration(m.quiet)*m.every }

// doze rings when the process's other chores wake it. A leader shortens its ticks, so as to beat then.
func (m *metronome) doze(leads bool, now time.Duration) {
	if m.choresAt <= m.rangAt {
		m.choresAt = now + pause.ToBeat(dozingBeatEvery)
	}
	if m.every = consensus.DozeFactor * tickEvery; leads {
		m.every = min(max((m.choresAt-now)/time.Duration(m.quiet+1), tickEvery), m.every)
		m.next = max(m.choresAt-time.Duration(m.quiet)*m.every, now)
	}
	m.timer.Reset(min(m.lastAt(), m.choresAt) - now)
}

func (c *core) tickLoop() {
	starved := starvedAfter
	if c.self.Shard.Class.Policy().Protected {
		starved = criticalStarvedAfter
	}
	for measuredAt := c.now(); c.await(c.ticks.timer.C); {
		if err := c.log.Err(); err != nil {
			c.fail(err) // it failed outside an append, and might not be appended to again
		}
		c.tickedAt.Store(int64(c.now()))
		c.drive(func(n *consensus.Node) {
			if n.SetIdle(c.proposer.Idle(c.now())); c.doze.used.Swap(false) {
				n.Rouse()
			}
			if n.SetAnswering(c.answering()); c.role.suspended {
				n.Stranded()
			}
			if c.stripe != nil {
				c.stripe.lookOutLocked(n, c.now())
			}
			n.Late(int(consensus.StarvedLateness * c.ticks.waited(c.now(), c.self.Shard.Wide()) / starved))
			n.SetSlowness(c.slownessLocked(n))
			if now := c.now(); now-measuredAt >= tripEvery {
				measuredAt = now
				c.measureTripsLocked(n, now)
			}
			c.ticks.ring(n, c.now())
			c.proposer.Tick(n, c.now())
			c.proposer.WatchFollowers(n, c.log.BytesThrough, c.now())
			c.relayer.tellLoad(n)
			c.sendBeaconsLocked(false)
		})
	}
}
