package share

import (
	"os"
	"runtime"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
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

// TakeCPU applies a class's share to the calling process. A machine runs
// many processes, and each would otherwise spin and collect on every core. A
// GOMAXPROCS in the environment wins.
func TakeCPU(class topology.Class, neighbours []topology.Process) error {
	policy := class.Policy()
	nice := policy.Nice
	if policy.Floods && crowded(neighbours, runtime.NumCPU()) {
		nice = crowdedNice
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(max(2, min(runtime.GOMAXPROCS(0), policy.MaxProcs)))
	}
	if nice == 0 || !anythingToProtect(neighbours) {
		return nil
	}
	return lowerPriority(nice)
}
