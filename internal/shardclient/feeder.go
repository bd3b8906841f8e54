package shardclient

import (
	"sync/atomic"

	"keyspace/internal/shardapi"
)

// A feeder is the choice of a replica to stream a bulk shard's changes from. A flood's feed is
// as large as its log, which the leader already sends to every follower, so followers come first.
// The choice stays while it keeps up. It then passes to the next follower, and last to the leader.
// A leader on this machine is always the choice: it costs no network, and waits for no one disk.
type feeder struct{ turn atomic.Uint64 }

// pick returns the replica to ask, or nil.
func (f *feeder) pick(r *routes) *replica {
	if i := f.turn.Load() % uint64(len(r.followers)+1); r.leaderRemote && i < uint64(len(r.followers)) {
		return r.followers[i]
	}
	return r.fallback
}

// judge takes the reply that ended a stream. It is late if the replica, or the path from it,
// has not reached what the leader's beacon before last told of.
func (f *feeder) judge(r *routes, reply shardapi.Reply) {
	if reply.Code == shardapi.Resend || reply.Code == shardapi.OK && reply.Revision < r.earlierRevision {
		f.turn.Add(1)
	}
}
