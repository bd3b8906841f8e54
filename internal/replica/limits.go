package replica

import "example.com/keyspace.git/internal/replica/state"

// mostUnpackedBytes is what one write may compare or sort by. Every replica unpacks that, in some tens of milliseconds, while all other writes wait.
const mostUnpackedBytes = 32 << 20

// writeLimits returns those of the entries that this replica proposes. Only the state can enforce them:
// before the log a write's cost is an estimate, and the writes ahead of it may change it.
func (c *core) writeLimits() state.Limits {
	limits := state.Limits{ValueBytes: mostUnpackedBytes}
	if c.self.Shard.Class.Policy().RationsWork {
		limits.ReplyBytes = max(mostCriticalReplyBytes, 2*int64(c.Cluster.MaxRequestBytes))
	}
	return limits
}
