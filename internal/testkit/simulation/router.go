package simulation

import (
	"cmp"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/replica/proposer"
	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	routerTick  = 20 * time.Millisecond
	silentAfter = time.Second
	leaderGrace = 3 * time.Second
)

// A router has a session.Writer, a connection to each replica, and follows the leader by their beacons.
type router struct {
	*world
	writer      *session.Writer
	docket      *session.Docket // nil unless the shard is striped
	line        *line
	connections []*connection // by machine; nil while there is none
	epoch       uint64        // the newest that it has heard of
	stopped     bool
}

// A connection joins a router to one process.
type connection struct {
	up, down *stream
	process  *process

	// The router's end.
	beacon  shardapi.Beacon
	clock   session.PeerClock
	heardAt time.Duration

	// The replica's.
	proposer.Router
	unread   []frame
	beaconAt time.Duration
}

func startRouter(w *world, docket *session.Docket) *router {
	r := &router{world: w, docket: docket, connections: make([]*connection, len(w.machines))}
	r.line = &line{router: r, latency: pick(w, 200*time.Microsecond, 2*time.Millisecond, 15*time.Millisecond)}
	r.writer = session.NewWriter(session.Options{
		NewID: w.rand.Uint64, Stripes: w.fellowStripes(), Docket: docket,
		Heard: func(line presence.Line, open bool) {
			r.writer.Heard(line, open, r.now)
			r.finish()
		},
		Permitted: func() {}, // the next tick is soon enough
	}, w.now)
	r.tick()
	return r
}

func (r *router) tick() {
	if r.stopped {
		return
	}
	r.after(r.between(routerTick/2, routerTick), r.tick)
	for i, c := range r.connections {
		switch m := r.machines[i]; {
		case c == nil && m.process != nil:
			r.connections[i] = r.connect(m.process)
		case c != nil && (c.process != m.process && r.chance(0.5) || r.chance(r.network.duplication/4)):
			// The writes that were under way will be sent again, and the first copies may yet arrive.
			c.up.closed, r.connections[i] = true, nil
			r.after(r.upTo(2*time.Second), func() { c.process.run(func() { c.process.hangUp(c) }) })
			r.note("connection lost")
		}
	}
	r.follow()
	r.writer.Tick(r.now)
	r.finish()
}

func (r *router) connect(p *process) *connection {
	c := &connection{process: p}
	c.up = &stream{world: r.world, route: route{clientSide, p.id}, deliver: func(frames []frame) {
		c.unread = append(c.unread, frames...)
		p.run(func() { p.takeWrites(c) })
	}}
	c.down = &stream{world: r.world, route: route{p.id, clientSide}, deliver: func(frames []frame) {
		if !c.up.closed && !r.stopped {
			r.hear(c, frames)
		}
	}}
	c.Conn, c.Reread = c.down, func(s *proposer.FailedSwap) { p.reread(c, s) }
	p.routers = append(p.routers, c)
	return c
}

func (r *router) hear(c *connection, frames []frame) {
	c.heardAt = r.now
	for _, f := range frames {
		switch f.kind {
		case shardapi.FrameBeacon:
			c.beacon = parsed(shardapi.ParseBeacon(f.payload))
			c.clock.Hear(c.beacon.Clock, r.now)
			r.epoch = max(r.epoch, c.beacon.History)
			r.follow()
			r.writer.HearStamp(c.up, c.beacon.Term, c.beacon.Stamp, r.now)
		case shardapi.FrameGrant:
			r.writer.Granted(c.up, parsed(shardapi.ParseGrant(f.payload)))
		case shardapi.FrameRecall:
			r.writer.Recalled(c.up, parsed(shardapi.ParseStamp(f.payload)), r.now)
		case shardapi.FramePermit:
			r.docket.Permitted(c.up, parsed(shardapi.ParsePermit(f.payload)))
		case shardapi.FrameWriteAnswer:
			answer := parsed(shardapi.ParseWriteAnswer(f.payload))
			if answer.Reply.Code == shardapi.NoSession {
				violated("acknowledged write lost: a router's session is gone")
			}
			if o, _ := shardapi.ParseOvertaking(answer.Reply.Body); answer.Reply.Code == shardapi.Overtaken && o.ByKey {
				r.note("write overtaken by key")
			}
			r.writer.Answered(c.up, answer, r.now)
		}
	}
	r.writer.Pump(r.now)
	r.finish()
}

func parsed[T any](value T, err error) T {
	must(err)
	return value
}

func (r *router) follow() {
	var leader session.Leader
	for _, c := range r.connections {
		if c != nil && c.beacon.Serving && c.beacon.History == r.epoch && c.beacon.Term > leader.Term && r.now-c.heardAt <= silentAfter {
			leader = session.Leader{Conn: c.up, Term: c.beacon.Term, Clock: &c.clock, MarksKeys: true, Stalled: r.shard != nil && r.shard.cutOff == r.world && r.now > r.shard.stalledAt}
		}
	}
	r.writer.Follow(leader, r.now, leaderGrace)
}

// submit calls done once: with the write's outcome, or with Unknown if the caller gives up first, as it may by calling cancel.
func (r *router) submit(op shardapi.Op, body []byte, timeout time.Duration, done func(shardapi.Reply)) (cancel func() (wasWaiting bool)) {
	return r.submitFor(op, body, timeout, &caller{done: done})
}

func (r *router) submitFor(op shardapi.Op, body []byte, timeout time.Duration, c *caller) (cancel func() (wasWaiting bool)) {
	// Some writes are dear enough to use up a router's credit, so that others wait in its queue.
	cost := cmp.Or(pick(r.world, 0, 0, 0, 100<<10), admission.Cost(len(body)))
	deadline := time.Time{}.Add(r.now + timeout)
	c.line = r.line
	r.line.send(func() {
		c.write = session.Write{Op: op, Body: body, Deadline: deadline, Ticket: admission.Ticket{Level: admission.Normal, Cost: cost}, Caller: c}
		r.writer.Submit(&c.write, nil, r.now)
		r.writer.Pump(r.now)
		r.finish()
	})
	return func() bool {
		if c.returned || r.stopped || !r.line.network.tied {
			return false
		}
		r.line.send(func() { c.canceled, r.line.givenUp = true, r.line.givenUp+1 })
		c.Done(shardapi.Reply{Code: shardapi.Unknown})
		return true
	}
}

func (r *router) finish() {
	for _, ended := range r.writer.TakeEnded(nil) {
		ended.Caller.Done(ended.Reply)
	}
}

type caller struct {
	line     *line
	write    session.Write
	done     func(shardapi.Reply)
	late     func(shardapi.Reply) // if it is set, it gets the outcome that comes after the caller has given up
	returned bool                 // at its own end of the line
	canceled bool                 // at the router's
}

func (c *caller) Tie() (tie presence.Tie) {
	if c.line.network.tied {
		tie.Line, tie.Counted = c.line, true
	}
	return tie
}

func (c *caller) Canceled() bool { return c.canceled }

func (c *caller) Done(reply shardapi.Reply) {
	if !c.returned {
		c.returned = true
		c.done(reply)
	} else if c.late != nil {
		c.late(reply)
	}
}

// fellowStripes returns how many stripes a stripe's shard has, and 0 for any other group.
func (w *world) fellowStripes() int {
	if w.shard == nil || w == w.shard.order {
		return 0
	}
	return len(w.shard.stripes)
}
