package session

import (
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// Reads wait for the outcome of a write that may have been given up until its attempt is this old. Then it is abandoned.
// The floor also rules out others' writes of that age, so with less an impatient client could starve a slow stripe.
const longestDoubt, longestDoubtWhileDown = 5500 * time.Millisecond, 500 * time.Millisecond

// openWrites are the writes that a Docket must account for: those that have had their turn to be sent, and may yet run.
type openWrites struct {
	epoch  time.Time // the zero of its times
	owners []*owner
	byLine map[presence.Line]*owner
	count  int
	// unanswered are the attempts that were under way when their writes timed out.
	unanswered map[attemptName]attempt

	revision  int64           // shardapi.Release.Revision
	abandoned shardapi.Permit // shardapi.Release.Abandoned
}

// An owner is a client with its open writes, which all count as unsent. The one with no line has the router's own.
type owner struct {
	client
	entries []*entry
	cleared shardapi.Permit // the latest whose reads need not wait for them

	// None of them is canceled before soundUntil, while the client's count of calls given up stays at givenUp.
	// That saves looking at each write for each permit.
	soundUntil time.Duration
	givenUp    uint64
}

// An entry is one open write.
type entry struct {
	attempt // the latest, or zero
	caller  Caller
	owner   *owner // nil until it is entered
	index   int    // in owner.entries
	missed  bool
	// uncountedAt is from when it may be canceled without presence.Sighting.GivenUp showing that.
	uncountedAt time.Duration
}

type attempt struct {
	permit shardapi.Permit
	sentAt time.Duration
	down   *atomic.Bool // its Writer's
}

func (a attempt) hopeless(now time.Duration) bool {
	return now-a.sentAt >= longestDoubt || now-a.sentAt >= longestDoubtWhileDown && a.down.Load()
}

type attemptName struct {
	conn      Conn
	term, seq uint64
}

func newOpenWrites(epoch time.Time) openWrites {
	return openWrites{epoch: epoch, byLine: map[presence.Line]*owner{}, unanswered: map[attemptName]attempt{}}
}

// askedAt returns when the last probe left that a client has answered.
func (ws *openWrites) askedAt(c *client) time.Duration {
	if c.line == nil {
		return math.MaxInt64
	}
	return c.line.Seen().Asked.Sub(ws.epoch)
}

// enter adds a write, unless it is there.
func (ws *openWrites) enter(write *Write) *owner {
	e, line := &write.progress.entry, write.progress.tie.Line
	if e.owner != nil {
		return e.owner
	}
	o := ws.byLine[line]
	if o == nil {
		o = &owner{client: client{line: line}}
		ws.byLine[line], ws.owners = o, append(ws.owners, o)
	}
	*e = entry{caller: write.Caller, owner: o, index: len(o.entries), uncountedAt: ws.uncountedAt(write)}
	o.soundUntil = min(o.soundUntil, e.uncountedAt)
	o.entries, o.unsent, ws.count = append(o.entries, e), o.unsent+1, ws.count+1
	return o
}

func (ws *openWrites) uncountedAt(write *Write) time.Duration {
	switch {
	case !write.progress.tie.Counted:
		return 0
	case write.Deadline.IsZero():
		return math.MaxInt64
	default:
		return write.Deadline.Sub(ws.epoch)
	}
}

// end takes out a write that has ended. If its outcome is unknown, answerable says whether its only attempt may yet be answered.
func (ws *openWrites) end(p *progress, reply shardapi.Reply, answerable bool) {
	e, o := &p.entry, p.entry.owner
	last := len(o.entries) - 1
	o.entries[last].index, o.entries[e.index] = e.index, o.entries[last]
	o.entries[last] = nil
	if o.entries, o.unsent, ws.count = o.entries[:last], last, ws.count-1; e.missed {
		o.missed--
	}
	switch {
	case reply.Code != shardapi.Unknown:
		ws.revision = max(ws.revision, reply.Revision)
	case answerable:
		ws.unanswered[attemptName{p.conn, p.term, p.seq}] = e.attempt
	default:
		ws.abandon(e.attempt)
	}
	*e = entry{}
}

// answeredLate takes the answer to a write that has ended.
func (ws *openWrites) answeredLate(conn Conn, a shardapi.WriteAnswer) {
	name := attemptName{conn, a.Term, a.Seq}
	if a.Reply.Code == shardapi.Unknown {
		ws.abandon(ws.unanswered[name])
	}
	delete(ws.unanswered, name)
	ws.revision = max(ws.revision, a.Reply.Revision)
}

func (ws *openWrites) abandon(a attempt) {
	if ws.abandoned.Before(a.permit) {
		ws.abandoned = a.permit
	}
}

// abandonUnanswered stops waiting for some answers.
func (ws *openWrites) abandonUnanswered(hopeless func(attemptName, attempt) bool) {
	maps.DeleteFunc(ws.unanswered, func(name attemptName, a attempt) bool {
		if !hopeless(name, a) {
			return false
		}
		ws.abandon(a)
		return true
	})
}

// accountedFor reports whether the reads of a permit that is in use may go on. It abandons the attempts that have held them up for too long.
func (ws *openWrites) accountedFor(p heardPermit, now time.Duration) bool {
	for _, a := range ws.unanswered {
		if a.permit.Before(p.Permit) {
			return false
		}
	}
	return !slices.ContainsFunc(ws.owners, func(o *owner) bool { return o.cleared != p.Permit && ws.holdsUp(o, p, now) })
}

func (ws *openWrites) holdsUp(o *owner, p heardPermit, now time.Duration) bool {
	heard := ws.askedAt(&o.client) >= p.heardAt // must come before the calls of Canceled: see Line.Seen
	if !heard || o.anyCanceled(now) {
		for _, e := range o.entries {
			switch {
			case !e.permit.VoidAt(p.Permit) || heard && !e.caller.Canceled():
			case !e.hopeless(now):
				return true
			default:
				ws.abandon(e.attempt)
			}
		}
	}
	o.cleared = p.Permit
	return false
}

// anyCanceled may miss a write that was canceled when it was entered, since that one has no attempt.
func (o *owner) anyCanceled(now time.Duration) bool {
	var givenUp uint64
	if o.line != nil {
		givenUp = o.line.Seen().GivenUp
	}
	if now < o.soundUntil && givenUp == o.givenUp {
		return false
	}
	o.givenUp, o.soundUntil = givenUp, math.MaxInt64
	for _, e := range o.entries {
		if o.soundUntil = min(o.soundUntil, e.uncountedAt); e.caller.Canceled() {
			o.soundUntil = 0
			return true
		}
	}
	return false
}

// sweep abandons old attempts, and forgets the clients that have nothing left.
func (ws *openWrites) sweep(now time.Duration) {
	ws.abandonUnanswered(func(_ attemptName, a attempt) bool { return a.hopeless(now) })
	ws.owners = slices.DeleteFunc(ws.owners, func(o *owner) bool {
		idle := len(o.entries) == 0 && !o.probed
		if idle {
			delete(ws.byLine, o.line)
		}
		return idle
	})
}
