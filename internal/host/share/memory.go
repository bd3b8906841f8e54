// Package share divides a machine's memory and cores among its processes, by their classes.
//
// A shard that has no budget in the cluster file gets a share of its most crowded machine:
//
//  1. Take 92% of the memory, less 256 MiB for each process.
//  2. Divide by 1.3, the memory that a stored byte takes, and subtract the budgets that the file sets, with their history.
//  3. Share the rest by weight. A replica of pods has 41 for its keys and 4 for its history, and a bulk one 34 and 2.
//     One of nodes or of a critical shard has 3 and 1.5, and any other 9 and 1.5. A router has 2.
package share

import (
	"cmp"
	"math"
	"slices"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"example.com/keyspace.git/internal/cluster/quota"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/state"
)

const (
	usableMemory = 0.92      // the rest is the kernel's
	processBytes = 256 << 20 // for each process's buffers and queues
	// memoryPerByte and diskPerByte are what a stored byte costs: in memory with its
	// index and the collector's headroom, and on disk with two snapshots and a log.
	memoryPerByte = 1.3
	diskPerByte   = 2.5
	bulkDisk      = 0.75 // bulk shards leave the rest of a disk to the others

	// Values that stop packing may take this part of a machine's memory beyond the budgets. With memoryPerByte, it is what usableMemory leaves.
	unpackingMemory = 1.0 / 16

	leastBudget         = 32 << 20
	leastCriticalBudget = 128 << 20 // three times the leases of 60,000 nodes
	leastNodesBudget    = 448 << 20 // 60,000 nodes
	orderBudget         = 256 << 20 // an ordering group holds only TTL leases: two million of them
	leastHistory        = 16 << 20
)

// A weight is a process's claim on memory, relative to the others on its machine.
type weight struct{ live, history float64 }

// weightOf follows the sizes in a Kubernetes cluster, where pods and a flood of events dwarf the rest.
// The stripes of a shard that meet on a machine share its weight.
func weightOf(m topology.Process) weight {
	if m.Kind == topology.RouterKind || m.Shard.Whole == nil {
		return wholeWeight(m)
	}
	w, crowd := wholeWeight(m), m.Shard.StripesPerMachine
	return weight{w.live / crowd, w.history / crowd}
}

func wholeWeight(m topology.Process) weight {
	switch {
	case m.Kind == topology.RouterKind:
		return weight{history: 2}
	case m.Class != topology.Normal:
	case m.Shard.HoldsStandard("pods"):
		return weight{41, 4}
	case m.Shard.HoldsStandard("nodes"):
		return weight{3, 1.5}
	}
	return weight{m.Class.Policy().KeysWeight, m.Class.Policy().HistoryWeight}
}

// storable returns the bytes of keys, values and history that fit beside so many processes' fixed needs.
func (size Size) storable(processes int) float64 {
	usable := float64(size.MemoryBytes) * usableMemory
	return (usable - min(float64(processes)*processBytes, usable/2)) / memoryPerByte
}

// MachineMemory returns the bytes of memory that this machine or container has.
func MachineMemory() (int64, error) {
	memory, err := memlimit.FromSystem()
	if limit, err := memlimit.FromCgroup(); err == nil { // an error means that there is no limit
		memory = min(memory, limit)
	}
	return int64(memory), err
}

// Of returns what the most crowded of a shard's machines can give it,
// since every replica must hold what the leader admits. A machine whose memory
// is not in the cluster file is taken to be like this one.
func Of(c *topology.Cluster, shard *topology.Shard, here Size) replica.Share {
	if len(shard.Stripes) > 0 {
		leases := int64(orderBudget * quota.LeaseParts)
		for _, stripe := range shard.Stripes {
			leases = min(leases, Of(c, stripe, here).BudgetBytes*int64(len(shard.Stripes))*state.LeaseBytes/state.StripeLeaseBytes)
		}
		return replica.Share{BudgetBytes: orderBudget, HistoryBytes: leastHistory, LeaseBudgetBytes: leases}
	}
	w := weightOf(shard.Replicas[0].Process())
	budget := float64(shard.BudgetBytes)
	if budget == 0 {
		budget = math.Inf(1)
		for _, r := range shard.Replicas {
			size := Size{cmp.Or(r.Machine.MemoryBytes, here.MemoryBytes), here.DiskBytes}
			// The keys of a split that is copying are still counted in their old shard.
			beside := slices.DeleteFunc(neighbours(c, r.Machine), func(m topology.Process) bool {
				return m.Shard != nil && m.Shard != shard && m.Shard.Split == topology.Copying
			})
			budget = min(budget, max(replicaBudget(beside, w, shard.Class, size), floor(shard, size)))
		}
	}
	return replica.Share{BudgetBytes: int64(budget), HistoryBytes: int64(max(budget*w.history/w.live, leastHistory)), UnpackingBytes: unpackingRoom(c, shard, here)}
}

// unpackingRoom is a shard's part of unpackingMemory, by weight, on the machine where that is least.
func unpackingRoom(c *topology.Cluster, shard *topology.Shard, here Size) int64 {
	room := math.Inf(1)
	for _, r := range shard.Replicas {
		var total float64
		for _, m := range neighbours(c, r.Machine) {
			total += weightOf(m).live
		}
		room = min(room, unpackingMemory*float64(cmp.Or(r.Machine.MemoryBytes, here.MemoryBytes))*weightOf(r.Process()).live/total)
	}
	return int64(room)
}

// floor is the budget that a shard gets however crowded its machine. The small
// shards grow with the number of nodes, and without them nothing else is of use.
func floor(shard *topology.Shard, size Size) float64 {
	switch {
	case shard.HoldsStandard("nodes"):
		return max(leastBudget, min(leastNodesBudget, float64(size.MemoryBytes)/60))
	case shard.Class.Policy().Protected:
		return leastCriticalBudget
	}
	return leastBudget
}

// neighbours lists the processes that draw on a machine's memory. Machines at
// one address are one computer, unless the file gives each its own part.
func neighbours(c *topology.Cluster, machine *topology.Machine) []topology.Process {
	return slices.DeleteFunc(c.ProcessesAt(machine.Host), func(m topology.Process) bool { return m.Machine != machine && machine.MemoryBytes > 0 })
}

// replicaBudget divides what is left of a machine, after its processes' fixed
// needs and the budgets set in the file, by weight.
func replicaBudget(processes []topology.Process, own weight, class topology.Class, size Size) float64 {
	free := size.storable(len(processes))
	var total, bulk float64
	for _, m := range processes {
		if m.Kind == topology.ReplicaKind && len(m.Shard.Stripes) > 0 {
			continue // an ordering group needs little beyond processBytes
		}
		w := weightOf(m)
		if m.Kind == topology.ReplicaKind && m.Shard.BudgetBytes > 0 {
			free -= float64(m.Shard.BudgetBytes) * (w.live + w.history) / w.live
		} else {
			total += w.live + w.history
		}
		if m.Kind == topology.ReplicaKind && m.Class.Policy().Floods {
			bulk++
		}
	}
	budget := free * own.live / total
	if class.Policy().Floods {
		return min(budget, float64(size.DiskBytes)*bulkDisk/diskPerByte/bulk)
	}
	return budget
}

// Measure returns the size of this machine, with the disk that holds dir.
func Measure(dir string) (Size, error) {
	memory, err := MachineMemory()
	if err != nil {
		return Size{}, err
	}
	var disk syscall.Statfs_t
	if err := syscall.Statfs(dir, &disk); err != nil {
		return Size{}, err
	}
	return Size{memory, int64(disk.Blocks) * int64(disk.Bsize)}, nil //nolint:unconvert // the types differ between systems
}
