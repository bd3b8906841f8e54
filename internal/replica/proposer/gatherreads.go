package proposer

import "time"

// Each round of reads pings the writers and ends a batch, so it costs a commit and more. While writes are under way,
// a round therefore gathers as a batch does: until as many calls are here as were under way at once during the last, within
// the same limits. And a batch waits a little for the round that is coming. A busy shard then has one round for each entry.
type readGatherer struct {
	calls, readers crowd         // reads and writes, and reads alone
	next, open     int           // the calls whose round has not begun, and all that are unanswered
	roundAt        time.Duration // when the last began
}

// countReads counts so many calls as under way, until the function that it returns calls done.
func (p *Proposer) countReads(calls int, done func(ok bool)) func(ok bool) {
	g := &p.readGatherer
	g.next, g.open = g.next+calls, g.open+calls
	p.countCalls()
	return func(ok bool) {
		g.open -= calls
		done(ok)
	}
}

// restartReads begins the next round's wait.
func (p *Proposer) restartReads(now time.Duration) {
	g := &p.readGatherer
	p.gatherer.restartFor(&g.calls)
	g.readers.restart()
	g.next, g.roundAt = 0, now
}

// gatheringReads returns how long the reads that are next should wait for more. A lone reader never does.
func (p *Proposer) gatheringReads(now time.Duration) time.Duration {
	g, queued := &p.readGatherer, writesIn(p.queue)
	lone := g.open == 1 && g.readers.reached(1, 2)
	if g.next == 0 || lone || queued+writesIn(p.proposed) == 0 {
		return 0
	}
	spacing := max(p.proposedAt+p.gatherer.least-now, 0)
	if g.calls.reached(queued+g.next, 2*p.policy.GatherWrites) {
		return spacing
	}
	return max(p.gatheredBy(g.roundAt, p.gatherer.longer()/2)-now, spacing) // half, since a get's swap waits too
}

// awaitingRound returns how long a batch that no read waits for should wait for those that are coming.
func (p *Proposer) awaitingRound(now time.Duration) time.Duration {
	if k := &p.recalls; len(k.next)+len(k.inRound)+len(p.keyReads.gathered) == 0 || !p.policy.Floods {
		return 0
	}
	return max(p.proposedAt+p.gatherFor()*3/2-now, 0)
}
