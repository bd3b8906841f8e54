package proposer

import (
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	// A wave of permits costs each holder a probe of its clients. So waves are this far apart for each holder, up to the time for which the group gathers, or more if they are slow.
	waveGapEach = 500 * time.Microsecond
	// While reads wait, waves go on. So a floor above a silent holder's permits spares what the others have sent since.
	refreshEvery = 20 * time.Millisecond
	// A holder gets no permit while it has yet to acknowledge so many.
	mostUnheard = 4
	// A floor also rules out the other holders' writes of that age, which on starved machines are all that are under way.
	// So each doubles the wait for the next twice, up to mostDoublings, and each calmFor without one halves it.
	mostDoublings, calmFor = 5, 5 * time.Second
	// No more of the time between two ticks counts as a holder's silence, since the leader may not have been listening.
	longestTick = 50 * time.Millisecond
)

// An Ordering is what the Proposer of an ordering group needs of its replica. Neither function may block.
type Ordering struct {
	State  func() (epoch uint64, revision int64)
	TickIn func(time.Duration) // has Tick called after so long
}

// Order makes the Proposer that of a striped shard's ordering group. A shard that gets its first stripes may be serving.
func (p *Proposer) Order(o Ordering, now time.Duration) {
	p.recalls.end()
	p.permits = &permits{Ordering: o}
	p.beginPermits(now)
}

// Orders reports whether Order has been called.
func (p *Proposer) Orders() bool { return p.permits != nil }

// permits is the ordering group's leader's side of the protocol at shardapi.Permit, during one reign.
type permits struct {
	Ordering
	holders []*Router
	reads   []heldRead // oldest first

	waveAt, tickAt, tickedAt time.Duration
	overdueTickAt            time.Duration
	heldFor                  time.Duration // the last read that went on
	silences                 silences
	revision                 int64          // the highest in a Release
	void                     shardapi.Stamp // no read goes on until the floor is above this
	committed                shardapi.Stamp // the latest floor that is known to be
}

// silences are those that have lately cost a floor.
type silences struct {
	count  int
	lastAt time.Duration
}

func (s silences) doublings(now time.Duration) int {
	return max(s.count-int((now-s.lastAt)/calmFor), 0)
}

// A heldRead waits until every holder has released a permit that is later than after.
type heldRead struct {
	after shardapi.Stamp
	since time.Duration
	done  func(ok bool)
	late  func(shardapi.Permit) // see ReadUnlessLate; or nil
}

// holding is what permits knows of one router.
type holding struct {
	holds, wasLate  bool
	given, released shardapi.Stamp
	unheard         []shardapi.Stamp // those of the given that it has yet to acknowledge
	silentSince     time.Duration    // counts only while released is before given
}

// Void has the Proposer turn away writes whose permits are below a floor.
func (p *Proposer) Void(floor shardapi.Permit) { p.floor = floor }

func (p *Proposer) dropVoid(received *Batch) {
	least := p.floor
	if least.Before(p.barred) {
		least = p.barred
	}
	void := func(w pendingWrite) bool { return w.permit.VoidAt(least) }
	if !least.IsZero() && slices.ContainsFunc(received.writes, void) {
		received.drop(void, shardapi.Reply{Code: shardapi.Overtaken})
	}
}

// beginPermits fails the reads of the last reign. The queue is empty, so a new reign's first command is its floor.
func (p *Proposer) beginPermits(now time.Duration) {
	k := p.permits
	for _, read := range k.reads {
		read.done(false)
	}
	for _, r := range k.holders {
		r.holding = holding{}
	}
	if p.permits = (&permits{Ordering: k.Ordering}); p.serving {
		epoch, _ := k.State()
		p.floor = shardapi.Permit{Epoch: epoch, Term: p.term}
		p.raiseFloor(p.recalls.issue(now), now)
	}
}

func (p *Proposer) raiseFloor(to shardapi.Stamp, now time.Duration) {
	p.floor.Stamp = to
	command := shardapi.Command{Op: shardapi.OpRaiseFloor, Body: p.floor.Append(nil)}
	p.lastBatch(now).Add(nil, &shardapi.WriteRequest{Term: p.term, Command: command})
}

// readAfterReleases is ReadAfterWrites for an ordering group. The followers and the holders are asked at the same time.
// So are the routers that write without permits, since they have yet to hear that the shard has stripes.
func (p *Proposer) readAfterReleases(n *consensus.Node, calls int, now time.Duration, done func(ok bool), late func(shardapi.Permit)) {
	missing, both := 2, true
	half := func(ok bool) {
		if missing, both = missing-1, both && ok; missing == 0 {
			done(both)
		}
	}
	switch {
	case !p.passUnrecalled(now):
		p.readAfterRecall(n, calls, now, half)
		late = nil // no bar would shut their writes out
	case p.encoding != nil: // whose writes can no longer run out of time
		p.encoding.reads = append(p.encoding.reads, half)
	default:
		n.Read(half)
	}
	p.permits.reads = append(p.permits.reads, heldRead{p.recalls.issued, now, half, late})
	p.tickPermits(n, now)
}

// Released takes a router's Release.
func (p *Proposer) Released(n *consensus.Node, from *Router, l shardapi.Release, now time.Duration) {
	k, h := p.permits, &from.holding
	if k == nil || !p.serving {
		return
	}
	from.starving = l.Starving
	if l.Heard > from.answered {
		from.answers.add(now - time.Duration(l.Heard))
		from.lastAnswers.add(l.Heard, now)
		from.answered = l.Heard
	}
	if k.revision = max(k.revision, l.Revision); l.Abandoned.Epoch == p.floor.Epoch && l.Abandoned.Term == p.term {
		k.void = max(k.void, l.Abandoned.Stamp)
	}
	h.unheard = slices.DeleteFunc(h.unheard, func(s shardapi.Stamp) bool { return s <= l.Heard })
	switch h.released, h.silentSince = max(h.released, l.Released), now; {
	case l.Keeps && !h.holds:
		if h.wasLate {
			from.beginTurn(now)
		}
		*h, k.holders = holding{holds: true, released: p.recalls.issued}, append(k.holders, from)
		p.give(from, p.recalls.issue(now), now)
	case l.Asks:
		p.give(from, p.recalls.issue(now), now)
	case !l.Keeps && h.released >= h.given:
		k.remove(from)
	}
	p.tickPermits(n, now)
}

func (p *Proposer) give(to *Router, stamp shardapi.Stamp, now time.Duration) {
	h := &to.holding
	if h.released >= h.given {
		h.silentSince = now
	}
	h.given, h.unheard = stamp, append(h.unheard, stamp)
	to.Conn.Queue(shardapi.FramePermit, shardapi.Permit{Epoch: p.floor.Epoch, Term: p.term, Stamp: stamp}.Append)
	to.Conn.Flush()
}

func (k *permits) remove(r *Router) {
	r.holding.holds, k.holders = false, slices.DeleteFunc(k.holders, func(other *Router) bool { return other == r })
}

// revoke removes a holder that has not accounted for its writes.
func (k *permits) revoke(r *Router) {
	if r.holding.holds {
		k.void = max(k.void, r.holding.given)
		k.remove(r)
	}
}

func (p *Proposer) tickPermits(n *consensus.Node, now time.Duration) {
	k := p.permits
	k.forgiveOwnStall(now)
	for ; len(k.reads) > 0; k.reads = slices.Delete(k.reads, 0, 1) {
		if p.awaitsHolder(k.reads[0], now) {
			p.sendWave(now)
			p.tellOfLateHolders(now)
			return
		}
		k.heldFor = now - k.reads[0].since
		p.passRead(n, k.reads[0].done, now)
	}
}

func (k *permits) forgiveOwnStall(now time.Duration) {
	if stall := now - k.tickedAt - longestTick; stall > 0 {
		for _, r := range k.holders {
			r.holding.silentSince = min(r.holding.silentSince+stall, now)
		}
	}
	k.tickedAt = now
}

// awaitsHolder reports whether a read must go on waiting. A floor costs more than an overtaken write, so a holder has at least twice a recall's time.
func (p *Proposer) awaitsHolder(read heldRead, now time.Duration) (awaits bool) {
	doublings := p.permits.silences.doublings(now)
	for _, r := range slices.Backward(p.permits.holders) {
		switch h := &r.holding; {
		case h.released > read.after:
		case h.released < h.given && now-h.silentSince >= 2*max(p.slack(r), leastSlack<<doublings):
			h.wasLate, p.permits.silences = true, silences{min(doublings+2, mostDoublings), now}
			p.permits.revoke(r)
		default:
			awaits = true
		}
	}
	return awaits
}

// sendWave gives the holders a new permit, if one is due.
func (p *Proposer) sendWave(now time.Duration) {
	k := p.permits
	takes := func(r *Router) bool { return len(r.holding.unheard) < mostUnheard }
	needed := slices.ContainsFunc(k.holders, func(r *Router) bool { return takes(r) && r.holding.given <= k.reads[len(k.reads)-1].after })
	switch due := k.waveAt + min(time.Duration(len(k.holders))*waveGapEach, max(p.policy.GatherFor+p.gatherer.longer(), topology.GapAfter(k.heldFor))); {
	case needed && now >= due || now >= k.waveAt+refreshEvery:
		stamp := p.recalls.issue(now)
		k.waveAt = now
		for _, r := range k.holders {
			if takes(r) {
				p.give(r, stamp, now)
			}
		}
	case needed && k.tickAt != due:
		k.tickAt = due
		k.TickIn(due - now)
	}
}

// passRead calls done once the state has all that the holders have told of.
func (p *Proposer) passRead(n *consensus.Node, done func(ok bool), now time.Duration) {
	k := p.permits
	if k.void >= p.floor.Stamp {
		p.raiseFloor(k.void+1, now)
	}
	if p.stateHasReleases() {
		done(true)
		return
	}
	floor := p.floor.Stamp
	p.readAfterQueue(n, func(ok bool) {
		if ok {
			k.committed = max(k.committed, floor)
		}
		done(ok)
	})
}

func (p *Proposer) stateHasReleases() bool {
	k := p.permits
	_, revision := k.State()
	return k.void < k.committed && k.committed == p.floor.Stamp && revision >= k.revision
}

// needsReleases reports whether a read of this group must go through readAfterReleases.
func (p *Proposer) needsReleases() bool {
	return p.permits != nil && p.serving && (len(p.permits.holders) > 0 || !p.stateHasReleases())
}
