package actor

import (
	"context"
	"fmt"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/objects"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
)

// JobPodWrites is the number of writes in the life of a job's pod: its create, its binding, seven statuses and its delete.
const JobPodWrites = 10

// A Job makes and deletes pods of 8 to 12 KB, with the plan's PodRate of writes. Each pod is
// written once a second, and another takes its name once it has gone. The job is under way when the run begins.
type Job struct {
	env  *Env
	pods *Set
}

// Prepare implements Actor.
func (a *Job) Prepare(ctx context.Context, env *Env) (err error) {
	prefix, size := env.Plan.NamespacePrefix(plan.Pods, "job"), max(1, int(env.Plan.PodRate))
	a.env = env
	a.pods, err = NewSet(ctx, env, SetOptions{
		Flow: record.Pods, Resource: plan.Pods, Kind: objects.LargePod(), KeysOnly: true, Busy: true,
		Size: size, Key: func(i int) string { return fmt.Sprintf("%sworker-%07d", prefix, i) }, Prefix: prefix,
	})
	if err == nil {
		_, err = a.pods.Watch(ctx, prefix, 0, size)
	}
	return err
}

// Run implements Actor.
func (a *Job) Run(ctx context.Context) {
	p, written, pod := a.env.Plan, make([]int, a.pods.Size), -1
	for i := range written {
		written[i] = i % JobPodWrites
	}
	a.env.Pace(ctx, Steady(0, p.Length(), p.PodRate), a.pods.flow, func(due time.Time) {
		pod = (pod + 1) % len(written)
		step, edit := written[pod], Status
		if a.pods.objects[pod].revision.Load() == 0 {
			step = 0
		}
		if step < 2 {
			edit = Update
		} else if step >= JobPodWrites-1 {
			edit = Delete
		}
		if a.pods.Write(pod, edit, due) {
			written[pod] = step + 1
		} else {
			a.pods.flow.Finish(due, record.Unsent, "the pod's last write was still in flight")
		}
	})
}

// Settle implements Actor.
func (a *Job) Settle(ctx context.Context) { a.pods.Settle(ctx) }
