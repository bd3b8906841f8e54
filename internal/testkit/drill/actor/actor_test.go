package actor

import (
	"context"
	"fmt"
	"testing"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/objects"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
)

const testWrites = 100

// play runs one actor for half a second against a store with a quirk.
func play(t *testing.T, a Actor, q quirk) record.Sample { return playCalls(t, plan.WritesOnly, a, q) }

func testEnv(t *testing.T, calls plan.Calls) (*store, *Env) {
	s, address := startStore(t)
	p := plan.New(1)
	p.Calls, p.Load = calls, plan.Load{Nodes: 2, PodsPerNode: 200, PodRate: 2 * testWrites}
	p.Calm, p.Flood, p.Recovery, p.Keep = 0, time.Second/2, 0, true
	var err error
	if p.Endpoints, err = plan.ParseEndpoints([]string{address}, nil); err != nil {
		t.Fatal(err)
	}
	env := &Env{Plan: p, Recorder: new(record.Recorder), tooLate: time.Hour, slack: time.Minute} // however busy the machine, every write is sent and answered
	t.Cleanup(env.Close)
	return s, env
}

func playCalls(t *testing.T, calls plan.Calls, a Actor, q quirk) record.Sample {
	s, env := testEnv(t, calls)
	return playIn(t, s, env, a, q)
}

func playIn(t *testing.T, s *store, env *Env, a Actor, q quirk) record.Sample {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if err := a.Prepare(ctx, env); err != nil {
		t.Fatal(err)
	}
	s.arm(q)
	env.Start = time.Now()
	a.Run(ctx)
	a.Settle(ctx)
	return env.Recorder.Take()
}

func testActors() map[string]Actor {
	return map[string]Actor{
		record.Pods: &Pods{},
		record.Events: &Flood{
			Flow: record.Events, Resource: plan.Events, Kind: objects.Event(), TTL: time.Hour, Tenant: "t", Namespaces: 5, Skew: 1,
			Schedule: Steady(0, time.Second/2, 2*testWrites), PeakRate: 2 * testWrites,
		},
	}
}

func TestAnHonestStoreIsNeverBlamed(t *testing.T) {
	for _, q := range []quirk{none, refuses, timesOut, timesOutApplied, breaksStream, compacts} {
		for flow, a := range testActors() {
			t.Run(fmt.Sprint(flow, "/", q), func(t *testing.T) {
				t.Parallel()
				sample := play(t, a, q)
				for _, count := range []string{record.WrongAnswers, record.Undelivered, record.Unchecked, record.PodsVanished} {
					if sample.Counts[count] != 0 {
						t.Errorf("%s: %d %q", count, sample.Counts[count], sample.Wrong)
					}
				}
				f := sample.Flows[flow]
				if f.Offered != testWrites || f.Stored+f.Refused+f.Unknown+f.Unsent != testWrites || f.Stored == 0 {
					t.Errorf("the outcomes do not add up: %+v", f)
				}
				if (f.Refused > 0) != (q == refuses) || (f.Unknown > 0) != (q == timesOut || q == timesOutApplied) {
					t.Errorf("%d refused and %d unknown", f.Refused, f.Unknown)
				}
				if q != compacts && f.Delivered < f.Stored {
					t.Errorf("%d stored and %d delivered", f.Stored, f.Delivered)
				}
			})
		}
	}
}

func TestCreatesThatTimeOutAskNoWatch(t *testing.T) {
	s, env := testEnv(t, plan.Kubernetes138)
	s.arm(timesOutApplied)
	env.Plan.PodsPerNode = 1000
	if err := new(Pods).Prepare(t.Context(), env); err != nil {
		t.Fatal(err)
	}
}

func TestAWrongStoreIsCaught(t *testing.T) {
	for _, q := range []quirk{appliesRefused, losesWrite, appliesTwice, wrongRevision, ignoresCompare, dropsEvent, repeatsEvent, corruptsEvent, deletesKey} {
		for flow, a := range testActors() {
			if q == ignoresCompare && flow == record.Events {
				continue // every comparison of a flood is true
			}
			t.Run(fmt.Sprint(flow, "/", q), func(t *testing.T) {
				t.Parallel()
				if counts := play(t, a, q).Counts; counts[record.WrongAnswers]+counts[record.PodsVanished] == 0 {
					t.Error("not noticed")
				}
			})
		}
	}
}

func TestAGeneratorThatFallsBehindSaysSo(t *testing.T) {
	env := &Env{Plan: plan.New(1), Recorder: new(record.Recorder), Start: time.Now().Add(-time.Minute)}
	env.Pace(t.Context(), Steady(0, 10*time.Second, 1000), env.Recorder.Flow("f"), func(time.Time) { t.Error("sent a request that was long overdue") })
	if f := env.Recorder.Take().Flows["f"]; f.Offered != 10_000 || f.Unsent != 10_000 || f.Lateness.Percentile(1) < 50*time.Second {
		t.Errorf("got %+v", f)
	}
}
