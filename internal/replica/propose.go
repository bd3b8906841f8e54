package replica

import (
	"time"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/proposer"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// proposals drives a replica's Proposer. The core's lock guards all but wake.
type proposals struct {
	*proposer.Proposer
	clock   consensus.ShardClock
	wake    chan struct{}
	alarm   *time.Timer // for a batch that is gathering
	alarmAt time.Duration

	calledOffIn uint64 // the last term in which callOffLocked was due
}

func newProposals(p *proposer.Proposer) proposals {
	return proposals{Proposer: p, wake: make(chan struct{}, 1), alarm: time.NewTimer(0)}
}

// enqueue passes on the writes that a router has just sent, and empties received.
func (c *core) enqueue(from *router, received *proposer.Batch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.honours(from.claim) {
		from.conn.Close() // with no answer, since an earlier attempt may have run
		received.Reset()
		return
	}
	if c.stripe != nil { // one void write would have its whole entry skipped
		c.proposer.Void(c.stripe.progress().Floor())
	}
	if c.stripe != nil && c.self.Shard.Edition.Number > 0 {
		c.proposer.Mirrors(c.stripe.mirrors(), c.now())
	}
	if from.Dozes.Load() {
		from.queueBeacon(c.beaconLocked(c.now()))
	}
	received.SettlesFailedSwaps = c.stripe == nil && from.conn.Version >= version.KeyReads && c.settlesByKey()
	c.proposer.Enqueue(&from.Router, received, c.now())
	c.wakeProposerLocked()
}

// readAfterWrites calls done(true) once the state shows the outcome of every
// write that has been received, or whose client has given up. Done runs under the core's lock.
func (c *core) readAfterWrites(calls int, done func(ok bool)) {
	c.drive(func(n *consensus.Node) {
		if c.role.healthy {
			c.proposer.ReadAfterWrites(n, calls, c.now(), done)
		} else {
			done(false)
		}
	})
}

func (c *core) vouches(r shardapi.Reign) (ok bool) {
	c.drive(func(n *consensus.Node) { ok = c.role.healthy && c.proposer.Vouches(n, r, c.now()) })
	return ok
}

func (c *core) wakeProposerLocked() {
	if c.proposalDueLocked() {
		signal(c.proposer.wake)
	}
}

func (c *core) proposalDueLocked() bool {
	p, now := &c.proposer, c.now()
	pressure := proposer.Pressure{Behind: func() bool { return c.store.Load().Behind() || c.comparer.unsent.Load() != nil }}
	if c.stripe != nil {
		pressure.Unrun = int(c.stripe.unrun.Load())
	}
	due, wait := p.Due(c.node, pressure, now)
	if wait > 0 && p.alarmAt != now+wait {
		p.alarmAt = now + wait
		p.alarm.Reset(wait)
	} else if due && p.alarmAt > now {
		p.alarmAt = 0
		p.alarm.Stop()
	}
	return due
}

func (c *core) proposeLoop() {
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-c.proposer.wake:
		case <-c.proposer.alarm.C:
		}
		c.proposeNext()
	}
}

// proposeNext proposes one batch, if one is due. It encodes outside the lock.
func (c *core) proposeNext() {
	c.mu.Lock()
	if !c.proposalDueLocked() {
		c.mu.Unlock()
		return
	}
	b, stamp, own := c.proposer.Take(c.node, c.now()), c.proposer.clock.Stamp(c.now()), c.ownCommandLocked()
	if b.Len() > 0 {
		c.setStripedWaitsLocked()
	}
	c.mu.Unlock()

	entry := c.writeLimits().EncodeEntry(stamp, b.Commands(own, c.now()))
	if c.learner.count(b.Len(), len(entry)); c.stripe != nil {
		entry = c.stripe.noter.Note(c.store.Load(), entry, b.Leases())
	}
	entry = c.versions.stamp(entry, c.store.Load().Stats().Version)
	if c.stripe != nil {
		entry = c.stripe.wrap(entry, b)
	}
	c.drive(func(n *consensus.Node) { c.proposer.Propose(n, entry, c.now()) })
}

// ownCommandLocked returns what the leader adds to its next entry, if anything.
func (c *core) ownCommandLocked() shardapi.Command {
	if !c.role.serving {
		command, due := c.callOffLocked()
		if due {
			return command
		}
		// The time puts the new revisions past those of an earlier restore from the same backup.
		status := c.node.Status()
		epoch := codec.AppendUint(nil, max(status.Epoch, uint64(time.Now().Unix())))
		return shardapi.Command{Op: shardapi.OpNewEpoch, Body: codec.AppendInt(codec.AppendBool(epoch, status.Recovered()), c.sureIn(status.Epoch))}
	}
	if c.store.Load().Stats().Owned == nil {
		return c.firstOwnership()
	}
	if command := c.comparer.unsent.Swap(nil); command != nil {
		return *command
	}
	if c.store.Load().Stats().Sealed {
		return shardapi.Command{Op: shardapi.OpLiftSeals}
	}
	if due := c.compactTo.take(); due.Revision != 0 && !c.role.suspended {
		return shardapi.Command{Op: shardapi.OpCompact, Body: due.Body()}
	}
	if command := c.sweeper.unsent.Swap(nil); command != nil {
		return *command
	}
	if d := c.learner.learned.Swap(nil); d != nil {
		return shardapi.Command{Op: shardapi.OpAddDictionary, Body: d.Bytes()}
	}
	return shardapi.Command{}
}

func (c *core) deliveredLocked(b *proposer.Batch) {
	c.metrics.commit.Observe(c.proposer.Delivered(b, c.now()).Seconds())
}
