// Package session is a router's side of a write. A Writer holds writes in a fair queue until the leader
// has credit for them, numbers them in a session so that each runs once, and sends them until each has an outcome.
//
// A write ends in one of three ways. With an outcome from the state, it ran
// exactly once. With Refused, NoSpace, WrongKey or NoLeader, no attempt has
// run or will. With Unknown, it may have run, but cannot run after a
// linearizable read that starts later. Nor can a client's write run after a read that starts once the client has given up.
//
// A Writer takes the time as an input, has no goroutines, and needs its caller's lock.
package session

import (
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	// A new leader has this long for the writes that waited for it, before their age counts as overload.
	backlogGrace = time.Second

	// Sent writes are buffered until they make up one part in flushParts of the outstanding cost, or an answer
	// arrives. That saves a busy router most system calls, and needs no timer. A stripe gets fewer
	// writes, and its answers take two commits, so it buffers a larger part.
	flushParts, stripeFlushParts = 16, 2

	// At most this many parked writes resume without queueing again.
	maxReady = 256

	sweepEvery = 25 * time.Millisecond

	// A session is left well before the state forgets it, since only a session that is kept can tell the outcome of a write in doubt.
	leaveSessionAfter = shardapi.SessionIdleLimit / 2
)

// Options configure a Writer.
type Options struct {
	NewID   func() uint64 // returns a random number
	Epoch   time.Time     // the zero of the Writer's clock
	Stripes int           // of the shard, if the group is one of them, or else 0
	// OwnPace, unless it is nil, returns how far apart this router wants its messages, whatever the leader's pace.
	OwnPace func() time.Duration
	// Heard is called on another goroutine with news of a client. It must call the Writer's Heard.
	Heard func(line presence.Line, open bool)
	// Docket is set for a router's Writers to the groups of a striped shard. When it has a permit that the
	// Writer has waited for it calls Permitted, which must have Tick called on another goroutine.
	Docket    *Docket
	Permitted func()
}

// A Writer sends one router's writes to one Raft group.
type Writer struct {
	options Options
	queue   *admission.Queue[*Write]
	ended   []Ended // outcomes that callers have yet to be told of

	// The leader's clock, or nil if there is no leader, and the connection and term in which writes were last sent.
	leader       *PeerClock
	conn         Conn
	term         uint64
	marksKeys    bool
	leaderLost   time.Duration
	leaderlessAt time.Duration // when there was last none
	trips        roundTrips
	failFast     bool // the grace without a leader is over, or the Writer is closed

	session uint64        // 0 until one is open
	usedAt  time.Duration // the state has seen the session since then
	opening *Write

	// numbered[i] has number floor+i, and is nil once ended. numbered[0] is never nil.
	numbered    []*Write
	floor       uint64
	outstanding int  // the cost of numbered
	unflushed   int  // the cost of the attempts that conn has not been told to write
	urgent      bool // one of those has overtaken
	unsent      bool // some of numbered have no attempt under way

	clients       clients
	mark          mark // what writes carry at least
	heard         marks
	starvingUntil time.Duration // see shardapi.Hold.Starving
	recalls       []recall      // not yet released, oldest first
	down          atomic.Bool   // there is no leader, or it is Stalled. The Docket reads this

	credit  credit
	ready   []*Write // have had their turn in the queue, and then waited to hear from their callers
	sweptAt time.Duration
}

// Ended is a write's outcome.
type Ended struct {
	Caller Caller
	Line   presence.Line // its caller's, or nil
	Reply  shardapi.Reply
}

// NewWriter returns a Writer that begins to wait for a leader.
func NewWriter(o Options, now time.Duration) *Writer {
	return &Writer{options: o, queue: admission.NewStripeQueue[*Write](max(o.Stripes, 1)), floor: 1, leaderLost: now}
}

// TakeEnded appends the outcomes since its last call to list. Their callers must be told, outside the lock.
func (w *Writer) TakeEnded(list []Ended) []Ended {
	list = append(list, w.ended...)
	clear(w.ended)
	w.ended = w.ended[:0]
	return list
}

// HasWork reports whether any write is waiting or under way.
func (w *Writer) HasWork() bool { return w.Waiting() || len(w.numbered) > 0 }

// Waiting reports whether any write has yet to be sent, or reads wait for one. Tick should then be called every few milliseconds.
func (w *Writer) Waiting() bool {
	return w.queue.Len()+len(w.ready)+w.clients.parked > 0 || len(w.recalls) > 0 || w.drivesDocket() && w.options.Docket.holdsReads()
}

// LeaderLost returns when there was last a leader.
func (w *Writer) LeaderLost() time.Duration { return w.leaderLost }

// Forgive begins the wait for a leader anew, as after a time in which this process was not listening.
func (w *Writer) Forgive(now time.Duration) { w.leaderLost = now }

// Stats describes the writes that are waiting.
func (w *Writer) Stats(now time.Duration) [admission.Levels]admission.LevelStats {
	stats := w.queue.Stats(now)
	for i := range stats {
		if stats[i].LimitedBy = w.credit.slowest.String(); w.leader == nil {
			stats[i].LimitedBy = "no leader"
		}
	}
	return stats
}

// Bars refuses most writes of a flood, before they are packed or submitted. It needs no lock.
func (w *Writer) Bars(t admission.Ticket, now time.Duration) (retryAfter time.Duration, barred bool) {
	return w.queue.Bars(now, t)
}

// WouldBar is that of the queue, and needs no lock.
func (w *Writer) WouldBar(t admission.Ticket, now time.Duration) bool {
	return w.queue.WouldBar(now, t)
}

// CountBarred is that of the queue, and needs no lock.
func (w *Writer) CountBarred(t admission.Ticket, requests int, now time.Duration) {
	w.queue.CountBarred(now, t, requests)
}

// Enter is that of the queue, and needs no lock.
func (w *Writer) Enter(t admission.Ticket) admission.Place { return w.queue.Enter(t) }

// Window is that of the queue, and needs no lock.
func (w *Writer) Window(now time.Duration) int { return w.queue.Window(now) }

// CountShedGet is that of the queue, and needs no lock.
func (w *Writer) CountShedGet(t admission.Ticket, now time.Duration) { w.queue.CountShedGet(now, t) }

// Submit starts a write. packed is nil for one that goes as it is.
func (w *Writer) Submit(write *Write, packed *Packed, now time.Duration) {
	w.SubmitAll([]Submission{{Write: write, Packed: packed}}, now)
}

// A Submission is what Submit takes.
type Submission struct {
	Write  *Write
	Packed *Packed
	// Read, unless it is zero, is the stamp of a recent read of the write's key. It counts only if HearStamp has had it.
	Read shardapi.ReadStamp
}

// SubmitAll starts writes that have arrived together, and that leave together as far as the credit allows.
func (w *Writer) SubmitAll(batch []Submission, now time.Duration) {
	for _, s := range batch {
		w.begin(s, now)
	}
	parts := flushParts
	if w.options.Stripes > 0 {
		parts = stripeFlushParts
	}
	if w.urgent || w.unflushed*parts >= w.outstanding {
		w.flush(now)
	}
}

func (w *Writer) begin(s Submission, now time.Duration) {
	write := s.Write
	p := progress{tie: write.Caller.Tie(), packed: s.Packed, place: w.queue.Enter(write.Ticket)}
	w.awaitProbeAfter(s.Read, &p.tie)
	wait := MaxWait
	if !write.Began.IsZero() {
		wait += min(write.Began.Sub(w.options.Epoch)-now, 0)
	}
	if !write.Deadline.IsZero() {
		wait = min(wait, write.Deadline.Sub(w.options.Epoch)-now)
	}
	margin := min(wait/10, maxDeadlineMargin)
	p.answerBy, p.sendBy = now+wait, now+wait-margin
	if p.surelyWantedUntil = p.sendBy; !p.tie.EarliestDeadline.IsZero() {
		p.surelyWantedUntil = min(p.sendBy, max(p.tie.EarliestDeadline.Sub(w.options.Epoch), 0)-margin)
		if p.sendBy-p.surelyWantedUntil <= min(wait/2, longLife) { // giving up a little early is better than an unknown outcome
			p.sendBy = p.surelyWantedUntil
		}
	}
	write.progress = p
	w.enqueue(write, now)
}

// enqueue takes a write that is new, or was parked.
func (w *Writer) enqueue(write *Write, now time.Duration) {
	w.clients.addUnsent(&write.progress)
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
	w.fill(now)
}

// Follow notes the current leader, or that there is none, and moves unanswered writes to a new one.
func (w *Writer) Follow(leader Leader, now, grace time.Duration) {
	if w.leader != nil {
		w.leaderLost = now
	}
	w.tellDocketOf(leader)
	w.leader = leader.Clock
	w.failFast = w.leader == nil && now-w.leaderLost > grace
	if w.leader == nil {
		w.queue.Grace, w.leaderlessAt = grace, now
	} else if now-w.leaderlessAt > backlogGrace {
		w.queue.Grace = 0
	}
	if w.leader == nil || (leader.Conn == w.conn && leader.Term == w.term) {
		return
	}
	w.conn, w.term, w.credit = leader.Conn, leader.Term, newCredit(w.options.Stripes)
	w.marksKeys, w.heard = leader.MarksKeys, w.heard[:0]
	w.mark, w.recalls = mark{heardAt: now}, nil // an earlier leader may have answered reads until now
	for _, write := range w.numbered {
		if write != nil && write.progress.conn != nil {
			write.progress.conn, write.progress.inDoubt = nil, true
			w.clients.addUnsent(&write.progress)
		}
	}
	w.sweep(now)
}

// Pump sends as many queued writes as the credit allows.
func (w *Writer) Pump(now time.Duration) {
	w.fill(now)
	w.release(now)
	if w.flush(now); w.options.Docket != nil {
		w.options.Docket.pump(w.options.Epoch.Add(now))
	}
}

func (w *Writer) flush(now time.Duration) {
	if w.unflushed > 0 && !w.keepsPace(now) {
		w.credit.demand(w.conn, w.queue, now)
		w.unflushed, w.urgent, w.credit.flushedAt = 0, false, now
		w.conn.Flush()
	}
}

// fill is Pump without the flush.
func (w *Writer) fill(now time.Duration) {
	if w.leader == nil || w.queue.Len()+len(w.ready) == 0 {
		return
	}
	if now-w.usedAt > leaveSessionAfter {
		w.session = 0
	}
	permitted := w.hasPermit(now)
	if w.session == 0 {
		w.openSession(now)
	}
	if w.session == 0 || !permitted {
		return
	}
	for write, ok := w.next(now); ok; write, ok = w.next(now) {
		w.number(write)
		w.attempt(write, now)
	}
}

func (w *Writer) next(now time.Duration) (write *Write, ok bool) {
	ordinary, reserved := w.credit.room(w.outstanding, now)
	if ordinary {
		w.credit.overtaken = 0
	}
	switch {
	case ordinary && len(w.ready) > 0:
		write, w.ready = w.ready[0], w.ready[1:]
		return write, true
	case ordinary:
		return w.queue.Pop(now)
	case w.credit.overtaken < quietCredit && w.queue.NextIsQuiet():
		write, _ = w.queue.Pop(now)
		w.credit.overtaken += write.Ticket.Cost
		w.urgent = true
		return write, true
	case reserved:
		if write, ok = w.queue.PopReserved(now); ok {
			w.credit.overtaken = 0
		}
		return write, ok
	default:
		return nil, false
	}
}

// Granted takes a leader's grant.
func (w *Writer) Granted(conn Conn, g shardapi.Grant) {
	if conn == w.conn {
		w.credit.grant, w.credit.pace, w.credit.slowest = admission.Grant{Credit: g.Credit, Rate: g.Rate}, g.Pace, g.Slowest
	}
}

func (w *Writer) openSession(now time.Duration) {
	if w.opening != nil {
		return
	}
	w.opening = &Write{Op: shardapi.OpOpenSession}
	w.opening.progress = progress{session: shardapi.SessionID(w.options.NewID()), sendBy: now + MaxWait, answerBy: now + MaxWait}
	w.number(w.opening)
	w.attempt(w.opening, now)
}

func (w *Writer) number(write *Write) {
	write.progress.seq = w.floor + uint64(len(w.numbered))
	w.numbered = append(w.numbered, write)
	write.progress.credit = write.Ticket.Cost
	w.outstanding += write.progress.credit
}

// attempt queues write on the leader's connection, or ends it if it is too late.
func (w *Writer) attempt(write *Write, now time.Duration) {
	p := &write.progress
	until, stamp, present := w.lifeOf(write, now) // must come before the call of Canceled: see Line.Seen
	permit, permitted, present := w.admit(write, present, now)
	if now >= p.sendBy || (write != w.opening && write.Caller.Canceled()) || (p.unsentOf != nil && p.unsentOf.gone) {
		w.finish(write, shardapi.Reply{Code: shardapi.Refused}, now)
		return
	}
	if !permitted {
		w.unsent = true
		return
	}
	if !present {
		w.awaitClient(write, now)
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
	w.clients.removeUnsent(p)
	w.unflushed += max(1, write.Ticket.Cost)
	w.credit.spend(write.Ticket.Cost, now)
	w.conn.Queue(shardapi.FrameWrite, shardapi.WriteRequest{
		Term:        w.term,
		AppendBy:    w.leader.at(until),
		Tied:        p.tie.Line != nil && (w.options.Docket == nil || w.marksKeys),
		Permit:      permit,
		Stamp:       stamp,
		Reservation: w.reservationFor(p),
		Cost:        write.Ticket.Cost,
		InDoubt:     p.inDoubt,
		Regular:     write.Ticket.Regular,
		Command:     write.command(w.floor),
	}.Append)
}

// Answered takes a replica's answer to an attempt.
func (w *Writer) Answered(conn Conn, a shardapi.WriteAnswer, now time.Duration) {
	write := w.find(a.Seq)
	if write == nil {
		w.answeredLate(conn, a)
		return
	}
	p := &write.progress
	if a.BeforeLog && p.inDoubt {
		a.Reply = shardapi.Reply{Code: shardapi.Refused} // its code might pass for the log's outcome, which another attempt may have had
	}
	code := a.Reply.Code
	if code.DidNotRun() && (p.conn != conn || p.term != a.Term) {
		return // says nothing about the attempt that is under way
	}
	p.conn, p.roundTrip = nil, now-p.sentAt
	w.trips.add(p.sentAt, now)
	if code == shardapi.NoSession && p.session == w.session {
		w.session = 0
	}
	if p.settled = a.Settled != 0; p.settled {
		w.HearStamp(conn, a.Term, a.Settled, now)
	}
	if code == shardapi.Overtaken {
		w.overtaken(write, a.Reply.Body, now)
	}
	if code == shardapi.Overtaken || code == shardapi.Resend || (code == shardapi.NoSession && !p.inDoubt) {
		if w.clients.addUnsent(p); code == shardapi.Overtaken && w.leader != nil {
			w.clients.miss(p)
			w.attempt(write, now)
		} else {
			w.unsent = true
		}
		return
	}
	if w.credit.answered(p.roundTrip); !a.BeforeLog && !code.DidNotRun() {
		w.queue.Answered(now, p.roundTrip)
	}
	if a.Reply.Work > 0 && !code.DidNotRun() {
		w.queue.Charge(admission.Ticket{Level: write.Ticket.Level, Flow: write.Ticket.Flow, Cost: a.Reply.Work})
	}
	if write == w.opening && code == shardapi.OK {
		w.session = p.session
	}
	if p.session == w.session && !a.BeforeLog && !code.DidNotRun() {
		w.usedAt = now
	}
	w.finish(write, a.Reply, now)
}

// Arriving takes the news that a write's large answer has begun to come. Other writes need not wait for the rest.
// The answers behind it keep their credit, so a router still asks for them no faster than its link brings them.
func (w *Writer) Arriving(seq uint64) {
	if write := w.find(seq); write != nil {
		w.freeCredit(write)
	}
}

func (w *Writer) freeCredit(write *Write) {
	w.outstanding -= write.progress.credit
	write.progress.credit = 0
}

func (w *Writer) find(seq uint64) *Write {
	if i := seq - w.floor; i < uint64(len(w.numbered)) {
		return w.numbered[i]
	}
	return nil
}

// finish ends a numbered write. It turns a claim that the write did not run
// into Unknown while any attempt is unaccounted for, and holds that back until none can be appended.
func (w *Writer) finish(write *Write, reply shardapi.Reply, now time.Duration) {
	p := &write.progress
	if reply.Code.DidNotRun() && (p.inDoubt || p.conn != nil) {
		if now < p.appendableUntil {
			p.sendBy, p.answerBy = now, p.appendableUntil
			return
		}
		reply = shardapi.Reply{Code: shardapi.Unknown}
	} else if reply.Code == shardapi.OverBudget {
		reply = shardapi.Reply{Code: shardapi.NoSpace, RetryAfter: time.Second} // a fixed hint, since this package draws no dice
	}
	w.forget(write)
	if write == w.opening {
		w.opening = nil
		return
	}
	w.end(write, reply)
}

// forget takes a write out of numbered.
func (w *Writer) forget(write *Write) {
	w.freeCredit(write)
	w.numbered[write.progress.seq-w.floor] = nil
	for len(w.numbered) > 0 && w.numbered[0] == nil {
		w.numbered = w.numbered[1:]
		w.floor++
	}
}

func (w *Writer) end(write *Write, reply shardapi.Reply) {
	w.leaveDocket(&write.progress, reply)
	if reply.Code == shardapi.NoDictionary {
		reply.Code = shardapi.Refused // it changed nothing, and a retry will be packed anew
	}
	if reply.Code == shardapi.Refused && reply.RetryAfter == 0 {
		reply.RetryAfter = w.queue.RetryHint()
	}
	w.clients.removeUnsent(&write.progress)
	write.progress.place.Leave()
	write.progress.packed.Recycle()
	write.progress.packed = nil
	w.ended = append(w.ended, Ended{write.Caller, write.progress.tie.Line, reply})
}

// shed ends a write that has waited too long in the queue.
func (w *Writer) shed(write *Write, retryAfter time.Duration) {
	w.end(write, shardapi.Reply{Code: w.refusal(), RetryAfter: retryAfter})
}

// refusal is the code for a write whose time has run out. If there is no leader, it reports that instead of overload.
func (w *Writer) refusal() shardapi.Code {
	if w.leader == nil || w.failFast {
		return shardapi.NoLeader
	}
	return shardapi.Refused
}

// sweep times out numbered writes, and sends those that have no attempt under way.
func (w *Writer) sweep(now time.Duration) {
	w.sweptAt, w.unsent = now, false
	for seq, end := w.floor, w.floor+uint64(len(w.numbered)); seq < end; seq++ {
		write := w.find(seq)
		switch {
		case write == nil:
		case now >= write.progress.answerBy || w.failFast:
			w.finish(write, shardapi.Reply{Code: w.refusal()}, now)
		case write.progress.conn == nil && w.leader != nil:
			w.attempt(write, now)
		}
	}
	w.sweepClients(now)
	w.flush(now)
}

// Tick does what is due by time alone: it sheds, times writes out and sends them again.
func (w *Writer) Tick(now time.Duration) {
	if w.unsent || now-w.sweptAt >= sweepEvery {
		w.sweep(now)
	}
	if w.failFast {
		w.failQueued(now)
	}
	if w.Pump(now); w.drivesDocket() {
		w.options.Docket.tick()
	}
	w.queue.RoundTrip = w.trips.usual()
	w.queue.Shed(now, w.shed)
}

// GiveUp ends the writes that wait, as the end of the grace without a leader would. It does nothing to later ones.
func (w *Writer) GiveUp(now time.Duration) {
	defer func(was bool) { w.failFast = was }(w.failFast)
	w.failFast = true
	w.failQueued(now)
	w.sweep(now)
}

func (w *Writer) failQueued(now time.Duration) {
	for _, write := range w.ready {
		w.end(write, shardapi.Reply{Code: shardapi.NoLeader})
	}
	w.ready = nil
	for write, ok := w.queue.Pop(now); ok; write, ok = w.queue.Pop(now) {
		w.end(write, shardapi.Reply{Code: shardapi.NoLeader})
	}
}

// Close ends every write that it can, and reports whether that was all.
func (w *Writer) Close(now time.Duration) bool {
	w.leader, w.failFast = nil, true
	w.failQueued(now)
	if w.sweep(now); w.drivesDocket() {
		w.options.Docket.leave()
	}
	return len(w.numbered) == 0
}
