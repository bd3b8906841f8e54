package clerk

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/controller"
	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	// A decision that changes nothing is followed by a pause, which grows from the shortest to the longest.
	shortestPause = 5 * time.Millisecond
	busyPause     = 100 * time.Millisecond // the longest while something is due, in a small cluster
	longestPause  = 500 * time.Millisecond

	reportTimeout = 8 * time.Second        // a supervisor may have to stop processes first
	downTimeout   = 300 * time.Millisecond // for one that does not answer the catalog's messages either
	orderTimeout  = 10 * time.Second

	mostSteps = 10_000 // that Progress keeps
)

// control runs the controller whenever the machine leads.
func (c *Clerk) control(ctx context.Context) {
	for ctx.Err() == nil {
		c.mu.Lock()
		stirred := c.stirred
		c.mu.Unlock()
		c.holds.reprieve()
		(&reign{Clerk: c, probes: map[string]*probe{}}).run(ctx)
		select {
		case <-stirred:
		case <-ctx.Done():
		}
	}
}

// A reign is what the controller has seen since its machine began to lead.
type reign struct {
	*Clerk
	world   controller.World
	since   time.Time         // of the revision
	probes  map[string]*probe // by the router's admin address
	cutOver *atomic.Bool      // see settleSplit
}

func (r *reign) run(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.world.Machines = map[string]controller.Report{}
	for rest := time.Duration(0); ; {
		latest, err := r.awaitTurn(ctx)
		if err != nil || ctx.Err() != nil {
			return
		}
		if latest.State != r.world.State {
			r.begin(latest)
			rest, r.cutOver = 0, r.settleSplit(ctx, latest)
		}
		r.world.CutOver = r.cutOver.Load()
		d := controller.Decide(r.observe())
		r.world.Memory = d.Noted
		r.note(func(p *catalog.Progress) {
			if p.Waiting, p.Blocked = d.Waiting, d.Blocked; d.Next == nil {
				r.diagnosis = d.Diagnosis
			}
		})
		if d.Next != nil {
			if r.commit(ctx, latest, d.Next) {
				r.say(d.Step)
			}
			continue
		}
		switch {
		case r.obey(ctx, d.Orders):
			rest = shortestPause
		case d.Idle():
			rest = longestPause
		case !d.Blocked:
			rest = min(rest, busyPause+time.Duration(len(latest.Cluster.Machines))*time.Millisecond)
		}
		select {
		case <-time.After(rest):
			r.ask(ctx, d)
		case <-latest.Stale:
		case <-ctx.Done():
		}
		rest = min(rest+rest/4+shortestPause, longestPause)
	}
}

func (r *reign) begin(latest Copy) {
	first := r.world.State == nil
	r.world.State, r.world.File, r.world.Groups, r.since = latest.State, latest.Cluster, nil, time.Now()
	r.world.Editions, r.world.Shortened = nil, nil
	latest.Cluster.Kin.SetLineage(latest.Lineage.ID)
	if first && !r.Whole {
		r.Log.Info("this machine leads the catalog", "revision", latest.Revision)
	}
	r.note(func(p *catalog.Progress) {
		if p.Operation != latest.Operation.ID {
			*p, r.reign = catalog.Progress{Operation: latest.Operation.ID}, r.node.Ballot().Term
			clear(r.world.Machines) // programs may have been installed since
		}
	})
}

func (r *reign) observe() controller.World {
	r.mu.Lock()
	r.world.Contacts, r.world.Certificates = r.node.Contacts(time.Since(r.began)), maps.Clone(r.certificates)
	charts := maps.Clone(r.charts)
	r.world.Refusals = maps.Clone(r.refusals)
	r.mu.Unlock()
	r.world.Now, r.world.CheckRoom, r.world.Vitals = time.Now(), charts.checkRoom, map[string]controller.Vitals{}
	for machine, v := range charts {
		r.world.Vitals[machine] = v.Vitals
	}
	op := r.world.State.Operation
	r.world.Age, r.world.Abandoned = time.Since(r.since), op.Running() && r.holds.note(op.ID, 0)
	return r.world
}

func (r *reign) kin() *adminapi.Client {
	var silent []string
	for name, contact := range r.world.Contacts {
		if contact.Down {
			silent = append(silent, name)
		}
	}
	return r.Client.Of(r.world.State.Lineage.ID, silent)
}

func (r *reign) note(change func(*catalog.Progress)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.progress)
}

func (r *reign) say(step string) {
	if step == "" {
		return
	}
	r.Log.Info("the controller takes a step", "step", step)
	r.note(func(p *catalog.Progress) {
		if len(p.Steps) < mostSteps {
			p.Steps = append(p.Steps, step)
		}
	})
}

// obey reports whether any order was taken. The next decision repeats those that are still due.
func (r *reign) obey(ctx context.Context, orders []controller.Order) (taken bool) {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	client, errs := r.kin(), make([]error, len(orders))
	var ordering sync.WaitGroup
	for i, o := range orders {
		ordering.Go(func() { errs[i] = client.Post(ctx, o.Leader.AdminAddress, "/members", o.Step, nil) })
	}
	ordering.Wait()
	for i, o := range orders {
		if errs[i] == nil {
			r.say(o.Says)
			taken = true
		}
	}
	return taken
}

// ask gets the reports that a decision wants for the next.
func (r *reign) ask(ctx context.Context, d controller.Decision) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	r.world.Groups, r.world.Editions = map[string]roster.Report{}, map[string]shardapi.Editions{}
	for _, p := range d.Plans {
		asking.Go(func() {
			if editions, ok := r.plan(ctx, p); ok {
				mu.Lock()
				defer mu.Unlock()
				r.world.Editions[p.Shard.Name] = editions
			}
		})
	}
	client := r.kin()
	r.world.Shortened = map[string]bool{}
	for _, replica := range d.Shorten {
		asking.Go(func() {
			done := client.ShortenReplay(ctx, replica)
			mu.Lock()
			defer mu.Unlock()
			r.world.Shortened[replica.ID] = done
		})
	}
	for _, group := range d.Found {
		asking.Go(func() { foundByMajority(ctx, client, r.world.File, group) })
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(d.AskGroups))) {
		asking.Go(func() {
			_, report, _ := client.Members(ctx, r.world.File.Shard(name)) // the zero report says that it has no leader
			mu.Lock()
			defer mu.Unlock()
			r.world.Groups[name] = report
		})
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(d.AskMachines))) {
		asking.Go(func() {
			report := r.reportOf(ctx, name)
			mu.Lock()
			defer mu.Unlock()
			r.world.Machines[name] = report
		})
	}
	asking.Wait()
	r.probeRouters(ctx, d.AskRouters)
}

func (r *reign) reportOf(ctx context.Context, machine string) (report controller.Report) {
	timeout, revision := reportTimeout, r.world.State.Revision
	if contact := r.world.Contacts[machine]; contact.Down && !contact.Stranger {
		timeout = downTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	path := fmt.Sprintf("/catalog/report?lineage=%d&revision=%d&machine=%s", r.world.State.Lineage.ID, revision, machine)
	if r.Client.Get(ctx, r.world.File.Machine(machine).AdminAddress, path, &report) != nil {
		return controller.Report{Revision: revision, Silent: true}
	}
	return report
}
