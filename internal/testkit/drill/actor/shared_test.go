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

// A sharedFlood is a writer, and another that only watches for it, so that no ledger can see its deliveries.
type sharedFlood struct{ watcher, writer *Flood }

func newSharedFlood() sharedFlood {
	flood := func(writer int, rate float64) *Flood {
		return &Flood{
			Flow: record.Events, Resource: plan.Events, Kind: objects.Event(), TTL: time.Hour, Tenant: "t", Namespaces: 2,
			Writer: writer, Writers: 2, Schedule: Steady(0, time.Second/2, rate),
		}
	}
	return sharedFlood{flood(0, 0), flood(1, 2*testWrites)}
}

func (f sharedFlood) Prepare(ctx context.Context, env *Env) error {
	if err := f.watcher.Prepare(ctx, env); err != nil {
		return err
	}
	return f.writer.Prepare(ctx, env)
}

func (f sharedFlood) Run(ctx context.Context) { f.writer.Run(ctx) }

func (f sharedFlood) Settle(ctx context.Context) {
	f.writer.Settle(ctx)
	f.watcher.Settle(ctx)
}

func TestAnotherWritersEventsAreCheckedToo(t *testing.T) {
	for q, wrong := range map[quirk]bool{
		none: false, refuses: false, timesOutApplied: false, breaksStream: false,
		appliesRefused: true, losesWrite: true, dropsEvent: true, repeatsEvent: true, corruptsEvent: true, deletesKey: true,
	} {
		t.Run(fmt.Sprint(q), func(t *testing.T) {
			t.Parallel()
			sample := play(t, newSharedFlood(), q)
			if (sample.Counts[record.WrongAnswers] > 0) != wrong || !wrong && sample.Flows[record.Events].Delivered < sample.Flows[record.Events].Stored {
				t.Errorf("%v %q %+v", sample.Counts, sample.Wrong, sample.Flows[record.Events])
			}
		})
	}
}

func TestAFloodUpdatesItsKeys(t *testing.T) {
	flood := newSharedFlood().writer
	flood.Writer, flood.Writers, flood.UpdateShare = 0, 1, 0.5
	sample := play(t, flood, none)
	if f := sample.Flows[record.Events]; len(sample.Wrong) > 0 || f.Delivered != testWrites || int64(len(flood.recent.keys)) != flood.Stored() {
		t.Errorf("%d keys, of which %d may be updated: %+v %q", flood.Stored(), len(flood.recent.keys), f, sample.Wrong)
	}
}
