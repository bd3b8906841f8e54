package clerk

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/cluster/controller"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	probeTimeout = time.Second
	probeEvery   = 2 * time.Second
	countTimeout = 15 * time.Second // for a supervisor to go through every socket of a busy machine
)

// A probe keeps looking at one router, apart from the controller's rounds, which a dead machine would hold up.
type probe struct {
	stop   context.CancelFunc
	latest atomic.Pointer[controller.RouterReport]
}

// probeRouters keeps a probe on each of some routers and no other, and gives the world what they have found.
func (r *reign) probeRouters(ctx context.Context, routers []*topology.Router) {
	unwanted, voters := maps.Clone(r.probes), r.world.State.Seats()
	r.world.Routers = map[string]controller.RouterReport{}
	for _, router := range routers {
		p, file := r.probes[router.AdminAddress], r.world.File
		if delete(unwanted, router.AdminAddress); p == nil {
			probing, stop := context.WithCancel(ctx)
			p = &probe{stop: stop}
			r.probes[router.AdminAddress] = p
			r.tasks.Go(func() {
				for again := true; again; again = pause.For(probing, probeEvery) {
					up := r.isFound(probing, file, voters, router)
					p.latest.Store(&controller.RouterReport{Up: up, HasClients: up && r.hasClients(probing, router)})
				}
			})
		}
		if report := p.latest.Load(); report != nil {
			r.world.Routers[router.AdminAddress] = *report
		}
	}
	for address, p := range unwanted {
		p.stop()
		delete(r.probes, address)
	}
}

// isFound asks the voters too, since clients may reach a machine that the leader does not.
func (c *Clerk) isFound(ctx context.Context, file *topology.Cluster, voters []string, router *topology.Router) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var found atomic.Bool
	var asking sync.WaitGroup
	ask := func(address, path string) {
		asking.Go(func() {
			if c.Client.Get(ctx, address, path, nil) == nil {
				found.Store(true)
				cancel()
			}
		})
	}
	ask(router.AdminAddress, "/livez")
	for _, name := range voters {
		if m := file.Machine(name); m != nil && name != c.Machine {
			ask(m.AdminAddress, "/catalog/router?"+url.Values{"id": {router.ID}, "machine": {router.Machine.Name}}.Encode())
		}
	}
	asking.Wait()
	return found.Load()
}

// serveProbe succeeds if the router with ?id= answers on ?machine=.
func (c *Clerk) serveProbe(r *http.Request) (any, error) {
	ctx, cancel := context.WithTimeout(r.Context(), probeTimeout)
	defer cancel()
	if file := c.Copy().Cluster; file != nil {
		if router := file.Router(r.FormValue("id")); router != nil && router.Machine.Name == r.FormValue("machine") {
			return nil, c.Client.Get(ctx, router.AdminAddress, "/livez", nil)
		}
	}
	return nil, errors.New("this machine knows of no such router")
}

func (c *Clerk) hasClients(ctx context.Context, router *topology.Router) bool {
	ctx, cancel := context.WithTimeout(ctx, countTimeout)
	defer cancel()
	var open adminapi.Connections
	_ = c.Client.Get(ctx, router.Machine.AdminAddress, "/connections", &open) // none, if it does not say
	return slices.ContainsFunc(router.Ports, func(p topology.Port) bool { return len(open[p.Address]) > 0 })
}
