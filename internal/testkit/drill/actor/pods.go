package actor

import (
	"context"
	"math/rand/v2"

	"example.com/keyspace.git/internal/testkit/drill/objects"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
)

const watchesAtOnce = 256

// Pods churns the nodes' pods at the plan's PodRate, and watches them. If the calls are
// plan.WritesOnly, every node's agent lists and watches its own pods, on a stream of its own.
type Pods struct {
	Brief bool // agents list keys only, so that the run starts sooner
	Large bool // they are each an objects.LargePod

	env  *Env
	pods *Set
}

// Prepare implements Actor.
func (a *Pods) Prepare(ctx context.Context, env *Env) (err error) {
	p, kind := env.Plan, objects.Pod()
	if a.Large {
		kind = objects.LargePod()
	}
	a.env = env
	a.pods, err = NewSet(ctx, env, SetOptions{
		Flow: record.Pods, Resource: plan.Pods, Kind: env.kind(kind), KeysOnly: a.Brief,
		Size: p.Nodes * p.PodsPerNode, Key: p.PodKey, Prefix: p.Prefix(plan.Pods), Evictable: true, Busy: p.Calls != plan.WritesOnly,
	})
	if err != nil {
		return err
	}
	if p.Calls != plan.WritesOnly {
		_, err = a.pods.Watch(ctx, a.pods.Prefix, 0, a.pods.Size)
		return err
	}
	return Each(p.Nodes, watchesAtOnce, func(node int) (err error) {
		_, err = a.pods.Watch(ctx, p.PodPrefix(node), node*p.PodsPerNode, p.PodsPerNode)
		return err
	})
}

// Run implements Actor. One write in ten replaces a pod, and one in fifty starts from a stale cache. The rest are statuses.
func (a *Pods) Run(ctx context.Context) {
	p := a.env.Plan
	if a.pods.Size == 0 {
		return
	}
	random, writes := rand.New(rand.NewPCG(p.Seed, uint64(p.Client))), 0
	a.pods.Play(ctx, a.env, Steady(0, p.Length(), p.PodRate), func() (int, Edit) {
		edit := Status
		if writes++; writes%10 == 0 {
			edit = Replace
		} else if writes%50 == 25 {
			edit = StaleUpdate
		}
		return random.IntN(a.pods.Size), edit
	})
}

// Settle implements Actor.
func (a *Pods) Settle(ctx context.Context) { a.pods.Settle(ctx) }
