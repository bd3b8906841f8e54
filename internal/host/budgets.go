package host

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/dustin/go-humanize"

	"keyspace/internal/topology"
)

// A Size is what a machine has measured of itself.
type Size struct {
	MemoryBytes int64 `json:"memory_bytes"`
	DiskBytes   int64 `json:"disk_bytes"`
}

// Sizes has the machines' sizes by name. The cluster file's `memory` comes before
// it, and a machine that neither gives is taken to be like the entry for "".
type Sizes map[string]Size

// LikeThisMachine returns Sizes in which every machine has this one's memory, and a disk that limits nothing.
func LikeThisMachine() (Sizes, error) {
	memory, err := MachineMemory()
	return Sizes{"": {memory, math.MaxInt64}}, err
}

func (sizes Sizes) of(m *topology.Machine) capacity {
	size := cmp.Or(sizes[m.Name], sizes[""])
	return capacity{float64(size.MemoryBytes), float64(size.DiskBytes)}
}

// Budget returns the least budget that a shard has under any of its leaders, or the sum of its stripes'.
func (sizes Sizes) Budget(c *topology.Cluster, shard *topology.Shard) (budget int64) {
	if len(shard.Stripes) > 0 {
		for _, stripe := range shard.Stripes {
			budget += sizes.Budget(c, stripe)
		}
		return budget
	}
	budget, seen := math.MaxInt64, map[capacity]bool{}
	for _, r := range shard.Replicas {
		if size := sizes.of(r.Machine); !seen[size] {
			seen[size], budget = true, min(budget, shardShare(c, shard, size).BudgetBytes)
		}
	}
	return budget
}

// CheckFit refuses a file whose budgets leave a machine too little for its other shards.
func (sizes Sizes) CheckFit(c *topology.Cluster, machine *topology.Machine) error {
	size := sizes.of(machine)
	size.memoryBytes = cmp.Or(float64(machine.MemoryBytes), size.memoryBytes)
	var set, floors float64
	var names []string
	processes := neighbours(c, machine)
	for _, m := range processes {
		switch {
		case m.kind == Router:
		case m.shard.BudgetBytes == 0:
			floors += floor(m.shard, size) + leastHistory
		default:
			share := shardShare(c, m.shard, size)
			set, names = set+float64(share.BudgetBytes+share.HistoryBytes), append(names, m.shard.Resource)
		}
	}
	storable := size.storable(len(processes))
	if room := storable - min(floors, storable/2); set > room {
		return fmt.Errorf("the budgets of %s need %s on %s with their history, and its %s of memory leaves them %s",
			abridge(slices.Compact(names), false), humanize.IBytes(uint64(set)), machine.Name, humanize.IBytes(uint64(size.memoryBytes)), humanize.IBytes(uint64(room)))
	}
	return nil
}
