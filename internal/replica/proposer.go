package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"keyspace/internal/codec"
	"keyspace/internal/consensus"
	"keyspace/internal/etcdwire"
	"keyspace/internal/shardapi"
	"keyspace/internal/state"
	"keyspace/internal/topology"
)

const (
	// A batch is proposed, once it has gathered, while fewer than eagerEntries are unapplied. Past
	// that it grows until it is full, so batches follow the load.
	eagerEntries   = 2
	maxEntries     = 64
	fullBatchBytes = 256 << 10

	// Where a commit takes long, a critical batch does not wait for one: it goes this soon after the last.
	criticalBatchEvery = 2 * time.Millisecond

	// Routers' credit keeps the queue far shorter than this.
	maxQueuedBatches = 256
	queueFullRetry   = 100 * time.Millisecond

	// An idle leader proposes an empty entry this often. It shows that the shard can commit, and moves its clock.
	probeEvery = 250 * time.Millisecond
)

// The proposer is a leader's queue of writes. The core's lock guards it.
type proposer struct {
	wake     chan struct{}
	clock    consensus.ShardClock
	gatherer gatherer

	queue     []*batch // received, oldest first
	encoding  *batch   // taken from queue, and not yet proposed
	proposed  []*batch // in the log, and not yet committed
	unapplied int      // entries proposed in this term

	proposedAt time.Duration
	lastIndex  uint64        // of the last proposal
	busyAt     time.Duration // when a write last came, or leadership changed
}

// resetProposerLocked empties the queue when leadership begins or ends. Writes that are
// already in the log get no answer: their routers will put them to the next leader.
func (c *core) resetProposerLocked() {
	p := &c.proposer
	for _, b := range p.queue {
		b.turnAway(shardapi.Reply{Code: shardapi.Resend})
	}
	p.queue, p.proposed, p.unapplied = nil, nil, 0
	p.busyAt = c.now()
	c.creditor.reset(c.self.Shard.Class, c.routers)
}

// enqueue copies the writes that a router has just sent into the queue.
func (c *core) enqueue(from *router, received *batch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := &c.proposer
	switch {
	case !c.honours(from.claim):
		from.conn.Close() // with no answer, since an earlier attempt may have run
		return
	case !c.role.serving || received.term != c.role.term:
		received.turnAway(shardapi.Reply{Code: shardapi.Resend})
		return
	case len(p.queue) >= maxQueuedBatches:
		received.turnAway(shardapi.Reply{Code: shardapi.Refused, RetryAfter: queueFullRetry})
		return
	}
	p.busyAt = c.now()
	c.creditor.received(from, received)
	if len(p.queue) == 0 || len(p.queue[len(p.queue)-1].commands) >= fullBatchBytes {
		b := newBatch()
		b.term, b.receivedAt = received.term, p.busyAt
		p.queue = append(p.queue, b)
	}
	p.queue[len(p.queue)-1].absorb(received)
	p.countWrites()
	c.wakeProposerLocked()
}

// readAfterWrites calls done(true) once the state shows the outcome of every
// write received so far. Done runs under the core's lock.
func (c *core) readAfterWrites(done func(ok bool)) {
	c.drive(func(n *consensus.Node) {
		switch p := &c.proposer; {
		case !c.role.serving || !c.role.healthy:
			done(false)
		case len(p.queue) > 0:
			last := p.queue[len(p.queue)-1]
			last.reads = append(last.reads, done)
		case p.encoding != nil:
			p.encoding.reads = append(p.encoding.reads, done)
		default:
			n.Read(done)
		}
	})
}

// vouches is the Node's answer. A leader must also have no write that is not yet in its log.
func (c *core) vouches(r shardapi.Reign) (ok bool) {
	c.drive(func(n *consensus.Node) {
		ok = c.role.healthy && len(c.proposer.queue) == 0 && c.proposer.encoding == nil && n.Vouches(r)
	})
	return ok
}

func (c *core) wakeProposerLocked() {
	if c.proposer.encoding == nil && c.proposalDueLocked() {
		signal(c.proposer.wake)
	}
}

func (c *core) proposalDueLocked() bool {
	switch p := &c.proposer; {
	case !c.node.Accepting():
		return false
	case len(p.queue) > 0:
		overdue := c.self.Shard.Class == topology.Critical && p.unapplied < maxEntries/4 && c.now()-p.proposedAt >= criticalBatchEvery
		full := p.unapplied < maxEntries && len(p.queue[0].commands) >= fullBatchBytes
		return full || (p.unapplied+c.stripe.awaitedLocked() < eagerEntries || overdue) && !p.gathering(c.self.Shard.Class.Policy(), c.now())
	default:
		return p.unapplied == 0 && (!c.role.serving || c.now()-p.proposedAt >= probeEvery || c.store.Load().Behind())
	}
}

func (c *core) proposeLoop() {
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-c.proposer.wake:
			c.proposeNext()
		case <-c.proposer.gatherer.timer.C:
			c.proposeNext()
		}
	}
}

// proposeNext proposes one batch. It compresses outside the lock.
func (c *core) proposeNext() {
	b, stamp, own := c.takeBatch()
	if b == nil {
		return
	}
	b.dropAbandoned(c.now())
	if own.Op != 0 {
		b.add(nil, shardapi.WriteRequest{Term: b.term, Command: own})
	}
	c.learner.count(len(b.writes))
	entry := state.EncodeEntry(stamp, b.commands)
	if c.stripe != nil {
		entry = c.stripe.wrap(entry, b)
	}

	c.drive(func(n *consensus.Node) {
		p := &c.proposer
		p.encoding = nil
		if !n.Serving() || n.Term() != b.term {
			b.turnAway(shardapi.Reply{Code: shardapi.Resend})
			return
		}
		n.SetIdle(c.idleLocked())
		var err error
		if b.index, err = n.Propose(entry); err != nil {
			p.queue = slices.Insert(p.queue, 0, b) // a handover has begun, and may yet be called off
			return
		}
		b.proposedAt = c.now()
		p.proposed = append(p.proposed, b)
		p.unapplied++
		p.lastIndex = b.index
		for _, done := range b.reads {
			n.Read(done)
		}
	})
}

// takeBatch returns the batch that is due, or nil, with its time and any command that the leader adds to it.
func (c *core) takeBatch() (b *batch, stamp time.Duration, own shardapi.Command) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.proposalDueLocked() {
		return nil, 0, own
	}
	p, now := &c.proposer, c.now()
	if len(p.queue) > 0 {
		b = p.queue[0]
		p.queue = slices.Delete(p.queue, 0, 1)
	} else {
		b = newBatch()
		b.term, b.receivedAt = c.node.Term(), now
	}
	p.encoding, p.proposedAt = b, now
	p.gatherer.tookBatch()

	if !c.role.serving {
		// The time puts the new revisions past those of an earlier restore from the same backup.
		own = shardapi.Command{Op: shardapi.OpNewEpoch, Body: codec.AppendUint(nil, max(c.node.Status().Epoch, uint64(time.Now().Unix())))}
	} else if c.store.Load().Stats().Owned == nil {
		own = c.firstOwnership()
	} else if revision := c.compactTo.Swap(0); revision != 0 {
		own = shardapi.Command{Op: shardapi.OpCompact, Body: etcdwire.AppendInt(nil, 1, revision)}
	} else if d := c.learner.learned.Swap(nil); d != nil {
		own = shardapi.Command{Op: shardapi.OpAddDictionary, Body: d.Bytes()}
	}
	return b, p.clock.Stamp(now), own
}

// supersedes reports whether a message only tells a follower of a commit, as the entry that is about to be
// proposed will too. On a busy shard, such messages and their answers would be half of all packets.
//
// Raft sends the same empty append to find out what a follower has lost, and repeats it with every
// heartbeat. So only the first message to name each commit index is held back.
func (p *proposer) supersedes(to *peer, m *raftpb.Message) bool {
	if m.GetType() != raftpb.MsgApp || m.GetCommit() <= to.namedCommit {
		return false
	}
	to.namedCommit = m.GetCommit()
	return len(m.GetEntries()) == 0 && m.GetIndex() == p.lastIndex && (len(p.queue) > 0 || p.encoding != nil)
}

// committed returns, for each entry, the batch that awaits its answers, or nil.
func (p *proposer) committed(entries []*raftpb.Entry, now time.Duration) []*batch {
	batches := make([]*batch, len(entries))
	for i, e := range entries {
		if len(p.proposed) > 0 && p.proposed[0].index == e.GetIndex() && p.proposed[0].term == e.GetTerm() {
			batches[i] = p.proposed[0]
			batches[i].committedAt = now
			p.proposed = slices.Delete(p.proposed, 0, 1)
		}
	}
	return batches
}

// appliedLocked makes room for another entry, and lets the credit learn from this one.
func (c *core) appliedLocked(b *batch) {
	if p := &c.proposer; b.term == c.role.term && p.unapplied > 0 {
		if p.unapplied--; c.stripe == nil {
			c.deliveredLocked(b)
		}
	}
	b.release()
}

func (c *core) deliveredLocked(b *batch) {
	now := c.now()
	c.creditor.applied(b, now, c.routers)
	c.metrics.commit.Observe((now - b.receivedAt).Seconds())
}
