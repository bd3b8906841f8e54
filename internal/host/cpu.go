package host

import (
	"os"
	"runtime"
	"time"

	"keyspace/internal/topology"
)

// A cpuShare is how a class competes for cores. Only root may raise a
// priority, so critical processes keep theirs and the others step back.
type cpuShare struct {
	nice     int // added to the niceness that the process started with
	maxProcs int
	// slice is how long a thread asks to run at a time; 0 is the kernel's choice.
	// From Linux 6.12 on, a waking thread with a shorter slice preempts one with a longer.
	slice time.Duration
	batch bool // a waking thread never preempts another
}

func cpuShareOf(class topology.Class) cpuShare {
	switch class {
	case topology.Critical:
		return cpuShare{nice: 0, maxProcs: 4, slice: 100 * time.Microsecond}
	case topology.Bulk:
		return cpuShare{nice: 10, maxProcs: 8, batch: false}
	default:
		return cpuShare{nice: 5, maxProcs: 8}
	}
}

// takeCPUShare applies a class's share to the calling process. A machine runs
// many processes, and each would otherwise spin and collect on every core. A
// GOMAXPROCS in the environment wins.
func takeCPUShare(class topology.Class) error {
	share := cpuShareOf(class)
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(max(2, min(runtime.GOMAXPROCS(0), share.maxProcs)))
	}
	return setPriority(share)
}
