package replica

import (
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/codec"
)

// A follower tells its leader the digest of its keys every second. One that is not the leader's only brings
// the next comparison forward, so a digest by itself never costs a replica its data or the lead.
type toldDigest struct {
	epoch uint64
	state.Digest
}

func (d toldDigest) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendInt(codec.AppendUint(b, d.epoch), d.Revision), d.Sum)
}

func (c *core) tellDigest() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.peers[c.node.Status().Leader]; p != nil && p.conn != nil && c.role.readable {
		stats := c.store.Load().Stats()
		p.conn.Send(frameDigest, toldDigest{stats.Epoch, state.Digest{Revision: stats.Revision, Sum: stats.Sum}}.append)
	}
}

// hearDigest leaves the rest to checkLoop, since Raft's messages must not wait for the store's lock.
func (c *core) hearDigest(payload []byte) {
	r := codec.NewReader(payload)
	if d := (toldDigest{r.Uint(), state.Digest{Revision: r.Int(), Sum: r.Uint()}}); r.Err() == nil {
		select {
		case c.digests <- d:
		default:
		}
	}
}

func (c *core) contradicts(d toldDigest) bool {
	store := c.store.Load()
	return store.Stats().Epoch == d.epoch && store.Contradicts(d.Digest)
}
