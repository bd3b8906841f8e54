package actor

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"example.com/keyspace.git/internal/testkit/drill/client"
	"example.com/keyspace.git/internal/testkit/drill/objects"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/pause"
)

// The flows of ConfigWatches. The first is an agent's creation of all its watches.
const (
	ConfigStreams = "config watchers"
	SharedKey     = "shared key"
)

// ConfigWatchesPerNode, with the watch of its pods, is what a node usually has.
const ConfigWatchesPerNode = 17

const (
	configsPerNamespace = 1000
	streamsAtOnce       = 2048
)

// Ballast is the cluster's other objects, of 540 bytes each. They are stored, never changed, and counted at the end.
type Ballast struct {
	Count int

	env  *Env
	pool *client.Pool
}

func ballastPrefix(p *plan.Plan) string { return p.Prefix(plan.ConfigMaps) + "team" }

func ballastKey(p *plan.Plan, i int) string {
	return fmt.Sprintf("%s%05d/config-%03d", ballastPrefix(p), i/configsPerNamespace, i%configsPerNamespace)
}

// Prepare implements Actor.
func (a *Ballast) Prepare(ctx context.Context, env *Env) (err error) {
	a.env = env
	if a.pool, err = env.Pool(ctx, plan.ConfigMaps); err != nil {
		return err
	}
	values := objects.NewMaker(objects.Lease(), env.Plan.Seed)
	return Each(a.Count, createsAtOnce, func(i int) error {
		w := client.Write{Key: []byte(ballastKey(env.Plan, i)), Values: values, Stamp: objects.Stamp{Sequence: uint64(i)}}
		for began := time.Now(); ; {
			answer := writeAndWait(a.pool, &w)
			if answer.Outcome == record.Stored { // a failed comparison means that an earlier attempt ran
				return nil
			}
			if time.Since(began) > createLimit || !pause.For(ctx, createPause) {
				return fmt.Errorf("create %s: %s", w.Key, answer.Why)
			}
		}
	})
}

// Run implements Actor.
func (a *Ballast) Run(ctx context.Context) { a.env.SleepUntil(ctx, a.env.Plan.Length()) }

// Settle implements Actor.
func (a *Ballast) Settle(ctx context.Context) {
	if n, err := a.pool.Count(ctx, ballastPrefix(a.env.Plan)); err != nil {
		a.env.Recorder.Unchecked("other objects", err)
	} else if n != int64(a.Count) {
		a.env.Recorder.Wrong("%d other objects were stored, and %d are counted", a.Count, n)
	}
}

func writeAndWait(pool *client.Pool, w *client.Write) client.Answer {
	answered := make(chan client.Answer, 1)
	pool.Write(w, plan.WriteTimeout, func(a client.Answer) { answered <- a })
	return <-answered
}

// ConfigWatches gives every agent one more stream, on which it watches objects of
// its own that never change, and one that all share. That one is written each second from WriteFrom.
type ConfigWatches struct {
	From, WriteFrom, To time.Duration

	env  *Env
	pool *client.Pool
}

// Prepare implements Actor.
func (a *ConfigWatches) Prepare(ctx context.Context, env *Env) (err error) {
	a.env = env
	a.pool, err = env.Pool(ctx, plan.ConfigMaps)
	return err
}

// Run implements Actor.
func (a *ConfigWatches) Run(ctx context.Context) {
	if !a.env.SleepUntil(ctx, a.From) {
		return
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	p, recorder := a.env.Plan, a.env.Recorder
	shared, flow := p.NamespacePrefix(plan.ConfigMaps, "shared")+"config", recorder.Flow(SharedKey)
	var awaited atomic.Int64 // deliveries
	err := Each(p.Nodes, streamsAtOnce, func(node int) error {
		keys := []string{shared}
		for i := range ConfigWatchesPerNode - 1 {
			keys = append(keys, ballastKey(p, node*ConfigWatchesPerNode+i))
		}
		var version int64
		err := a.pool.WatchKeys(ctx, keys, func(key int, e *mvccpb.Event) {
			stamp, ok := objects.Verify([]byte(shared), e.GetKv().GetValue())
			if version++; key != 0 || !ok || e.GetKv().GetVersion() != version {
				recorder.Wrong("event %d of a stream, for its watch %d, is version %d of %q", version, key, e.GetKv().GetVersion(), e.GetKv().GetKey())
			}
			flow.Deliver(time.Duration(time.Now().UnixNano() - stamp.Due))
			awaited.Add(-1)
		})
		if err == nil {
			recorder.Flow(ConfigStreams).Time(a.env.Start.Add(a.From))
		}
		return err
	})
	if err != nil {
		flow.Offer(1, 0)
		flow.Finish(time.Now(), record.Unsent, err.Error())
		return
	}

	w := client.Write{Key: []byte(shared), Values: objects.NewMaker(objects.Lease(), p.Seed)}
	a.env.Pace(ctx, Steady(a.WriteFrom, a.To, 1), flow, func(due time.Time) {
		w.Stamp = objects.Stamp{Sequence: uint64(w.Expected), Due: due.UnixNano()}
		answer := writeAndWait(a.pool, &w)
		if flow.Finish(due, answer.Outcome, answer.Why); answer.Succeeded {
			w.Expected = answer.Revision
			awaited.Add(int64(p.Nodes))
		}
	})
	for deadline := time.Now().Add(standstillLimit); awaited.Load() > 0 && time.Now().Before(deadline) && pause.For(ctx, auditInterval); {
	}
	recorder.Count(record.Undelivered, max(0, awaited.Load()))
}

// Settle implements Actor.
func (a *ConfigWatches) Settle(context.Context) {}
