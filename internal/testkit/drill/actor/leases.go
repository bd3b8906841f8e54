package actor

import (
	"context"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"example.com/keyspace.git/internal/testkit/drill/client"
	"example.com/keyspace.git/internal/testkit/drill/objects"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
)

const (
	monitorInterval = 250 * time.Millisecond
	evictorCount    = 8
)

// NodeLeases is every node's agent renewing its lease, and the node controller
// that watches them. The controller declares a node dead when it has not heard
// from it for plan.DeadAfter, and evicts its pods.
type NodeLeases struct {
	env    *Env
	leases *Set
	pods   *client.Pool
	heard  []atomic.Int64 // by node, in Unix nanoseconds
}

// Prepare implements Actor.
func (a *NodeLeases) Prepare(ctx context.Context, env *Env) (err error) {
	p := env.Plan
	a.env, a.heard = env, make([]atomic.Int64, p.Nodes)
	if a.pods, err = env.Pool(ctx, plan.Pods); err != nil {
		return err
	}
	var among string
	if p.WatchAllLeases {
		among = p.Root + "/leases/"
	}
	a.leases, err = NewSet(ctx, env, SetOptions{
		Flow: record.Leases, Resource: plan.Leases, Kind: objects.Lease(),
		Size: p.Nodes, Key: p.LeaseKey, Prefix: p.NodeLeasePrefix(), Among: among,
		Heard: func(node int) { a.heard[node].Store(time.Now().UnixNano()) },
	})
	if err == nil {
		_, err = a.leases.Watch(ctx, p.NodeLeasePrefix(), 0, p.Nodes)
	}
	return err
}

// Run implements Actor.
func (a *NodeLeases) Run(ctx context.Context) {
	p := a.env.Plan
	dead := make(chan int, p.Nodes)
	work := []func(){
		func() {
			a.leases.Play(ctx, a.env, Steady(0, p.Length(), float64(p.Nodes)/plan.RenewInterval.Seconds()), InTurn(p.Nodes))
		},
		func() { a.monitor(ctx, dead) },
	}
	evicting, stop := context.WithDeadline(ctx, a.env.Start.Add(p.Length()))
	defer stop()
	for range evictorCount {
		work = append(work, func() {
			for node := range dead {
				a.evict(evicting, node)
			}
		})
	}
	Together(work...)
}

// Settle implements Actor.
func (a *NodeLeases) Settle(ctx context.Context) { a.leases.Settle(ctx) }

// InTurn updates n objects one after another, round and round.
func InTurn(n int) func() (int, Edit) {
	next := -1
	return func() (int, Edit) {
		next = (next + 1) % n
		return next, Update
	}
}

// monitor sends each node that falls silent, once, and closes dead at the end of the run.
func (a *NodeLeases) monitor(ctx context.Context, dead chan<- int) {
	defer close(dead)
	declared := make([]bool, len(a.heard))
	for at := plan.DeadAfter; at <= a.env.Plan.Length() && a.env.SleepUntil(ctx, at); at += monitorInterval {
		silentSince := time.Now().Add(-plan.DeadAfter).UnixNano()
		for node := range a.heard {
			if !declared[node] && a.heard[node].Load() < silentSince {
				declared[node] = true
				a.env.Recorder.Count(record.DeadNodes, 1)
				dead <- node
			}
		}
	}
}

// evict deletes a node's pods. It gives up on one that changes meanwhile, or that the store will not delete.
func (a *NodeLeases) evict(ctx context.Context, node int) {
	if ctx.Err() != nil {
		return
	}
	answered := make(chan client.Answer, 1)
	_, _ = a.pods.List(ctx, client.Listing{Prefix: a.env.Plan.PodPrefix(node), KeysOnly: true}, func(pod *mvccpb.KeyValue) {
		a.env.Recorder.Count(record.EvictionsTried, 1)
		a.pods.Write(&client.Write{Key: pod.Key, Expected: pod.ModRevision, Read: true}, plan.WriteTimeout, func(answer client.Answer) { answered <- answer })
		if (<-answered).Succeeded {
			a.env.Recorder.Count(record.Evictions, 1)
		}
	})
}
