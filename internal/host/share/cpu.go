package share

import (
	"context"
	"runtime"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/cpuload"
	"example.com/keyspace.git/internal/wire/threads"
)

// crowdedNice is a bulk process's on a crowded machine. Ten at the usual niceness outweigh a critical one.
const crowdedNice = 19

// crowded reports whether processes hold replicas of more than a few bulk shards, and of more than there are cores.
func crowded(processes []topology.Process, cores int) bool {
	const few = 4
	shards := map[*topology.Shard]bool{}
	for _, m := range processes {
		if m.Kind == topology.ReplicaKind && m.Class.Policy().Floods {
			shards[m.Shard] = true
		}
	}
	return len(shards) > max(few, cores)
}

func replicasOfStripes(processes []topology.Process) (n int) {
	for _, m := range processes {
		if m.Kind == topology.ReplicaKind && m.Class.Policy().Floods && m.Shard.Whole != nil {
			n++
		}
	}
	return n
}

func niceness(self topology.Process, neighbours []topology.Process, cores int) int {
	policy, replica := self.Class.Policy(), self.Kind == topology.ReplicaKind
	// Every stripe waits for an ordering group, whose work no flood raises much.
	orders := replica && len(self.Shard.Stripes) > 0
	// With only one stripe's share of the cores, a router leaves requests in its sockets, where none is refused and no quiet tenant passes.
	outnumbered := !replica && replicasOfStripes(neighbours) > cores
	switch {
	case orders || outnumbered:
		return min(policy.Nice, topology.Normal.Policy().Nice)
	case policy.Floods && crowded(neighbours, cores):
		return crowdedNice
	}
	return policy.Nice
}

// anythingToProtect reports whether a machine has replicas. On one that has only routers,
// stepping back would put them behind their own clients, and make those wait in their sockets.
func anythingToProtect(processes []topology.Process) bool {
	return slices.ContainsFunc(processes, func(m topology.Process) bool { return m.Kind == topology.ReplicaKind })
}

// TakeCores has the calling process use the cores that its load needs, up to a class's limit. A machine runs
// many processes, and each would otherwise spin and collect on every core.
func TakeCores(ctx context.Context, class topology.Class) {
	threads.Govern(ctx, max(2, min(threads.Most(), class.Policy().MaxProcs)))
	go cpuload.Watch(ctx)
}

// A Priority is how far the calling process has stepped back.
type Priority struct {
	nice   int
	prompt bool // its time slices are short
}

// GiveWay lowers the priority to what a process has among its neighbours. It never raises it, which only root could.
// A critical process instead gives way more often, and so gets a core sooner.
func (p *Priority) GiveWay(self topology.Process, neighbours []topology.Process) error {
	if self.Class.Policy().Protected && !p.prompt {
		p.prompt = true
		return shortenSlices()
	}
	nice := niceness(self, neighbours, runtime.NumCPU())
	if nice <= p.nice || !anythingToProtect(neighbours) {
		return nil
	}
	by := nice - p.nice
	p.nice = nice // also if it fails, which may be halfway
	return lowerPriority(by)
}
