package session

import (
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	// A router gives up its permit when it has had no write for this long, so that reads need not wait for it.
	leaveAfter = time.Second
	// While it holds reads it says so this often, and while it lacks a permit it asks as often.
	tellEvery = 25 * time.Millisecond
	// It says so at once if it may hold them for longer than this. The leader would otherwise take it to be late.
	longHold = 4 * leastBriskPatience
)

// A Docket is a router's side of the protocol at shardapi.Permit. The Writers to all groups of one striped shard share it,
// so a read costs the router one probe of each client that is writing, however many stripes there are.
//
// It is safe for concurrent use. Its lock comes after any Writer's.
type Docket struct {
	clock func() time.Time

	mu sync.Mutex
	openWrites
	conn Conn // to the ordering group's leader, or nil
	term uint64

	permit  heardPermit      // what attempts carry, or zero
	pending []pendingPermit  // not yet released, oldest first
	account shardapi.Release // what this leader has been told, or is about to be
	told    shardapi.Stamp   // the last Heard that it was told

	toldAt, usedAt time.Duration
	starvingUntil  time.Duration // see shardapi.Hold.Starving
	stalled        []*Writer     // wait for a permit
}

// A heardPermit is for the writes of clients that have answered a probe which left since heardAt.
type heardPermit struct {
	shardapi.Permit
	heardAt time.Duration
}

// A pendingPermit is first held back like a recall, so that it serves the clients that are writing, and then adopted.
// Its reads are released once the writes under earlier permits are accounted for.
type pendingPermit struct {
	recall
	permit  shardapi.Permit
	adopted bool
}

// NewDocket returns a Docket that tells the time by clock.
func NewDocket(clock func() time.Time) *Docket {
	return &Docket{clock: clock, openWrites: newOpenWrites(clock())}
}

// lock returns the time on the Docket's own clock.
func (d *Docket) lock() time.Duration {
	d.mu.Lock()
	return d.clock().Sub(d.epoch)
}

// follow notes the ordering group's leader, or that there is none.
func (d *Docket) follow(leader Leader) {
	now := d.lock()
	defer d.mu.Unlock()
	if leader.Conn != d.conn || leader.Term != d.term {
		d.conn, d.term, d.pending, d.account, d.told = leader.Conn, leader.Term, nil, shardapi.Release{}, 0
		if d.permit = (heardPermit{}); d.wantsPermit(now) {
			d.tell(now)
		}
	}
}

func (d *Docket) wantsPermit(now time.Duration) bool {
	return d.count+len(d.unanswered) > 0 || d.usedAt != 0 && now-d.usedAt < leaveAfter
}

// Permitted takes a permit from the ordering group's leader.
func (d *Docket) Permitted(conn Conn, permit shardapi.Permit) {
	now := d.lock()
	defer d.mu.Unlock()
	if conn != d.conn || permit.Term != d.term {
		return
	}
	p := pendingPermit{recall: recall{mark: mark{permit.Stamp, now}, releaseBy: now}, permit: permit}
	for _, o := range d.owners {
		if d.lacksAnswer(&o.client, now) {
			d.probe(o, now)
			p.await(&o.client, now)
		}
	}
	d.pending, d.account.Heard = append(d.pending, p), permit.Stamp
	d.release(now)
	if d.told != d.account.Heard && p.releaseBy-now > longHold {
		d.tell(now)
	}
}

// lacksAnswer reports whether a client has writes, and has answered no probe that left since a time.
func (d *Docket) lacksAnswer(c *client, since time.Duration) bool {
	return c.unsent > 0 && !c.gone && d.askedAt(c) < since
}

func (d *Docket) probe(o *owner, now time.Duration) {
	if o.probed {
		return
	}
	o.probed, o.probedAt = true, now
	o.line.AwaitSeen(func(open bool) {
		now := d.lock()
		defer d.mu.Unlock()
		o.probed, o.gone = false, !open
		d.probeIfHeld(o, now)
		d.release(now)
	})
}

// probeIfHeld probes a client that reads may be waiting for.
func (d *Docket) probeIfHeld(o *owner, now time.Duration) {
	if n := len(d.pending); n > 0 && !o.probed && d.lacksAnswer(&o.client, d.pending[n-1].heardAt) {
		d.probe(o, now)
	}
}

// release adopts and releases the oldest pending permits, as far as it can.
func (d *Docket) release(now time.Duration) {
	for i := range d.pending {
		p := &d.pending[i]
		if p.adopted {
			continue
		}
		if p.waits(func(c *client) bool { return d.lacksAnswer(c, p.heardAt) }, now) {
			break
		}
		p.adopted, d.permit = true, heardPermit{p.permit, p.heardAt}
		for _, w := range d.stalled {
			w.options.Permitted()
		}
		d.stalled = nil
	}
	before := d.account.Released
	for ; len(d.pending) > 0 && d.pending[0].adopted; d.pending = slices.Delete(d.pending, 0, 1) {
		p := &d.pending[0]
		if !d.accountedFor(heardPermit{p.permit, p.heardAt}, now) {
			break
		}
		d.account.Released = p.stamp
	}
	if d.account.Released != before {
		d.tell(now)
	}
}

func (d *Docket) tell(now time.Duration) {
	a := &d.account
	if a.Keeps = d.wantsPermit(now) || len(d.pending) > 0; !a.Keeps {
		d.permit = heardPermit{}
	}
	a.Starving = now < d.starvingUntil
	a.Revision, a.Abandoned, a.Asks = d.revision, d.abandoned, a.Keeps && d.permit.IsZero() && len(d.pending) == 0
	if d.told, d.toldAt = a.Heard, now; d.conn != nil {
		d.conn.Queue(shardapi.FrameRelease, a.Append)
		d.conn.Flush()
	}
}

// hasPermit reports whether a Writer may send writes. If not, it is told when it may.
func (d *Docket) hasPermit(w *Writer, at time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.hasPermitLocked(w, at.Sub(d.epoch))
}

func (d *Docket) hasPermitLocked(w *Writer, now time.Duration) bool {
	if d.usedAt = max(now, 1); !d.permit.IsZero() {
		return true
	}
	if !slices.Contains(d.stalled, w) {
		d.stalled = append(d.stalled, w)
	}
	if !d.account.Asks && len(d.pending) == 0 {
		d.tell(now)
	}
	return false
}

// admit enters a write that is about to be sent. The permit is zero if there is none, and heard says whether
// the write's client may use it. The Writer must afterwards check that the write is not canceled.
func (d *Docket) admit(w *Writer, write *Write, present bool, at time.Time) (permit shardapi.Permit, heard bool) {
	now, p := at.Sub(d.epoch), &write.progress
	d.mu.Lock()
	defer d.mu.Unlock()
	o := d.enter(write)
	if !d.hasPermitLocked(w, now) {
		return permit, false
	}
	if heard = present && d.askedAt(&o.client) >= d.permit.heardAt; heard && !write.Caller.Canceled() {
		p.entry.attempt = attempt{d.permit.Permit, now, &w.down} // and the reads before this permit owe earlier attempts nothing
	} else if !heard && !p.entry.missed && (p.parked || p.inDoubt) {
		p.entry.missed = true
		o.missed++
	}
	d.probeIfHeld(o, now)
	return d.permit.Permit, heard
}

// overtaken takes the news that a write's permit is below the floor, or a bar.
func (d *Docket) overtaken(write *Write) {
	now := d.lock()
	defer d.mu.Unlock()
	d.starvingUntil = max(d.starvingUntil, now+write.starvesFor())
	if write.progress.entry.permit == d.permit.Permit {
		d.permit = heardPermit{}
	}
}

// turnedAway takes the news that no attempt of a write has run or will, so that reads need not wait for its client.
func (d *Docket) turnedAway(write *Write) {
	d.change(func(*openWrites) { write.progress.entry.attempt = attempt{} })
}

// change makes a change to the open writes.
func (d *Docket) change(do func(*openWrites)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	do(&d.openWrites)
}

// pump releases the reads that waited for writes which have now ended.
func (d *Docket) pump(at time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.release(at.Sub(d.epoch))
}

// Open returns how many writes it must account for.
func (d *Docket) Open() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.count
}

// Keeps reports whether the router is a holder of permits.
func (d *Docket) Keeps() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.account.Keeps
}

// holdsReads reports whether tick should be called every few milliseconds.
func (d *Docket) holdsReads() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.pending) > 0
}

// tick does what is due by time alone.
func (d *Docket) tick() {
	now := d.lock()
	defer d.mu.Unlock()
	d.sweep(now)
	d.release(now)
	wants := d.wantsPermit(now)
	repeats := len(d.pending) > 0 || wants && d.permit.IsZero()
	if d.told != d.account.Heard || repeats && now-d.toldAt >= tellEvery || d.account.Keeps && !wants {
		d.tell(now)
	}
}

// leave gives up the permit at once, if no write is open.
func (d *Docket) leave() {
	now := d.lock()
	defer d.mu.Unlock()
	if d.usedAt = 0; d.account.Keeps {
		d.tell(now)
	}
}
