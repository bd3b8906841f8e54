// Package proposer is a leader's side of a write: it gathers routers' writes into batches, says
// when each goes into the log, answers them, and tells each router how much it may send.
//
// A Proposer takes the time as an input, has no goroutines, and needs the lock of the Node that it
// proposes to. Between Take and Propose a Batch is its caller's alone, so that it can be encoded outside that lock.
package proposer

import (
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/wire/cpuload"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	// A batch is proposed, once it has gathered, while fewer than eagerEntries are unapplied. Past that it grows
	// until its bytes cost more than a commit does. An entry passes a dozen stages whole, so large ones must overlap.
	eagerEntries    = 2
	largeBatchBytes = 64 << 10
	maxEntries      = 64
	fullBatchBytes  = 256 << 10

	// Routers' credit keeps the queue far shorter than this.
	maxQueuedBatches = 256

	// An idle leader proposes an empty entry this often. It shows that the shard can commit, and moves its clock.
	probeEvery = 250 * time.Millisecond

	idleAfter = time.Second // with no write
	// A stripe whose batches have so many writes is loaded.
	loadedWrites = 64
)

// Crowded is the answer to a write for which a leader has no room.
var Crowded = shardapi.Reply{Code: shardapi.Refused, RetryAfter: 100 * time.Millisecond}

// A Proposer is a replica's queue of writes.
type Proposer struct {
	// LinkQueue is admission.Credit's. Set it before the first SetRole.
	LinkQueue func() time.Duration

	policy         *topology.ClassPolicy
	stripes        int // of its shard, or 1
	orderedStripes int // those whose reports it takes, if it is an ordering group's
	term           uint64
	serving        bool

	queue        []*Batch     // received, oldest first
	encoding     *Batch       // taken from queue, and not yet proposed
	proposed     []*Batch     // in the log, and not yet committed
	unapplied    int          // entries proposed in this term
	growth       atomic.Int64 // of the batches of this reign that have yet to be delivered
	gatherer     gatherer
	readGatherer readGatherer
	creditor     creditor
	recalls      recalls
	keyReads     keyReads
	stageTimes   StageTimes
	overtaken    atomic.Int64
	opened       bool            // see Mirrors
	permits      *permits        // nil unless it orders a striped shard
	floor        shardapi.Permit // no write with an earlier permit enters the queue
	barred       shardapi.Permit // likewise, but only during this reign

	proposedAt  time.Duration
	busyAt      time.Duration     // when a write last came, or leadership changed
	loadedAt    time.Duration     // when a batch last had loadedWrites, or leadership changed
	lastIndex   uint64            // of the last proposal
	namedCommit map[uint64]uint64 // the highest commit index in an append to each peer
}

// New returns the Proposer of a replica that does not lead.
func New(policy *topology.ClassPolicy) *Proposer {
	p := &Proposer{policy: policy, namedCommit: map[uint64]uint64{}, gatherer: gatherer{shortage: cpuload.Full}}
	p.Stripe(1)
	return p
}

// Stripe makes a new Proposer that of one of so many stripes.
func (p *Proposer) Stripe(of int) {
	if p.stripes = of; p.policy.Floods {
		p.gatherer.longest = min(time.Duration(of)*p.policy.GatherFor, longestGathering) - p.policy.GatherFor
	}
	p.creditor = p.newCreditor()
}

// SetRole empties the queue if leadership has begun or ended. Writes that are
// already in the log get no answer: their routers will put them to the next leader.
func (p *Proposer) SetRole(term uint64, serving bool, now time.Duration) {
	if term == p.term && serving == p.serving {
		return
	}
	for _, b := range p.queue {
		b.turnAway(shardapi.Reply{Code: shardapi.Resend})
	}
	p.recalls.end()
	p.keyReads.end()
	p.barred = shardapi.Permit{}
	p.restartReads(now)
	p.term, p.serving, p.busyAt, p.loadedAt = term, serving, now, now
	p.queue, p.proposed, p.unapplied = nil, nil, 0
	p.creditor = p.newCreditor()
	if p.growth.Store(0); p.permits != nil {
		p.beginPermits(now)
	}
}

// Enqueue takes the writes that a router has just sent, or turns them away. It leaves received empty.
func (p *Proposer) Enqueue(from *Router, received *Batch, now time.Duration) {
	defer received.Reset()
	switch {
	case !p.serving || received.term != p.term:
		received.turnAway(shardapi.Reply{Code: shardapi.Resend})
		return
	case len(p.queue) >= maxQueuedBatches:
		received.turnAway(Crowded)
		return
	}
	if !from.Dozes.Load() {
		p.busyAt = now
	}
	came := received.Len()
	p.dropVoid(received)
	p.recalls.admit(from, received, now)
	p.dropOvertakenByKey(received, now)
	p.overtaken.Add(int64(came - received.Len()))
	if received.Len() == 0 {
		return
	}
	if received.SettlesFailedSwaps {
		arrived := p.recalls.issue(now)
		for i := range received.writes {
			received.writes[i].arrived = arrived
		}
	}
	p.creditor.received(from, received, now)
	p.growth.Add(received.Growth)
	last := p.lastBatch(now)
	last.absorb(received, now)
	if trip := received.demand.RoundTrip; trip > 0 {
		p.stageTimes.RoundTrip.add(trip, 1)
	}
	if p.tracksOpenKeys() {
		last.takenThrough = p.keyReads.open.take(received)
	}
	p.countCalls()
}

// Overtaken returns how many writes it has sent back to their routers because a read had come first. It is safe for concurrent use.
func (p *Proposer) Overtaken() int64 { return p.overtaken.Load() }

// lastBatch returns the batch at the end of the queue, which has room.
func (p *Proposer) lastBatch(now time.Duration) *Batch {
	if len(p.queue) == 0 || p.queue[len(p.queue)-1].Full() {
		p.queue = append(p.queue, newBatch(p.term, now))
	}
	return p.queue[len(p.queue)-1]
}

// readAfterQueue calls done(true) once the state shows the outcome of every write received so far.
func (p *Proposer) readAfterQueue(n *consensus.Node, done func(ok bool)) {
	switch {
	case len(p.queue) > 0:
		last := p.queue[len(p.queue)-1]
		last.reads = append(last.reads, done)
	case p.encoding != nil:
		p.encoding.reads = append(p.encoding.reads, done)
	default:
		n.Read(done)
	}
}

func (p *Proposer) holds() bool { return len(p.queue) > 0 || p.encoding != nil }

// Growth sums that of the writes which have been taken and have not run. It needs no lock.
func (p *Proposer) Growth() int64 { return p.growth.Load() }

// Idle reports whether the group may beat slowly, since no write has come for a while.
// One of a flood's many stripes may while its batches are small. Beats would else cost it as much as its writes do.
func (p *Proposer) Idle(now time.Duration) bool {
	return now-p.busyAt > idleAfter || p.policy.Wide(p.stripes) && now-p.loadedAt > idleAfter
}

// Pressure is what the state machine contributes to deciding when the next entry is due.
type Pressure struct {
	Behind func() bool // it has work of its own that needs entries
	Unrun  int         // entries that a stripe holds. Its batches grow while they wait to be ordered
}

// Due begins a round of reads if that has gathered, and reports whether Take may be called.
// If a batch or a round is only waiting to gather more, wait says for how long.
func (p *Proposer) Due(n *consensus.Node, state Pressure, now time.Duration) (due bool, wait time.Duration) {
	if len(p.recalls.next)+len(p.recalls.inRound)+len(p.keyReads.gathered)+len(p.keyReads.waiting)+len(p.keyReads.failedSwaps) > 0 {
		p.Tick(n, now)
	}
	due, wait = p.entryDue(n, state, now)
	for _, reads := range [...]time.Duration{p.gatheringReads(now), p.recalls.awaitingRouters(now)} {
		if !due && reads > 0 && (wait == 0 || reads < wait) {
			wait = reads
		}
	}
	return due, wait
}

func (p *Proposer) entryDue(n *consensus.Node, state Pressure, now time.Duration) (due bool, wait time.Duration) {
	since := now - p.proposedAt
	switch {
	case p.encoding != nil || !n.Accepting():
		return false, 0
	case len(p.queue) == 0:
		return p.unapplied == 0 && (!p.serving || since >= probeEvery || state.Behind()), 0
	case p.unapplied < maxEntries && p.queue[0].Full():
		return true, 0
	}
	eager := p.unapplied+state.Unrun < eagerEntries || p.unapplied < eagerEntries && since >= probeEvery
	overdue := p.policy.BatchEvery > 0 && since >= p.policy.BatchEvery || len(p.queue[0].commands) >= largeBatchBytes
	if !eager && (!overdue || p.unapplied >= maxEntries/4) {
		return false, 0
	}
	wait = p.gathering(now)
	return wait == 0, wait
}

// Take returns the batch that is due. The caller must encode it, and call Propose.
func (p *Proposer) Take(n *consensus.Node, now time.Duration) *Batch {
	if len(p.queue) > 0 {
		p.encoding = p.queue[0]
		p.queue = slices.Delete(p.queue, 0, 1)
	} else {
		p.encoding = newBatch(n.Term(), now)
	}
	if p.proposedAt = now; p.encoding.Len() >= loadedWrites || len(p.encoding.commands) >= largeBatchBytes {
		p.loadedAt = now
	}
	p.gatherer.tookBatch()
	return p.encoding
}

// Propose appends the entry that was made of the batch from Take.
func (p *Proposer) Propose(n *consensus.Node, entry []byte, now time.Duration) {
	b := p.encoding
	p.encoding = nil
	if !n.Serving() || n.Term() != b.term {
		b.turnAway(shardapi.Reply{Code: shardapi.Resend})
		return
	}
	n.SetIdle(p.Idle(now))
	var err error
	if b.index, err = n.Propose(entry); err != nil {
		p.queue = slices.Insert(p.queue, 0, b) // a handover has begun, and may yet be called off
		return
	}
	b.proposedAt = now
	p.proposed = append(p.proposed, b)
	p.unapplied++
	p.lastIndex = b.index
	for _, done := range b.reads {
		n.ReadWithProposal(done)
	}
}

// Supersedes reports whether a message only tells a follower of a commit, as the entry that is about to be
// proposed will too. On a busy shard, such messages and their answers would be half of all packets.
func (p *Proposer) Supersedes(to uint64, m *raftpb.Message) bool {
	return p.OnlyCommits(to, m) && p.holds()
}

// OnlyCommits reports whether a message only tells a follower of a commit, and so may be held back.
//
// Raft sends the same empty append to find out what a follower has lost, and repeats it with every
// heartbeat. So only the first message to name each commit index counts.
func (p *Proposer) OnlyCommits(to uint64, m *raftpb.Message) bool {
	if m.GetType() != raftpb.MsgApp || m.GetCommit() <= p.namedCommit[to] {
		return false
	}
	p.namedCommit[to] = m.GetCommit()
	return len(m.GetEntries()) == 0 && m.GetIndex() == p.lastIndex
}

// Committed returns, for each entry, the batch that awaits its answers, or nil.
func (p *Proposer) Committed(entries []*raftpb.Entry, now time.Duration) []*Batch {
	batches := make([]*Batch, len(entries))
	for i, e := range entries {
		if len(p.proposed) > 0 && p.proposed[0].index == e.GetIndex() && p.proposed[0].term == e.GetTerm() {
			batches[i] = p.proposed[0]
			batches[i].committedAt = now
			if p.recalls.commits.add(now - batches[i].proposedAt); p.stripes == 1 && p.permits == nil { // a striped write waits for two commits
				p.gatherer.noteCommit(now-batches[i].proposedAt, p.policy)
			}
			p.proposed = slices.Delete(p.proposed, 0, 1)
		}
	}
	return batches
}

// Applied makes room for another entry. The batch must not be used again.
func (p *Proposer) Applied(b *Batch) {
	if b.term == p.term && p.unapplied > 0 {
		p.unapplied--
	}
	b.release()
}

// Delivered lets the credit learn from a batch that has been answered, and returns how long the leader had it.
func (p *Proposer) Delivered(b *Batch, now time.Duration) time.Duration {
	if b.term == p.term && p.serving {
		p.creditor.delivered(b, now)
		p.stageTimes.delivered(b, now)
		p.keyReads.open.delivered(b)
		p.growth.Store(max(p.growth.Load()-b.Growth, 0))
	}
	p.takeFailedSwaps(b, now)
	return now - b.receivedAt
}
