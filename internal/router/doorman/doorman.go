// Package doorman sends a router's clients away while another router would serve them better.
// etcd's client never leaves an endpoint that keeps its connection open, however many calls fail there.
//
// Invariant: of the routers of a port that can talk to each other, one keeps its clients. A router gives way only
// to one that reaches every Raft group of the port that it reaches itself, and one more. That order has no cycle,
// and a group that is down is missing from both sides, so it moves nobody.
//
// A router whose machine is cut off can ask nobody. It gives way unasked if it reaches no group of the port, another
// router's machine is silent, and so are most machines of the default shard. If those have really vanished, it was wrong.
// But then no apiserver works anyway, and clients only wait where they would have been refused. Silence here is a
// kernel's, which answers a dial for a process that is starved, paused or dead.
package doorman

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/trust"
)

const lookEvery = 100 * time.Millisecond

// Options configure a Doorman.
type Options struct {
	Self *topology.Router
	// Latest returns the cluster file as it is now, for where the other routers are.
	Latest func() *topology.Cluster
	// Unreached returns the Raft groups whose leaders this router does not reach.
	Unreached func() []string
	// Deserted is told, whenever a door has moved, of the Raft groups whose clients are all being sent away.
	Deserted func(groups map[string]bool)
	Trust    *trust.Store
	Log      *slog.Logger
}

// A Doorman keeps the doors of one router's ports.
type Doorman struct {
	options Options
	ports   []*port
	why     atomic.Pointer[string]
}

// A port has one door for clients on this machine, and one for the rest.
type port struct {
	topology.Port
	groups    []string
	near, far door
}

type door struct {
	*rpc.Door
	latch
}

// New returns a Doorman with no ports.
func New(o Options) *Doorman {
	d := &Doorman{options: o}
	d.why.Store(new(""))
	return d
}

// Keep adds a port that serves some Raft groups, and returns what finds a client's door. Call it before Run.
func (d *Doorman) Keep(of topology.Port, groups []string) func(*rpc.Peer) *rpc.Door {
	p := &port{Port: of, groups: groups, near: door{Door: rpc.NewDoor()}, far: door{Door: rpc.NewDoor()}}
	d.ports = append(d.ports, p)
	return func(client *rpc.Peer) *rpc.Door {
		if trust.SameMachine(client.Local, client.Remote.String()) {
			return p.near.Door
		}
		return p.far.Door
	}
}

// Why says why some clients are being sent away, or returns "" if none are.
func (d *Doorman) Why() string { return *d.why.Load() }

// Register adds the Doorman's metric.
func (d *Doorman) Register(metrics prometheus.Registerer) {
	promauto.With(metrics).NewGaugeFunc(
		prometheus.GaugeOpts{Name: "keyspace_router_sends_clients_away", Help: "1 while the router sends clients to other routers, because it cannot reach a shard."},
		func() float64 { return float64(min(len(d.Why()), 1)) })
}

// Run keeps the doors until ctx ends. It asks nobody anything while the router reaches all its groups.
func (d *Doorman) Run(ctx context.Context) {
	surveyor := newSurveyor(d.options.Self, d.options.Trust)
	defer surveyor.close()
	absent := absences{}
	for wait := lookEvery; pause.For(ctx, wait); {
		var found survey
		var file *topology.Cluster
		began, unreached := time.Now(), d.options.Unreached()
		if wait = lookEvery; len(unreached) > 0 {
			file = d.options.Latest()
			found = surveyor.survey(ctx, file)
			unreached, wait = d.options.Unreached(), surveyTime-time.Since(began)
		}
		why, passing := "", absent.passing(file, unreached, time.Now())
		for _, p := range d.ports {
			v := found.view(p, unreached)
			v.passing = passing
			for _, door := range []*door{&p.near, &p.far} {
				if door.hear(v.whyLeave(door == &p.near), began, time.Now()); len(v.unreached) == 0 {
					door.latch = latch{}
				}
				if d.move(p, door); door.why != "" {
					why = door.why
				}
			}
		}
		d.why.Store(&why)
	}
}

// deserted returns the groups that are behind a shut door, and behind no open one.
func (d *Doorman) deserted() map[string]bool {
	groups := map[string]bool{}
	for _, p := range d.ports {
		for _, group := range p.groups {
			soFar, seen := groups[group]
			groups[group] = (soFar || !seen) && p.near.Shut() && p.far.Shut()
		}
	}
	return groups
}

// move makes a door follow its latch.
func (d *Doorman) move(p *port, door *door) {
	shut := door.why != ""
	if shut == door.Shut() {
		return
	}
	door.Set(shut)
	d.options.Deserted(d.deserted())
	log := d.options.Log.With("port", p.Address, "on_this_machine", door == &p.near)
	if shut {
		log.Warn("sending clients to other routers", "cause", door.why)
	} else {
		log.Info("taking clients again")
	}
}
