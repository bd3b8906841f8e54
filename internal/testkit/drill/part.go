package drill

import (
	"context"
	"encoding/json"
	"io"
	"runtime"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/actor"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/scenario"
)

// The conductor and a part speak JSON over the part's standard input and output:
//
//	conductor  an assignment
//	part       an update, once it has prepared
//	conductor  the start time
//	part       an update after each second, and a last one when it has settled
//
// A part ends when its input does, so none outlives the conductor.
type assignment struct {
	Plan *plan.Plan
	Part int // an index into the scenario's parts
}

type update struct {
	Second int
	Sample record.Sample
	Last   bool
	Error  string // why the part could not prepare
}

// A part trades memory, of which it needs little, for fewer collections during its measurements.
// The ballast is never touched. It only makes the heap count as larger.
const partGCPercent, ballastBytes = 300, 32 << 20

// PlayPart is the whole of a process that Run has started.
func PlayPart(ctx context.Context, in io.Reader, out io.Writer) error {
	debug.SetGCPercent(partGCPercent)
	orders, updates := json.NewDecoder(in), json.NewEncoder(out)
	var a assignment
	if err := orders.Decode(&a); err != nil {
		return err
	}
	s, err := scenario.Named(a.Plan.Scenario)
	if err != nil {
		return err
	}
	part := s.Parts(a.Plan)[a.Part]
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), part.Threads(a.Plan)))
	if a.Plan.Calls != plan.WritesOnly {
		defer runtime.KeepAlive(make([]byte, ballastBytes))
	}
	env := &actor.Env{Plan: a.Plan, Recorder: new(record.Recorder)}
	defer env.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	starts := make(chan time.Time, 1)
	go func() {
		defer cancel()
		var start time.Time
		if orders.Decode(&start) == nil {
			starts <- start
			_ = orders.Decode(&start) // returns when the input ends
		}
	}()

	for _, one := range part.Actors {
		if err := one.Prepare(ctx, env); err != nil {
			return updates.Encode(update{Error: err.Error()})
		}
	}
	if err := updates.Encode(update{}); err != nil {
		return err
	}
	select {
	case start := <-starts:
		env.Start = monotonic(start)
		return perform(ctx, env, part, updates)
	case <-ctx.Done():
		return nil
	}
}

// monotonic returns the same moment, on a clock that nobody can set.
func monotonic(t time.Time) time.Time {
	now := time.Now()
	return now.Add(t.Sub(now))
}

func perform(ctx context.Context, env *actor.Env, part scenario.Part, updates *json.Encoder) error {
	if !env.SleepUntil(ctx, 0) {
		return nil
	}
	working, settled := context.WithCancel(ctx)
	defer settled()
	go func() {
		defer settled()
		for _, phase := range []func(actor.Actor, context.Context){actor.Actor.Run, actor.Actor.Settle} {
			var group sync.WaitGroup
			for _, a := range part.Actors {
				group.Go(func() { phase(a, ctx) })
			}
			group.Wait()
		}
	}()
	for second, used := 0, cpuTime(); ; second++ {
		last := !env.SleepUntil(working, time.Duration(second+1)*time.Second)
		if ctx.Err() != nil {
			return nil
		}
		sample, before := env.Recorder.Take(), used
		used = cpuTime()
		sample.Generator = map[string]time.Duration{part.Name: used - before}
		if err := updates.Encode(update{Second: second, Sample: sample, Last: last}); err != nil || last {
			return err
		}
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
