package replica

import (
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/codec"
)

// A follower tells its leader the digest of its keys every second. One that is not the leader's only brings
// the next comparison forward, so a digest by itself never costs a replica its data or the lead.
type toldDigest struct {
	from  uint64 // not sent
	epoch uint64
	state.Digest
	history state.HistoryDigest // may be left out. A release that has none ignores it
}

func (d toldDigest) append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendInt(codec.AppendUint(b, d.epoch), d.Revision), d.Sum)
	if d.history.Through == 0 {
		return b
	}
	return codec.AppendUint(codec.AppendInt(codec.AppendInt(b, d.history.From), d.history.Through), d.history.Sum)
}

func (c *comparer) tellDigest() {
	to := c.leaderToTell()
	if to.conn == nil {
		c.teller = historyTeller{} // which would keep a former store in memory
		return
	}
	history, stats := c.teller.next(to), to.store.Stats()
	to.conn.Send(frameDigest, toldDigest{0, stats.Epoch, state.Digest{Revision: stats.Revision, Sum: stats.Sum}, history}.append)
}

func (c *comparer) leaderToTell() (none listener) {
	c.mu.Lock()
	defer c.mu.Unlock()
	status := c.node.Status()
	if p := c.peers[status.Leader]; p != nil && c.role.readable {
		return listener{c.store.Load(), p.conn, status.Term}
	}
	return none
}

// hearDigest leaves the rest to the loops, since Raft's messages must not wait for the store's lock.
func (c *comparer) hearDigest(from uint64, payload []byte) {
	r := codec.NewReader(payload)
	d := toldDigest{from: from, epoch: r.Uint(), Digest: state.Digest{Revision: r.Int(), Sum: r.Uint()}}
	if r.Len() > 0 {
		d.history = state.HistoryDigest{From: r.Int(), Through: r.Int(), Sum: r.Uint()}
	}
	if r.Err() != nil {
		return
	}
	if d.offerTo(c.digests); d.history.Through != 0 {
		d.offerTo(c.histories)
	}
}

func (d toldDigest) offerTo(queue chan<- toldDigest) {
	select {
	case queue <- d:
	default:
	}
}

// doubts reports whether a digest calls for a comparison. In a dispute it shows that its sender can be hashed.
func (c *comparer) doubts(d toldDigest) bool {
	store := c.store.Load()
	stats := store.Stats()
	if stats.Dispute.Suspends(d.from) || c.suspended() || c.historyInDoubt.Load() {
		return true
	}
	if stats.Epoch != d.epoch || !store.Contradicts(d.Digest) {
		return false
	}
	c.Log.Warn("a follower's digest is not this replica's", "revision", d.Revision)
	return true
}
