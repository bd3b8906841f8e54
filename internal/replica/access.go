package replica

import (
	"keyspace/internal/shardapi"
	"keyspace/internal/state"
)

// Access is what can keep clients from a shard that commits.
type Access struct {
	Gate  shardapi.Gate       `json:"gate"`
	Owned *shardapi.Ownership `json:"owned,omitempty"`
	Full  bool                `json:"full,omitempty"` // it refuses every write that adds anything
}

func (c *core) access(stats state.Stats) Access {
	return Access{Gate: stats.Gate, Owned: stats.Owned, Full: stats.Used() >= c.BudgetBytes || c.account.disks.shard().full()}
}
