package share

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"example.com/keyspace.git/internal/cluster/quota"
	"example.com/keyspace.git/internal/cluster/topology"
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

// Budget returns the least budget that a shard has under any of its leaders, or the sum of its stripes'.
func (sizes Sizes) Budget(c *topology.Cluster, shard *topology.Shard) (budget int64) {
	if len(shard.Stripes) > 0 {
		for _, stripe := range shard.Stripes {
			budget += sizes.Budget(c, stripe)
		}
		return budget
	}
	budget, seen := math.MaxInt64, map[Size]bool{}
	for _, r := range shard.Replicas {
		if size := sizes.of(r.Machine); !seen[size] {
			seen[size], budget = true, min(budget, Of(c, shard, size).BudgetBytes)
		}
	}
	return budget
}

// CheckFit refuses a file whose budgets leave a machine too little for its other shards.
func (sizes Sizes) CheckFit(c *topology.Cluster, machine *topology.Machine) error {
	size := sizes.of(machine)
	size.MemoryBytes = cmp.Or(machine.MemoryBytes, size.MemoryBytes)
	var set, floors float64
	var names []string
	processes := neighbours(c, machine)
	for _, m := range processes {
		switch {
		case m.Kind == topology.RouterKind:
		case m.Shard.BudgetBytes == 0:
			floors += floor(m.Shard, size) + leastHistory
		default:
			own := Of(c, m.Shard, size)
			set, names = set+float64(own.BudgetBytes+own.HistoryBytes), append(names, m.Shard.Served().Name)
		}
	}
	storable := size.storable(len(processes))
	if room := storable - min(floors, storable/2); set > room {
		return fmt.Errorf("the budgets of %s need %s on %s with their history, and its %s of memory leaves them %s",
			strings.Join(slices.Compact(names), ", "), humanize.IBytes(uint64(set)), machine.Name, humanize.IBytes(uint64(size.MemoryBytes)), humanize.IBytes(uint64(room)))
	}
	return nil
}

// CheckRoom refuses a change that adds a process to a machine, if a group there would then refuse writes. One that floods
// may do so already, and must only be able to keep what it holds. A critical one must have room to double, and so must
// any other that is there already but pods, since a newcomer may outweigh it tenfold. used has each group's bytes.
func (sizes Sizes) CheckRoom(before, after *topology.Cluster, machine string, used map[string]int64) error {
	beside := neighbours(after, after.Machine(machine))
	if len(beside) <= len(neighbours(before, before.Machine(machine))) { // it comes from the same computer
		return nil
	}
	for _, p := range beside {
		if p.Kind == topology.RouterKind {
			continue
		}
		budget, holds := sizes.Budget(after, p.Shard), used[p.Shard.Name]
		resident := before.ReplicaOn(p.ID, p.Machine.Name) != nil
		mustDouble := p.Class.Policy().Protected || resident && !p.Class.Policy().Floods && !p.Shard.HoldsStandard("pods")
		tight := holds > budget || !p.Class.Policy().Floods && quota.NewBudget(budget, false).InReserve(holds) || mustDouble && 2*holds > budget
		if tight && budget < sizes.Budget(before, before.Shard(p.Shard.Name)) {
			return fmt.Errorf("%s holds %s, and %s would leave it a budget of %s", p.Shard.Name, humanize.IBytes(uint64(holds)), machine, humanize.IBytes(uint64(budget)))
		}
	}
	return sizes.CheckFit(after, after.Machine(machine))
}

// CheckDisk refuses a file if a machine's free space is too little for all that its replicas have yet to copy. used has each group's bytes, and held those on the machine.
func CheckDisk(c *topology.Cluster, machine string, used, held map[string]int64, freeBytes int64) error {
	var needed float64
	for _, p := range c.ProcessesAt(c.Machine(machine).Host) {
		if p.Shard != nil && p.Machine.Name == machine && held[p.Shard.Name] == 0 {
			needed += float64(used[p.Shard.Name]) * diskPerByte
			if _, runs := held[p.Shard.Name]; !runs {
				needed += leastBudget
			}
		}
	}
	if needed > float64(freeBytes) {
		return fmt.Errorf("%s has %s free on its disk, and would need %s", machine, humanize.IBytes(uint64(freeBytes)), humanize.IBytes(uint64(needed)))
	}
	return nil
}

func (sizes Sizes) of(m *topology.Machine) Size { return cmp.Or(sizes[m.Name], sizes[""]) }
