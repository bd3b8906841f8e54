package actor

import (
	"context"

	"keyspace/internal/drill/objects"
	"keyspace/internal/drill/plan"
	"keyspace/internal/drill/record"
)

// NodeStatus is every node's agent posting its status, and a controller that watches all nodes.
type NodeStatus struct {
	env   *Env
	nodes *Set
}

// Prepare implements Actor.
func (a *NodeStatus) Prepare(ctx context.Context, env *Env) (err error) {
	p := env.Plan
	a.env = env
	a.nodes, err = NewSet(ctx, env, SetOptions{
		Flow: record.NodeStatus, Resource: plan.Nodes, Kind: objects.Node(),
		Size: p.Nodes, Key: p.NodeKey, Prefix: p.Prefix(plan.Nodes),
	})
	if err == nil {
		_, err = a.nodes.Watch(ctx, p.Prefix(plan.Nodes), 0, p.Nodes)
	}
	return err
}

// Run implements Actor.
func (a *NodeStatus) Run(ctx context.Context) {
	p := a.env.Plan
	a.nodes.Play(ctx, a.env, Steady(0, p.Length(), float64(p.Nodes)/plan.StatusInterval.Seconds()), InTurn(p.Nodes))
}

// Settle implements Actor.
func (a *NodeStatus) Settle(ctx context.Context) { a.nodes.Settle(ctx) }
