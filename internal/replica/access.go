package replica

import (
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// Access is what can keep clients from a shard that commits.
type Access struct {
	MoveState     shardapi.MoveState  `json:"gate"`
	Owned         *shardapi.Ownership `json:"owned,omitempty"`
	UsedBytes     int64               `json:"used_bytes"`          // of its budget
	UnpackedBytes int64               `json:"unpacked_bytes"`      // UsedBytes, if no value were packed
	Full          bool                `json:"full,omitempty"`      // it refuses every write that adds anything
	DiskFull      bool                `json:"disk_full,omitempty"` // this replica's disk has next to no room, and can free none
}

func (c *core) access(stats state.Stats) Access {
	return Access{
		MoveState: stats.MoveState, Owned: stats.Owned, UsedBytes: stats.Used(), UnpackedBytes: stats.Unpacked(),
		DiskFull: c.gauge.full.Load(), Full: stats.Used() >= c.Share().BudgetBytes || c.account.disks.shard().full(),
	}
}
