package session

import (
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A client is one connection that has lately brought writes.
type client struct {
	line   presence.Line
	unsent int      // its writes that have no attempt under way
	missed int      // those of them that have missed a chance
	parked []*Write // those that wait to hear from it, and are not in doubt

	probed   bool // Heard will be called
	probedAt time.Duration
	doubts   bool // a write in doubt waits for that too
	gone     bool // the connection has ended
}

// clients has them in a list as well, so that a seed replays their order.
type clients struct {
	byLine map[presence.Line]*client
	list   []*client
	parked int
}

// addUnsent counts a write as one that has no attempt under way.
func (cs *clients) addUnsent(p *progress) {
	if p.tie.Line == nil || p.unsentOf != nil {
		return
	}
	c := cs.byLine[p.tie.Line]
	if c == nil {
		if c = (&client{line: p.tie.Line}); cs.byLine == nil {
			cs.byLine = map[presence.Line]*client{}
		}
		cs.byLine[c.line], cs.list = c, append(cs.list, c)
	}
	p.unsentOf = c
	if c.unsent++; p.missed {
		c.missed++
	}
}

// miss notes that a write which has no attempt under way has missed a chance.
func (*clients) miss(p *progress) {
	if p.unsentOf != nil && !p.missed {
		p.missed = true
		p.unsentOf.missed++
	}
}

func (*clients) removeUnsent(p *progress) {
	if p.unsentOf != nil {
		if p.unsentOf.unsent--; p.missed {
			p.unsentOf.missed--
		}
		p.unsentOf = nil
	}
}

// awaitClient keeps a numbered write until its client has been heard from. Unless it is in doubt, it takes no credit meanwhile.
func (w *Writer) awaitClient(write *Write, now time.Duration) {
	c := write.progress.unsentOf
	if write.progress.parked || write.progress.inDoubt {
		w.clients.miss(&write.progress)
	}
	if write.progress.inDoubt {
		c.doubts = true
	} else {
		w.forget(write)
		write.progress.parked, c.parked = true, append(c.parked, write)
		w.clients.parked++
		w.askForRecalls(c, now)
	}
	w.probe(c, now)
}

func (w *Writer) probe(c *client, now time.Duration) {
	if !c.probed {
		c.probed, c.probedAt = true, now
		c.line.AwaitSeen(func(open bool) { w.options.Heard(c.line, open) })
	}
}

// Heard takes the news that a client has answered a probe, or that its connection has ended.
func (w *Writer) Heard(line presence.Line, open bool, now time.Duration) {
	c := w.clients.byLine[line]
	parked, doubts := c.parked, c.doubts
	c.probed, c.gone, c.parked, c.doubts = false, !open, nil, false
	w.clients.parked -= len(parked)
	if doubts {
		w.sweep(now)
	}
	for _, write := range parked {
		w.enqueue(write, now)
	}
	if w.fill(now); len(w.recalls) > 0 && w.lacksAnswer(c, w.recalls[len(w.recalls)-1].mark) {
		w.probe(c, now) // that probe had left before the recall
	}
	w.Pump(now)
}

// lastCall reports whether a refusal must leave now to reach a far client by its deadline, which came here half a round trip late.
func (w *Writer) lastCall(c *client, write *Write, now time.Duration) bool {
	trip := c.line.Seen().RoundTrip
	return trip > usualPatience && !write.Deadline.IsZero() && now+trip+maxDeadlineMargin+sweepEvery >= write.Deadline.Sub(w.options.Epoch)
}

// sweepClients ends the parked writes whose time is up, and forgets the clients that have nothing left.
func (w *Writer) sweepClients(now time.Duration) {
	cs := &w.clients
	w.ready = slices.DeleteFunc(w.ready, func(write *Write) bool {
		over := now >= write.progress.sendBy
		if over {
			w.end(write, shardapi.Reply{Code: w.refusal()})
		}
		return over
	})
	cs.list = slices.DeleteFunc(cs.list, func(c *client) bool {
		c.parked = slices.DeleteFunc(c.parked, func(write *Write) bool {
			over := now >= write.progress.sendBy || w.failFast || w.lastCall(c, write, now)
			if over {
				cs.parked--
				w.end(write, shardapi.Reply{Code: w.refusal()})
			}
			return over
		})
		idle := c.unsent == 0 && !c.probed
		if idle {
			delete(cs.byLine, c.line)
		}
		return idle
	})
}
