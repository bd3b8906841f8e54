// Package actor holds the simulated clients of a control plane: node agents,
// controllers and crash-looping pods. Each offers load on a schedule that the
// store's answers cannot slow, and checks every answer that it gets.
//
// The actors of one process share an Env. Actors that must not disturb each
// other go in different processes.
package actor

import (
	"context"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/testkit/drill/client"
	"example.com/keyspace.git/internal/testkit/drill/objects"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
)

// An Actor goes through three phases. The context is the same in each, and ends after the last.
type Actor interface {
	// Prepare stores the actor's objects and opens its watches. The actors of a process prepare in turn.
	Prepare(context.Context, *Env) error
	// Run offers load until the plan's end. It is called at Env.Start, for all actors at once.
	Run(context.Context)
	// Settle waits for the last answers and deliveries, and makes the final checks.
	Settle(context.Context)
}

// An Env is what the actors of one process share.
type Env struct {
	Plan     *plan.Plan
	Recorder *record.Recorder
	Start    time.Time // set between Prepare and Run

	pools   map[string]*client.Pool
	tooLate time.Duration // in place of the constant, for tests
	slack   time.Duration // added to plan.WriteTimeout, for tests
}

// Pool returns the process's connections to a resource. Resources with the same
// endpoints share them, except over clientv3, as in kube-apiserver. Call it from Prepare only.
func (e *Env) Pool(ctx context.Context, r plan.Resource) (*client.Pool, error) {
	endpoints := e.Plan.Endpoints[r]
	name := strings.Join(endpoints, ",")
	if e.Plan.ClientV3 {
		name = string(r)
	}
	if pool := e.pools[name]; pool != nil {
		return pool, nil
	}
	pool, err := e.dial(ctx, endpoints, e.Plan.Connections)
	if err != nil {
		return nil, err
	}
	if e.pools == nil {
		e.pools = map[string]*client.Pool{}
	}
	e.pools[name] = pool
	return pool, nil
}

// dial opens that many connections, or over clientv3 one to each endpoint.
func (e *Env) dial(ctx context.Context, endpoints []string, connections int) (*client.Pool, error) {
	config, err := e.Plan.TLS.Config()
	if err != nil {
		return nil, err
	}
	if e.Plan.ClientV3 {
		return client.DialStock(endpoints, config)
	}
	return client.Dial(ctx, endpoints, connections, config)
}

// kind returns a kind of object as the plan wants it.
func (e *Env) kind(k objects.Kind) objects.Kind {
	if e.Plan.Varied {
		return k.Drawn(e.Plan.Seed)
	}
	return k
}

// maker returns what makes the values of a kind, which are encrypted if the plan says so.
func (e *Env) maker(k objects.Kind) *objects.Maker {
	if e.Plan.Encrypted {
		k = k.Encrypted()
	}
	return objects.NewMaker(k, e.Plan.Seed)
}

// Close ends every connection.
func (e *Env) Close() {
	for _, pool := range e.pools {
		pool.Close()
	}
}

// Each calls do for 0 to n-1, that many at a time, and stops at the first error.
func Each(n, atOnce int, do func(i int) error) error {
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(atOnce)
	for i := 0; i < n && failed.Err() == nil; i++ {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}

// Together runs the functions at once and waits for them.
func Together(functions ...func()) {
	var group sync.WaitGroup
	for _, f := range functions {
		group.Go(f)
	}
	group.Wait()
}

// WithPlan returns an actor that works from another plan than its process's.
func WithPlan(p *plan.Plan, a Actor) Actor { return &replanned{Actor: a, env: Env{Plan: p}} }

type replanned struct {
	Actor
	env     Env
	process *Env
}

func (r *replanned) Prepare(ctx context.Context, process *Env) error {
	r.process, r.env.Recorder, r.env.pools = process, process.Recorder, process.pools
	defer func() { process.pools = r.env.pools }()
	return r.Actor.Prepare(ctx, &r.env)
}

func (r *replanned) Run(ctx context.Context) {
	r.env.Start = r.process.Start
	r.Actor.Run(ctx)
}
