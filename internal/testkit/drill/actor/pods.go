package actor

import (
	"context"
	"math/rand/v2"

	"example.com/keyspace.git/internal/testkit/drill/client"
	"example.com/keyspace.git/internal/testkit/drill/objects"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
)

const watchesAtOnce = 256

// Pods is every node's agent listing and watching its own pods, each on a
// stream of its own, and a rollout controller that churns those pods at the plan's PodRate.
type Pods struct {
	Brief bool // agents list keys only, so that the run starts sooner

	// Set and Agents, which is by node, are there once Prepare has run.
	Set    *Set
	Agents []*client.Watch

	env *Env
}

// Prepare implements Actor.
func (a *Pods) Prepare(ctx context.Context, env *Env) (err error) {
	p := env.Plan
	a.env, a.Agents = env, make([]*client.Watch, p.Nodes)
	a.Set, err = NewSet(ctx, env, SetOptions{
		Flow: record.Pods, Resource: plan.Pods, Kind: env.kind(objects.Pod()), KeysOnly: a.Brief,
		Size: p.Nodes * p.PodsPerNode, Key: p.PodKey, Prefix: p.Prefix(plan.Pods), Evictable: true,
	})
	if err != nil {
		return err
	}
	return Each(p.Nodes, watchesAtOnce, func(node int) (err error) {
		a.Agents[node], err = a.Set.Watch(ctx, p.PodPrefix(node), node*p.PodsPerNode, p.PodsPerNode)
		return err
	})
}

// Run implements Actor. One write in ten replaces a pod, and one in fifty starts from a stale cache.
func (a *Pods) Run(ctx context.Context) {
	p := a.env.Plan
	if a.Set.Size == 0 {
		return
	}
	random, writes := rand.New(rand.NewPCG(p.Seed, uint64(p.Client))), 0
	a.Set.Play(ctx, a.env, Steady(0, p.Length(), p.PodRate), func() (int, Edit) {
		edit := Update
		if writes++; writes%10 == 0 {
			edit = Replace
		} else if writes%50 == 25 {
			edit = StaleUpdate
		}
		return random.IntN(a.Set.Size), edit
	})
}

// Settle implements Actor.
func (a *Pods) Settle(ctx context.Context) { a.Set.Settle(ctx) }
