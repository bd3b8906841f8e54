package actor

import (
	"context"
	"fmt"
	"math/rand/v2"

	"example.com/keyspace.git/internal/testkit/drill/objects"
	"example.com/keyspace.git/internal/testkit/drill/plan"
)

// Swaps gets and then swaps objects of its own, during the flood, and does nothing else.
// So its flow's latency is that of the pair. A few objects get many of the writes.
type Swaps struct {
	Flow     string
	Resource plan.Resource
	Kind     objects.Kind
	Objects  int
	Rate     float64

	env *Env
	set *Set
}

// Prepare implements Actor.
func (a *Swaps) Prepare(ctx context.Context, env *Env) (err error) {
	prefix := env.Plan.NamespacePrefix(a.Resource, "swapped")
	a.env = env
	a.set, err = NewSet(ctx, env, SetOptions{
		Flow: a.Flow, Resource: a.Resource, Kind: a.Kind, Size: a.Objects, Prefix: prefix, KeysOnly: true,
		Key: func(i int) string { return fmt.Sprintf("%s%06d", prefix, i) },
	})
	if err == nil {
		_, err = a.set.Watch(ctx, prefix, 0, a.Objects)
	}
	return err
}

// Run implements Actor.
func (a *Swaps) Run(ctx context.Context) {
	p := a.env.Plan
	random := rand.New(rand.NewPCG(p.Seed, uint64(p.Client)))
	a.set.Play(ctx, a.env, Steady(p.Calm, p.FloodEnd(), a.Rate), func() (int, Edit) {
		u := random.Float64()
		return int(u * u * float64(a.Objects)), Status
	})
}

// Settle implements Actor.
func (a *Swaps) Settle(ctx context.Context) { a.set.Settle(ctx) }
