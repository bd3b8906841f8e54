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
}

func (d toldDigest) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendInt(codec.AppendUint(b, d.epoch), d.Revision), d.Sum)
}

func (c *comparer) tellDigest() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.peers[c.node.Status().Leader]; p != nil && p.conn != nil && c.role.readable {
		stats := c.store.Load().Stats()
		p.conn.Send(frameDigest, toldDigest{0, stats.Epoch, state.Digest{Revision: stats.Revision, Sum: stats.Sum}}.append)
	}
}

// hearDigest leaves the rest to the loop, since Raft's messages must not wait for the store's lock.
func (c *comparer) hearDigest(from uint64, payload []byte) {
	r := codec.NewReader(payload)
	if d := (toldDigest{from, r.Uint(), state.Digest{Revision: r.Int(), Sum: r.Uint()}}); r.Err() == nil {
		select {
		case c.digests <- d:
		default:
		}
	}
}

// doubts reports whether a digest calls for a comparison. In a dispute it shows that its sender can be hashed.
func (c *comparer) doubts(d toldDigest) bool {
	store := c.store.Load()
	stats := store.Stats()
	if stats.Dispute.Suspends(d.from) || c.suspended() {
		return true
	}
	if stats.Epoch != d.epoch || !store.Contradicts(d.Digest) {
		return false
	}
	c.Log.Warn("a follower's digest is not this replica's", "revision", d.Revision)
	return true
}
