package actor

import (
	"context"

	"example.com/keyspace.git/internal/testkit/drill/objects"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
)

// NodeStatus is every node's agent posting its status, and a controller that watches all nodes.
type NodeStatus struct {
	Brief bool // store only the nodes that will post during the run, so that it starts sooner

	env   *Env
	nodes *Set
}

// Prepare implements Actor.
func (a *NodeStatus) Prepare(ctx context.Context, env *Env) (err error) {
	p := env.Plan
	a.env = env
	size := p.Nodes
	if a.Brief {
		size = min(size, 1+int(float64(size)*p.Length().Seconds()/plan.StatusInterval.Seconds()))
	}
	a.nodes, err = NewSet(ctx, env, SetOptions{
		Flow: record.NodeStatus, Resource: plan.Nodes, Kind: env.kind(objects.Node()),
		Size: size, Key: p.NodeKey, Prefix: p.Prefix(plan.Nodes),
	})
	if err == nil {
		_, err = a.nodes.Watch(ctx, p.Prefix(plan.Nodes), 0, size)
	}
	return err
}

// Run implements Actor.
func (a *NodeStatus) Run(ctx context.Context) {
	p := a.env.Plan
	a.nodes.Play(ctx, a.env, Steady(0, p.Length(), float64(p.Nodes)/plan.StatusInterval.Seconds()), InTurn(a.nodes.Size))
}

// Settle implements Actor.
func (a *NodeStatus) Settle(ctx context.Context) { a.nodes.Settle(ctx) }
