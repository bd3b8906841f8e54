package plane

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/pause"
)

// Victims names what a fault can strike. A majority is two of the shard's first three replicas.
var Victims = []string{"gateway", "apiserver", "apiservers", "leases-leader", "leases-router", "events-leader", "events-router", "events-majority"}

// An Action is what a fault does.
type Action string

// The actions.
const (
	// Kill ends the victim at once. The store replaces its own processes, and any other stays down while the fault lasts.
	Kill Action = "kill"
	// Pause freezes the victim while the fault lasts.
	Pause Action = "pause"
	// Restart asks the victim to end, and starts it again when it has.
	Restart Action = "restart"
	// Crowd kills the first gateway, and starts it again with Options.SmallGateway as its memory from then on.
	// Once that is ready it kills the others, which stay down while the fault lasts.
	Crowd Action = "crowd"
)

// A Fault is an action on one of the Victims. The zero value is none.
type Fault struct {
	Action Action `json:"action"`
	Victim string `json:"victim"`
}

// CheckFault says why the plane could not suffer a fault.
func (o *Options) CheckFault(f Fault) error {
	switch victim := f.Victim; {
	case f == Fault{}:
	case !slices.Contains(Victims, victim):
		return fmt.Errorf("a fault cannot strike %q: choose one of %s", victim, strings.Join(Victims, ", "))
	case f.Action == Crowd && o.Gateways < 1:
		return errors.New("a small gateway needs at least one gateway")
	case f.Action != Crowd && Role(victim) == Gateway && o.Gateways < 2, Role(victim) == APIServer && o.APIServers < 2:
		return fmt.Errorf("a fault of one %s needs at least two of them", victim)
	case strings.Contains(victim, "-") && o.Etcd != "":
		return fmt.Errorf("%s is a part of Keyspace, and the store is etcd", victim)
	}
	return nil
}

// Strike begins a fault, which lasts until ctx ends.
func (p *Plane) Strike(ctx context.Context, f Fault) error {
	if strings.Contains(f.Victim, "-") {
		return p.strikeStore(ctx, f)
	}
	servers := p.processes.of(Role(strings.TrimSuffix(f.Victim, "s")))
	if f.Victim != "apiservers" && f.Action != Crowd {
		servers = servers[:1]
	}
	if f.Action == Pause {
		var workers pids
		for _, server := range servers {
			workers = append(workers, server.worker())
		}
		return workers.pause(ctx)
	}
	var err error
	for i, server := range servers {
		switch {
		case f.Action == Restart:
			err = errors.Join(err, server.end(syscall.SIGTERM, false))
		case f.Action == Crowd && i == 0:
			err = errors.Join(err, p.shrinkFirstGateway(ctx, server))
		default:
			err = errors.Join(err, server.end(syscall.SIGKILL, true))
			defer server.release()
		}
	}
	<-ctx.Done()
	return err
}

// shrinkFirstGateway returns when the gateway is ready again, or when ctx ends.
func (p *Plane) shrinkFirstGateway(ctx context.Context, gateway *process) error {
	pages, err := pagesOf(p.Gateways[0])
	if err != nil {
		return err
	}
	old := gateway.latest()
	gateway.setEnv(fmt.Sprint("GOMEMLIMIT=", p.options.SmallGateway))
	if err := gateway.end(syscall.SIGKILL, false); err != nil {
		return err
	}
	for pause.For(ctx, keepEvery) {
		if _, unready := getPage(ctx, pages, "/readyz"); unready == nil && gateway.latest() != old {
			break
		}
	}
	return nil
}

func (p *process) end(signal syscall.Signal, holdDown bool) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.struck, p.heldDown = true, holdDown
	if err := p.run.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

func (p *process) release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.heldDown = false
}

func (p *process) setEnv(env ...string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.env = env
}

type pids []int

func (all pids) signal(signal syscall.Signal) (err error) {
	for _, pid := range all {
		err = errors.Join(err, syscall.Kill(pid, signal))
	}
	return err
}

// pause freezes the processes until ctx ends.
func (all pids) pause(ctx context.Context) error {
	err := all.signal(syscall.SIGSTOP)
	<-ctx.Done()
	_ = all.signal(syscall.SIGCONT) // a supervisor may have ended one
	return err
}

func (p *Plane) strikeStore(ctx context.Context, f Fault) error {
	name, part, _ := strings.Cut(f.Victim, "-")
	status, err := p.keyspaceStatus(ctx)
	if err != nil {
		return err
	}
	var victims pids
	for _, shard := range status.Shards {
		if shard.Name == name {
			victims = partOf(shard, status.Routers, part)
		}
	}
	switch {
	case len(victims) == 0 || slices.Min(victims) <= 0:
		return fmt.Errorf("the store has no running %s", f.Victim)
	case f.Action == Pause:
		return victims.pause(ctx)
	default:
		return victims.signal(syscall.SIGKILL)
	}
}

func partOf(shard adminapi.ShardStatus, routers []adminapi.RouterStatus, part string) pids {
	switch part {
	case "leader":
		for _, replica := range shard.Replicas {
			if replica.Role == "leader" {
				return pids{replica.PID}
			}
		}
	case "router":
		for _, router := range routers {
			if len(shard.Endpoints) > 0 && slices.Contains(router.Endpoints, shard.Endpoints[0]) {
				return pids{router.PID}
			}
		}
	case "majority":
		if len(shard.Replicas) >= 2 {
			return pids{shard.Replicas[0].PID, shard.Replicas[1].PID}
		}
	}
	return nil
}
