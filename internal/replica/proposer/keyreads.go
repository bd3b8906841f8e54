package proposer

import (
	"slices"
	"time"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A KeyRead is a linearizable read that need settle only the writes of some keys.
type KeyRead struct {
	// Keys must not change until Done is called. An ordering group's reads have none, and stand for any key.
	Keys [][]byte
	// Reign is set if the reader is asking the followers itself.
	Reign shardapi.Reign
	// Bar, unless it is zero, turns away the writes with earlier permits for the rest of the reign: see shardapi.HoldersLate.
	Bar shardapi.Permit
	// Deferred lets the read's question to the followers wait for the next ConfirmDeferred, so that many reads share one.
	Deferred bool
	// Done is called with true once the state shows the outcome of every client's write of those keys that has been received,
	// or whose client has given up.
	Done func(outcome KeyReadOutcome, ok bool)
}

// A KeyReadOutcome is what is left to do for a KeyRead.
type KeyReadOutcome struct {
	shardapi.ReadStamp // later writes of its keys need this
	// A stripe must have run its entries through this index, or all that it holds if this is 0.
	RunThrough uint64
}

// keyReads is a leader's side of the rule at shardapi.FrameKeyRead, during one reign.
//
// Only marks keeps the answers of single keys right. Reservations decide how often a write has to be sent again.
type keyReads struct {
	marks        readMarks
	open         openKeys
	reservations reservations
	waiting      []waitingRead   // wait for reservations, oldest first
	failedSwaps  []*FailedSwap   // likewise
	gathered     []func(ok bool) // are marked, and wait for more to share a barrier with
	deferred     []func(ok bool) // are marked, need no write, and wait for ConfirmDeferred
}

type waitingRead struct {
	KeyRead
	since time.Duration
}

// Reserved reports whether a read of a key would wait for a write that is to come again.
// A batch of clients' gets should leave such a key out, so that the others do not wait.
func (p *Proposer) Reserved(key []byte) bool { return p.keyReads.reservations.cover(key) }

// ReadKeys begins a read.
func (p *Proposer) ReadKeys(n *consensus.Node, r KeyRead, now time.Duration) {
	k := &p.keyReads
	switch {
	case !p.serving || !r.Bar.IsZero() && !p.raiseBar(r.Bar):
		r.Done(KeyReadOutcome{}, false)
	case k.awaitsReservation(r):
		r.Deferred = false // the next ConfirmDeferred may come before its turn
		k.waiting = append(k.waiting, waitingRead{r, now})
	default:
		p.markRead(n, r, now)
		p.tickKeyReads(n, now)
	}
}

func (k *keyReads) awaitsReservation(r KeyRead) bool {
	if len(r.Keys) == 0 {
		return len(k.reservations.byStamp) > 0
	}
	return slices.ContainsFunc(r.Keys, k.reservations.cover)
}

// markRead shuts out the earlier writes of a read's keys that have yet to come, and has the read wait for those that have.
func (p *Proposer) markRead(n *consensus.Node, r KeyRead, now time.Duration) {
	k, stamp := &p.keyReads, shardapi.ReadStamp{History: n.Name(), Term: p.term, Stamp: p.recalls.issue(now)}
	hashes := make([]keyHash, 0, 256) // on the stack
	for _, key := range r.Keys {
		hashes = append(hashes, hashOf(key))
	}
	k.marks.markEach(hashes, stamp.Stamp)
	if len(r.Keys) == 0 {
		k.marks.markAll(stamp.Stamp)
	}
	outcome := KeyReadOutcome{ReadStamp: stamp}
	if r.Bar.IsZero() && k.open.haveRun(r.Keys) {
		outcome.RunThrough = k.open.ranIndex
	}
	done := func(ok bool) { r.Done(outcome, ok) }
	switch {
	case !p.holds() && n.Vouches(r.Reign):
		done(true)
	case outcome.RunThrough != 0 && r.Deferred:
		k.deferred = append(k.deferred, done)
	case outcome.RunThrough != 0 && p.permits != nil && p.policy.Floods && len(p.queue) > 0:
		// The stripe that asks has just sent a report, and its gets wait for that. The report's commit confirms the quorum too.
		p.queue[0].reads = append(p.queue[0].reads, done)
		p.queue[0].patientReads++
	case outcome.RunThrough != 0:
		n.ReadCommitted(done)
	case slices.ContainsFunc(p.queue, (*Batch).hasClients):
		k.gathered = append(k.gathered, p.countReads(max(len(r.Keys), 1), done))
	case p.encoding != nil: // whose writes can no longer run out of time
		p.encoding.reads = append(p.encoding.reads, done)
	case p.permits != nil:
		n.Read(done)
	default:
		k.gathered = append(k.gathered, p.countReads(max(len(r.Keys), 1), done))
	}
}

// ConfirmDeferred asks the followers once for all Deferred reads.
func (p *Proposer) ConfirmDeferred(n *consensus.Node) {
	deferred := p.keyReads.deferred
	p.keyReads.deferred = nil
	if len(deferred) == 0 {
		return
	}
	n.ReadCommitted(func(ok bool) {
		for _, done := range deferred {
			done(ok)
		}
	})
}

// ReadsAwaitAnEntry reports whether a stripe's next get by key will wait for writes that have yet to be reported.
func (p *Proposer) ReadsAwaitAnEntry() bool { return !p.tracksOpenKeys() && p.holds() }

// tracksOpenKeys is false where floods are expected. A batch of their gets nearly always has an open key, and it saves a round by waiting for the next entry.
func (p *Proposer) tracksOpenKeys() bool { return !p.policy.Floods || p.permits != nil }

// tickKeyReads lets reads go on that have waited long enough, for reservations or for each other.
func (p *Proposer) tickKeyReads(n *consensus.Node, now time.Duration) {
	k := &p.keyReads
	k.marks.age(now)
	k.reservations.expire(now)
	if k.reservations.anyClosed || len(k.waiting) > 0 && now-k.waiting[0].since >= shardapi.LongestHold {
		p.releaseReserved(n, now)
	}
	p.settleFailedSwaps(now)
	if len(k.gathered) == 0 || p.gatheringReads(now) > 0 {
		return
	}
	p.restartReads(now)
	gathered := k.gathered
	k.gathered = nil
	for _, done := range gathered {
		p.readAfterQueue(n, done)
	}
}

func (p *Proposer) releaseReserved(n *consensus.Node, now time.Duration) {
	k := &p.keyReads
	k.reservations.anyClosed = false
	k.waiting = slices.DeleteFunc(k.waiting, func(r waitingRead) bool {
		if k.awaitsReservation(r.KeyRead) {
			if now-r.since < shardapi.LongestHold {
				return false
			}
			k.reservations.closeRanges()
		}
		p.markRead(n, r.KeyRead, now)
		return true
	})
}

// dropOvertakenByKey takes out of a router's writes those that a read of one of their keys has overtaken.
func (p *Proposer) dropOvertakenByKey(received *Batch, now time.Duration) {
	k := &p.keyReads
	for i := range received.writes {
		k.marks.warm(received.writes[i].scope.keys)
	}
	received.dropSome(func(w *pendingWrite) (shardapi.Reply, bool) {
		if !w.tied {
			return shardapi.Reply{}, false
		}
		unproven := w.scope
		if k.reservations.redeem(w) {
			unproven.ranges = nil
		}
		if !k.marks.readSince(unproven, w.stamp) {
			return shardapi.Reply{}, false
		}
		stamp := p.recalls.issue(now)
		k.reservations.open(&reservation{scope: w.scope, stamp: stamp, from: w.from, until: now + min(w.reservation.For, shardapi.LongestHold)})
		return shardapi.Reply{Code: shardapi.Overtaken, Body: shardapi.Overtaking{Stamp: stamp, ByKey: true}.Append(nil)}, true
	})
}

// Stamp returns one for a beacon, which keeps the stamps of routers that read nothing ahead of the marks that are forgotten.
func (p *Proposer) Stamp(now time.Duration) shardapi.Stamp { return p.recalls.issue(now) }

// Mirrors comes before each Enqueue of a stripe that a change of stripes has made. Until the switch its keys are read from
// other groups, which keep the marks. So it takes no write from before it was last found to mirror, or first found not to.
func (p *Proposer) Mirrors(still bool, now time.Duration) {
	if !p.opened {
		p.keyReads.reservations.closeRanges()
		p.keyReads.marks.markAll(p.recalls.issue(now))
	}
	p.opened = !still
}

// end fails the reads that wait, at the end of a reign. A router probes its clients anew for the next leader, so no mark is needed.
func (k *keyReads) end() {
	for _, r := range k.waiting {
		r.Done(KeyReadOutcome{}, false)
	}
	for _, s := range k.failedSwaps {
		s.end(false)
	}
	for _, done := range slices.Concat(k.gathered, k.deferred) {
		done(false)
	}
	*k = keyReads{}
}
