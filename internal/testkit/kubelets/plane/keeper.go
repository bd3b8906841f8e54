package plane

import (
	"context"
	"syscall"
	"time"

	"example.com/keyspace.git/internal/wire/pause"
)

// What a plane counts.
const (
	// GatewaysEnded counts those that ended with no fault of the drill's.
	GatewaysEnded = "gateways that ended by themselves"
	// OutOfMemory counts the apiservers that were ended for passing Options.APIServerMemory.
	OutOfMemory = "apiservers ended for their memory"
)

const keepEvery = 200 * time.Millisecond

// keep does for the servers what their machines' kubelets and kernels would, until ctx ends.
// It ends an apiserver that has too much memory, and starts again any server that has ended and that no fault holds down.
func (p *Plane) keep(ctx context.Context) {
	for pause.For(ctx, keepEvery) {
		for _, server := range p.processes.all() {
			if server.role != Store {
				p.tend(server)
			}
		}
	}
}

func (p *Plane) tend(server *process) {
	server.mu.Lock()
	defer server.mu.Unlock()
	if server.role == APIServer && !server.run.hasEnded() && usageOf(server.run.Pid).ResidentBytes > p.options.APIServerMemory {
		p.recorder.Count(OutOfMemory, 1)
		_ = server.run.Signal(syscall.SIGKILL) // it may have ended already
		<-server.run.ended
	}
	if !server.run.hasEnded() || server.heldDown {
		return
	}
	if server.role == Gateway && !server.struck {
		p.recorder.Count(GatewaysEnded, 1)
	}
	p.recorder.Count("restarts of "+server.name, 1)
	if err := server.startLocked(); err != nil {
		p.recorder.Unchecked(server.name, err)
	}
}
