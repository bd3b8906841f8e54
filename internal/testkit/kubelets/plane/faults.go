package plane

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"example.com/keyspace.git/internal/host/adminapi"
)

// Victims names what a fault can strike. A majority is two of the shard's first three replicas.
var Victims = []string{"gateway", "apiserver", "leases-leader", "leases-router", "events-leader", "events-router", "events-majority"}

// CheckVictim says why the plane could not go on without one of the Victims.
func (o *Options) CheckVictim(victim string) error {
	switch {
	case !slices.Contains(Victims, victim):
		return fmt.Errorf("a fault cannot strike %q: choose one of %s", victim, strings.Join(Victims, ", "))
	case Role(victim) == Gateway && o.Gateways < 2, Role(victim) == APIServer && o.APIServers < 2:
		return fmt.Errorf("a fault of one %s needs at least two of them", victim)
	case strings.Contains(victim, "-") && o.Etcd != "":
		return fmt.Errorf("%s is a part of Keyspace, and the store is etcd", victim)
	}
	return nil
}

// PIDs are the processes of a victim.
type PIDs []int

// Signal sends each process a signal.
func (pids PIDs) Signal(signal syscall.Signal) (err error) {
	for _, pid := range pids {
		err = errors.Join(err, syscall.Kill(pid, signal))
	}
	return err
}

// Find returns the processes of one of the Victims.
func (p *Plane) Find(ctx context.Context, victim string) (PIDs, error) {
	name, part, ofStore := strings.Cut(victim, "-")
	if !ofStore {
		return PIDs{p.processes.of(Role(victim))[0].worker()}, nil
	}
	status, err := p.keyspaceStatus(ctx)
	if err != nil {
		return nil, err
	}
	var pids PIDs
	for _, shard := range status.Shards {
		if shard.Name == name {
			pids = partOf(shard, status.Routers, part)
		}
	}
	if len(pids) == 0 || slices.Min(pids) <= 0 {
		return nil, fmt.Errorf("the store has no running %s", victim)
	}
	return pids, nil
}

func partOf(shard adminapi.ShardStatus, routers []adminapi.RouterStatus, part string) PIDs {
	switch part {
	case "leader":
		for _, replica := range shard.Replicas {
			if replica.Role == "leader" {
				return PIDs{replica.PID}
			}
		}
	case "router":
		for _, router := range routers {
			if len(shard.Endpoints) > 0 && slices.Contains(router.Endpoints, shard.Endpoints[0]) {
				return PIDs{router.PID}
			}
		}
	case "majority":
		if len(shard.Replicas) >= 2 {
			return PIDs{shard.Replicas[0].PID, shard.Replicas[1].PID}
		}
	}
	return nil
}
