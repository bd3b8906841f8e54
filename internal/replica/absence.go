package replica

import (
	"math"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/wal"
	"example.com/keyspace.git/internal/wire/codec"
)

// A commonIndex is how far every member of the group is known to have the log, or 0. A member that is away holds it back.
//
// Every replica keeps its log from there on, for as long as that is less to send than its snapshot and the log after that.
// So a follower that returns is sent only what it has missed, whoever leads by then, and the files grow by one snapshot's size at most.
// A wrong value costs disk within that bound, or a snapshot's transfer, and nothing else.
type commonIndex uint64

// exchange has a leader tell its followers, and a follower take what its leader last told it. It needs the core's lock.
func (i *commonIndex) exchange(n *consensus.Node, peers map[uint64]*peer) {
	known := commonIndex(n.HeldByAll())
	if leader := peers[n.Status().Leader]; leader != nil {
		known = leader.common
	}
	if known > 0 { // a new leader knows nothing of a member that is away
		*i = known
	}
	for _, p := range peers {
		if p.conn != nil && n.Serving() {
			p.conn.Send(frameCommonIndex, i.append)
		}
	}
}

func (i *commonIndex) append(b []byte) []byte { return codec.AppendUint(b, uint64(*i)) }

func (i *commonIndex) parse(payload []byte) {
	r := codec.NewReader(payload)
	*i = commonIndex(r.Uint())
}

// keepFrom returns the first entry that is worth keeping for a member that is away, or one past any.
func (i *commonIndex) keepFrom(log *wal.Log) uint64 {
	first, _ := log.FirstIndex() // which has no error
	held, sizes := uint64(*i), log.Sizes()
	if missed := log.BytesThrough(math.MaxUint64) - log.BytesThrough(held); held+1 < first || missed > sizes.Snapshot+sizes.SinceSnapshot {
		return math.MaxUint64
	}
	return held + 1
}
