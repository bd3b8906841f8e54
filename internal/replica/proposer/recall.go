package proposer

import (
	"slices"
	"time"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// While routers hold a round for their clients, later ones begin, so that no read waits for two holds in a row.
// Once mostOverlapping are held, each further one begins only after overlapAfter.
const mostOverlapping, overlapAfter = 16, 100 * time.Millisecond

// A round is reads with one stamp.
type round struct {
	stamp shardapi.Stamp
	reads []func(ok bool)
}

// recalls is a leader's side of the rule at shardapi.Stamp. Reads go on in rounds, each with one stamp.
//
// Only passed keeps answers right. Whom reads wait for, and how long, decides just how often a write has to be sent again.
type recalls struct {
	issued, passed shardapi.Stamp // the latest, and the latest whose reads have gone on
	recalled       shardapi.Stamp // that of inRound. Permits may have been issued since
	inRound, next  []func(ok bool)
	earlier        []round   // still held, oldest first. They go on with inRound at the latest
	writing        []*Router // those that have lately sent a client's write or said that one waits, and missed no recall since
	commits        delays
}

// recalled is what recalls knows of one router.
type recalled struct {
	writing bool
	wroteAt time.Duration

	awaitedUntil       time.Duration  // 0 unless the round waits for it
	answered, released shardapi.Stamp // the latest

	missed       shardapi.Stamp // the latest that it did not answer in time
	lastAnswers  lastAnswers
	starving     bool // as it last said
	resendsLarge bool // resends has a shardapi.LargeWrite

	answers delays
	resends int // the bytes of its overtaken writes that have yet to come again
	turn    turn
}

// ReadAfterWrites calls done(true) once the state shows the outcome of every write that has been received,
// or whose client has given up. So many clients' calls wait for that.
func (p *Proposer) ReadAfterWrites(n *consensus.Node, calls int, now time.Duration, done func(ok bool)) {
	if !p.serving {
		done(false)
		return
	}
	if p.permits != nil {
		p.readAfterReleases(n, calls, now, done, nil)
		return
	}
	p.readAfterRecall(n, calls, now, done)
}

func (p *Proposer) readAfterRecall(n *consensus.Node, calls int, now time.Duration, done func(ok bool)) {
	p.recalls.next = append(p.recalls.next, p.countReads(calls, done))
	p.Tick(n, now)
}

// passUnrecalled stamps a read that has no write to wait for under this rule, and reports whether there is none.
func (p *Proposer) passUnrecalled(now time.Duration) bool {
	k := &p.recalls
	if p.dropIdle(now); len(k.writing)+len(k.inRound)+len(k.earlier) > 0 || slices.ContainsFunc(p.queue, (*Batch).hasRecalled) {
		return false
	}
	k.passed = k.issue(now)
	return true
}

// Vouches reports whether this replica confirms the reign r. A leader does so only if all its writes are in its log,
// and no router is writing. That counts as a read.
func (p *Proposer) Vouches(n *consensus.Node, r shardapi.Reign, now time.Duration) bool {
	return !p.holds() && !p.needsReleases() && n.Vouches(r) && p.passUnrecalled(now)
}

// Held takes a router's answer to a recall. The writes that it sent before that must have been enqueued.
func (p *Proposer) Held(n *consensus.Node, from *Router, h shardapi.Hold, now time.Duration) {
	r := &from.recalled
	if h.Stamp > r.answered {
		r.answers.add(now - time.Duration(h.Stamp))
		r.lastAnswers.add(h.Stamp, now)
	}
	r.starving = h.Starving
	if h.More && p.serving {
		p.recalls.enlist(from, now)
	}
	if r.answered = max(r.answered, h.Stamp); h.For == 0 {
		r.released = max(r.released, h.Stamp)
	}
	if h.Stamp == p.recalls.recalled && r.awaitedUntil != 0 {
		if r.awaitedUntil = 0; h.For > 0 {
			r.awaitedUntil, r.wroteAt = now+min(h.For, shardapi.LongestHold)+p.briskSlack(from), now
		}
	}
	p.Tick(n, now)
}

// Tick lets reads go on that have waited long enough for routers. Call it every few tens of milliseconds.
func (p *Proposer) Tick(n *consensus.Node, now time.Duration) {
	if p.permits != nil {
		p.tickPermits(n, now)
	}
	p.tickKeyReads(n, now)
	for k := &p.recalls; len(k.inRound)+len(k.next) > 0; p.beginRound(now) {
		k.dropLate(now)
		for ; len(k.earlier) > 0 && !k.awaits(func(r *Router) bool { return r.released < k.earlier[0].stamp }); k.earlier = slices.Delete(k.earlier, 0, 1) {
			p.pass(n, k.earlier[0])
		}
		switch {
		case !k.awaits(func(*Router) bool { return true }):
			if len(k.inRound) > 0 {
				p.pass(n, round{k.recalled, k.inRound})
			}
			if k.inRound = nil; p.gatheringReads(now) > 0 {
				return
			}
		case len(k.next) == 0 || !p.mayOverlap(now):
			return
		default:
			k.earlier = append(k.earlier, round{k.recalled, k.inRound})
		}
	}
}

// mayOverlap reports whether a round may begin while the latest is held.
func (p *Proposer) mayOverlap(now time.Duration) bool {
	k, after := &p.recalls, p.policy.GatherFor
	if len(k.earlier) >= mostOverlapping {
		after = overlapAfter
	}
	return now >= time.Duration(k.recalled)+after && !k.awaits(func(r *Router) bool { return r.answered < k.recalled })
}

// awaits reports whether the latest round waits for a router of some kind.
func (k *recalls) awaits(such func(*Router) bool) bool {
	return slices.ContainsFunc(k.writing, func(r *Router) bool { return r.awaitedUntil != 0 && such(r) })
}

func (p *Proposer) pass(n *consensus.Node, r round) {
	p.recalls.passed = r.stamp
	for _, done := range r.reads {
		p.readAfterQueue(n, done)
	}
}

// beginRound recalls the routers for the reads that are next, if there are any.
func (p *Proposer) beginRound(now time.Duration) {
	k := &p.recalls
	if k.inRound, k.next = k.next, nil; len(k.inRound) == 0 {
		return
	}
	p.restartReads(now)
	k.recalled = k.issue(now)
	p.dropIdle(now)
	for _, r := range k.writing {
		if r.absent(now) {
			continue
		}
		r.awaitedUntil = max(r.awaitedUntil, now+p.briskSlack(r))
		r.Conn.Queue(shardapi.FrameRecall, k.recalled.Append)
		r.Conn.Flush()
	}
}

func (k *recalls) issue(now time.Duration) shardapi.Stamp {
	k.issued = max(shardapi.Stamp(now), k.issued+1)
	return k.issued
}

// enlist has the next reads wait for a router.
func (k *recalls) enlist(r *Router, now time.Duration) {
	if r.wroteAt = now; !r.writing {
		r.writing, k.writing = true, append(k.writing, r)
	}
}

// admit takes out of a router's writes those that a read has overtaken, and has later reads wait for that router.
func (k *recalls) admit(from *Router, received *Batch, now time.Duration) {
	if !received.hasRecalled() {
		return
	}
	k.enlist(from, now)
	overtaken := func(w pendingWrite) bool { return w.recalled() && w.stamp < k.passed }
	size := len(received.commands)
	large := func(w pendingWrite) bool { return w.size >= shardapi.LargeWrite && overtaken(w) }
	from.resendsLarge = from.resendsLarge && from.resends > 0 || slices.ContainsFunc(received.writes, large)
	if slices.ContainsFunc(received.writes, overtaken) {
		received.drop(overtaken, shardapi.Reply{Code: shardapi.Overtaken, Body: shardapi.Overtaking{Stamp: k.passed}.Append(nil)})
	}
	taken := len(received.commands)
	if from.resends = max(from.resends-taken, size-taken); taken < size {
		from.beginTurn(now)
	}
}

func (p *Proposer) dropIdle(now time.Duration) {
	p.recalls.drop(func(r *Router) bool {
		quiet := idleAfter
		if r.resends > 0 {
			quiet = shardapi.LongestHold // their clients must be heard from first
		}
		return r.awaitedUntil == 0 && now-r.wroteAt > quiet+p.slack(r)
	})
}

func (k *recalls) dropLate(now time.Duration) {
	k.drop(func(r *Router) bool {
		late := r.awaitedUntil != 0 && now >= r.awaitedUntil
		if late {
			r.missed = k.recalled
		}
		return late
	})
}

// drop stops recalling some routers, until they write again.
func (k *recalls) drop(unwanted func(*Router) bool) {
	k.writing = slices.DeleteFunc(k.writing, func(r *Router) bool {
		if unwanted(r) {
			r.writing, r.awaitedUntil, r.resends = false, 0, 0
		}
		return !r.writing
	})
}

// end fails the reads that wait, at the end of a reign.
func (k *recalls) end() {
	for _, r := range append(k.earlier, round{reads: k.inRound}, round{reads: k.next}) {
		for _, done := range r.reads {
			done(false)
		}
	}
	k.earlier, k.inRound, k.next = nil, nil, nil
	k.drop(func(*Router) bool { return true })
}
