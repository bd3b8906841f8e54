package share

import (
	"context"
	"runtime"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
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

// anythingToProtect reports whether a machine has replicas. On one that has only routers,
// stepping back would put them behind their own clients, and make those wait in their sockets.
func anythingToProtect(processes []topology.Process) bool {
	return slices.ContainsFunc(processes, func(m topology.Process) bool { return m.Kind == topology.ReplicaKind })
}

// TakeCores has the calling process use the cores that its load needs, up to a class's limit. A machine runs
// many processes, and each would otherwise spin and collect on every core.
func TakeCores(ctx context.Context, class topology.Class) {
	threads.Govern(ctx, max(2, min(threads.Most(), class.Policy().MaxProcs)))
}

// A Priority is how far the calling process has stepped back.
type Priority struct {
	nice   int
	prompt bool // its time slices are short
}

// GiveWay lowers the priority to what a process has among its neighbours. It never raises it, which only root could.
// A critical process instead gives way more often, and so gets a core sooner.
func (p *Priority) GiveWay(self topology.Process, neighbours []topology.Process) error {
	policy := self.Class.Policy()
	if policy.Protected && !p.prompt {
		p.prompt = true
		return shortenSlices()
	}
	nice := policy.Nice
	if policy.Floods && crowded(neighbours, runtime.NumCPU()) {
		nice = crowdedNice
	}
	if self.Kind == topology.ReplicaKind && len(self.Shard.Stripes) > 0 { // every stripe waits for an ordering group, whose work no flood raises much
		nice = min(nice, topology.Normal.Policy().Nice)
	}
	if nice <= p.nice || !anythingToProtect(neighbours) {
		return nil
	}
	by := nice - p.nice
	p.nice = nice // also if it fails, which may be halfway
	return lowerPriority(by)
}
