package proposer

import (
	"time"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// After a Revoke has come, reads that would bar it recall the routers for this long, so that it can pass if it must come again.
const revokesWaitedFor = 2 * shardapi.LongestHold

// revokes lets a read settle Revokes alone. Other shards ask that before their own reads, so it must not wait behind a flood here.
type revokes struct {
	received, settled uint64 // counts, in which the log of earlier reigns is one more
	receivedAt        time.Duration
	passed            shardapi.Stamp // bars Revokes as recalls.passed bars all writes
}

// ReadAfterRevokes is ReadAfterWrites for Revokes alone. While none comes, it waits for no router and no write.
func (p *Proposer) ReadAfterRevokes(n *consensus.Node, now time.Duration, done func(ok bool)) {
	v := &p.recalls.revokes
	if p.serving && v.settled == v.received && now-v.receivedAt > revokesWaitedFor {
		v.passed = p.recalls.stamp(now)
		n.Confirm(done)
		return
	}
	received := v.received
	p.ReadAfterWrites(n, now, func(ok bool) {
		if ok {
			v.settled = max(v.settled, received)
		}
		done(ok)
	})
}

func (w pendingWrite) revokes() bool { return w.op == shardapi.OpLeaseRevoke }
