package shardclient

import (
	"math/rand/v2"
	"time"

	"keyspace/internal/admission"
	"keyspace/internal/link"
	"keyspace/internal/shardapi"
)

const (
	// A new leader has this long for the writes that waited for it, before their age counts as overload.
	backlogGrace = time.Second

	// New writes wait until they are one part in this many of those outstanding, or until
	// an answer comes. That saves a busy router most system calls, and needs no timer.
	// A stripe gets a part of the writes, and its answers take two commits, so its share is larger.
	flushParts, stripeFlushParts = 16, 2

	// More writes than this that come back from waiting for their callers queue again.
	maxReady = 256

	sweepEvery = 25 * time.Millisecond
)

// A writer takes writes from the fair queue, numbers them in a session, and
// sends them until each has an outcome. The Client's lock guards it.
type writer struct {
	toStripe bool
	started  time.Time    // the zero of its clock
	resume   func(*Write) // submits a parked write again, taking the lock

	queue *admission.Queue[*Write]
	ended []ended // outcomes that the Client has yet to hand to callers

	// The leader, and the connection and term in which writes were last sent to it.
	leader       *contact
	conn         *link.Conn
	term         uint64
	leaderLost   time.Duration
	leaderlessAt time.Duration // when there was last none
	trips        roundTrips
	failFast     bool // the grace without a leader is over, or the Client is closed

	session uint64 // 0 until one is open
	opening *Write

	// numbered[i] has number floor+i, and is nil once ended. numbered[0] is never nil.
	numbered    []*Write
	floor       uint64
	outstanding int  // the cost of numbered
	unflushed   int  // the cost of the attempts that conn has not been told to write
	unsent      bool // some of numbered have no attempt under way

	credit  credit
	ready   []*Write // have had their turn in the queue, and then waited to hear from their callers
	sweptAt time.Duration
	ticking bool // the housekeeper is on its busy tick
}

type ended struct {
	caller Caller
	reply  shardapi.Reply
}

func (w *writer) hasWork() bool { return w.needsPromptTick() || len(w.numbered) > 0 }

func (w *writer) needsPromptTick() bool { return w.queue.Len()+len(w.ready) > 0 }

func (w *writer) submit(write *Write, now time.Duration) {
	if w.failFast {
		w.end(write, shardapi.Reply{Code: shardapi.NoLeader})
		return
	}
	if write.progress.parked && len(w.ready) < maxReady {
		w.ready = append(w.ready, write)
	} else if retryAfter, ok := w.queue.Push(now, write.Ticket, write); !ok {
		w.end(write, shardapi.Reply{Code: shardapi.Refused, RetryAfter: retryAfter})
		return
	}
	parts := flushParts
	if w.toStripe {
		parts = stripeFlushParts
	}
	if w.fill(now); w.unflushed*parts >= w.outstanding {
		w.flush(now)
	}
}

// follow notes the current leader, or nil, and moves unanswered writes to a new one.
func (w *writer) follow(leader *contact, now, grace time.Duration) {
	if w.leader != nil {
		w.leaderLost = now
	}
	w.leader = leader
	w.failFast = leader == nil && now-w.leaderLost > grace
	if leader == nil {
		w.queue.Grace, w.leaderlessAt = grace, now
	} else if now-w.leaderlessAt > backlogGrace {
		w.queue.Grace = 0
	}
	if leader == nil || (leader.conn == w.conn && leader.beacon.Term == w.term) {
		return
	}
	w.conn, w.term, w.credit = leader.conn, leader.beacon.Term, newCredit()
	for _, write := range w.numbered {
		if write != nil && write.progress.conn != nil {
			write.progress.conn, write.progress.inDoubt = nil, true
		}
	}
	w.sweep(now)
}

// pump sends as many queued writes as the credit allows.
func (w *writer) pump(now time.Duration) {
	w.fill(now)
	w.flush(now)
}

func (w *writer) flush(now time.Duration) {
	if w.unflushed > 0 {
		w.credit.demand(w.conn, w.queue.Flows(), now)
		w.unflushed = 0
		w.conn.Flush()
	}
}

// fill is pump without the flush.
func (w *writer) fill(now time.Duration) {
	if w.leader == nil || !w.needsPromptTick() {
		return
	}
	if w.session == 0 {
		w.openSession(now)
		return
	}
	for write, ok := w.next(now); ok; write, ok = w.next(now) {
		w.number(write)
		w.attempt(write, now)
	}
}

func (w *writer) next(now time.Duration) (write *Write, ok bool) {
	switch ordinary, reserved := w.credit.room(w.outstanding, now); {
	case ordinary && len(w.ready) > 0:
		write, w.ready = w.ready[0], w.ready[1:]
		return write, true
	case ordinary:
		return w.queue.Pop(now)
	case reserved:
		return w.queue.PopReserved(now)
	default:
		return nil, false
	}
}

// granted takes a leader's grant.
func (w *writer) granted(conn *link.Conn, g shardapi.Grant) {
	if conn == w.conn {
		w.credit.grant, w.credit.slowest = admission.Grant{Credit: g.Credit, Rate: g.Rate}, g.Slowest
	}
}

func (w *writer) openSession(now time.Duration) {
	if w.opening != nil {
		return
	}
	w.opening = &Write{Op: shardapi.OpOpenSession}
	w.opening.progress = progress{session: rand.Uint64() | 1, sendBy: now + maxWait, answerBy: now + maxWait}
	w.number(w.opening)
	w.attempt(w.opening, now)
}

func (w *writer) number(write *Write) {
	write.progress.seq = w.floor + uint64(len(w.numbered))
	w.numbered = append(w.numbered, write)
	w.outstanding += write.Ticket.Cost
}

// attempt queues write on the leader's connection, or ends it if it is too late.
func (w *writer) attempt(write *Write, now time.Duration) {
	p := &write.progress
	until, present := w.lifeOf(write, now) // before Canceled, which it relies on
	if now >= p.sendBy || (write != w.opening && write.Caller.Canceled()) {
		w.finish(write, shardapi.Reply{Code: shardapi.Refused}, now)
		return
	}
	if !present {
		if w.unsent = w.unsent || p.inDoubt; !p.inDoubt {
			w.forget(write)
			w.park(write)
		}
		return
	}
	if write != w.opening && !p.inDoubt {
		// A write in doubt stays in its session, where its outcome is kept.
		if p.session = w.session; p.session == 0 {
			w.unsent = true
			w.openSession(now)
			return
		}
	}
	p.conn, p.term, p.sentAt, p.appendableUntil = w.conn, w.term, now, max(p.appendableUntil, until)
	w.unflushed += max(1, write.Ticket.Cost)
	w.credit.spend(write.Ticket.Cost, now)
	w.conn.Queue(shardapi.FrameWrite, shardapi.WriteRequest{
		Term:     w.term,
		AppendBy: w.leader.clockAt(until),
		Cost:     write.Ticket.Cost,
		InDoubt:  p.inDoubt,
		Command:  write.command(w.floor),
	}.Append)
}

// answered takes a replica's answer to an attempt.
func (w *writer) answered(conn *link.Conn, a shardapi.WriteAnswer, now time.Duration) {
	write := w.find(a.Seq)
	if write == nil {
		return
	}
	p, code := &write.progress, a.Reply.Code
	if code.DidNotRun() && (p.conn != conn || p.term != a.Term) {
		return // says nothing about the attempt that is under way
	}
	p.conn, p.roundTrip = nil, now-p.sentAt
	w.trips.add(p.sentAt, now)
	if code == shardapi.NoSession && p.session == w.session {
		w.session = 0
	}
	if code == shardapi.Resend || (code == shardapi.NoSession && !p.inDoubt) {
		w.unsent = true
		return
	}
	w.credit.answered(p.roundTrip)
	if a.Reply.Work > 0 && !code.DidNotRun() {
		w.queue.Charge(admission.Ticket{Level: write.Ticket.Level, Flow: write.Ticket.Flow, Cost: int(a.Reply.Work)})
	}
	if write == w.opening && code == shardapi.OK {
		w.session = p.session
	}
	w.finish(write, a.Reply, now)
}

func (w *writer) find(seq uint64) *Write {
	if i := seq - w.floor; i < uint64(len(w.numbered)) {
		return w.numbered[i]
	}
	return nil
}

// finish ends a numbered write. It turns a claim that the write did not run
// into Unknown while any attempt is unaccounted for, and holds that back until none can be appended.
func (w *writer) finish(write *Write, reply shardapi.Reply, now time.Duration) {
	p := &write.progress
	if reply.Code.DidNotRun() && (p.inDoubt || p.conn != nil) {
		if now < p.appendableUntil {
			p.sendBy, p.answerBy = now, p.appendableUntil
			return
		}
		reply = shardapi.Reply{Code: shardapi.Unknown}
	}
	w.forget(write)
	if write == w.opening {
		w.opening = nil
		return
	}
	w.end(write, reply)
}

// forget takes a write out of numbered.
func (w *writer) forget(write *Write) {
	w.outstanding -= write.Ticket.Cost
	w.numbered[write.progress.seq-w.floor] = nil
	for len(w.numbered) > 0 && w.numbered[0] == nil {
		w.numbered = w.numbered[1:]
		w.floor++
	}
}

func (w *writer) end(write *Write, reply shardapi.Reply) {
	if reply.Code == shardapi.NoDictionary {
		reply.Code = shardapi.Refused // it changed nothing, and would now be packed otherwise
	}
	write.progress.packed.recycle()
	write.progress.packed = nil
	w.ended = append(w.ended, ended{write.Caller, reply})
}

// shed ends a write that the queue has given up on. With no leader, that was not for overload.
func (w *writer) shed(write *Write, retryAfter time.Duration) {
	code := shardapi.Refused
	if w.leader == nil {
		code = shardapi.NoLeader
	}
	w.end(write, shardapi.Reply{Code: code, RetryAfter: retryAfter})
}

// sweep times out numbered writes, and sends those that have no attempt under way.
func (w *writer) sweep(now time.Duration) {
	w.sweptAt, w.unsent = now, false
	for seq, end := w.floor, w.floor+uint64(len(w.numbered)); seq < end; seq++ {
		write := w.find(seq)
		switch {
		case write == nil:
		case now >= write.progress.answerBy || w.failFast:
			w.finish(write, shardapi.Reply{Code: shardapi.NoLeader}, now)
		case write.progress.conn == nil && w.leader != nil:
			w.attempt(write, now)
		}
	}
	w.flush(now)
}

func (w *writer) tick(now time.Duration) {
	if w.unsent || now-w.sweptAt >= sweepEvery {
		w.sweep(now)
	}
	if w.failFast {
		w.failQueued(now)
	}
	w.pump(now)
	w.queue.RoundTrip = w.trips.usual()
	w.queue.Shed(now, w.shed)
}

func (w *writer) failQueued(now time.Duration) {
	for _, write := range w.ready {
		w.end(write, shardapi.Reply{Code: shardapi.NoLeader})
	}
	w.ready = nil
	for write, ok := w.queue.Pop(now); ok; write, ok = w.queue.Pop(now) {
		w.end(write, shardapi.Reply{Code: shardapi.NoLeader})
	}
}

// close ends every write that it can, and reports whether that was all.
func (w *writer) close(now time.Duration) bool {
	w.leader, w.failFast = nil, true
	w.failQueued(now)
	w.sweep(now)
	return len(w.numbered) == 0
}
