package actor

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
)

// patching also has the flood wait for its answers, and send one write at a time. On a busy
// machine all its writes could otherwise fall due at once, before there is a key to patch.
func patching(f *Flood) *Flood {
	f.Patches, f.UpdateShare = true, plan.PatchShare
	rate := f.Schedule.Rate
	f.Schedule.batch, f.Schedule.Rate = 1, func(at time.Duration) float64 {
		for f.inFlight.Load() > 0 {
			time.Sleep(time.Millisecond)
		}
		return rate(at)
	}
	return f
}

// A reader is an actor whose writes begin with gets.
type reader struct {
	name, flow string
	calls      plan.Calls
	Actor
}

func readers() []reader {
	return []reader{
		{"events", record.Events, plan.Kubernetes134, patching(testActors()[record.Events].(*Flood))},
		{"pods", record.Pods, plan.Kubernetes134, &Pods{}},
		{"cached pods", record.Pods, plan.Kubernetes138, &Pods{}},
		{"job", record.Pods, plan.Kubernetes134, &Job{}},
	}
}

func TestAnHonestStoresGetsAreNeverBlamed(t *testing.T) {
	for _, q := range []quirk{none, refuses, timesOut, timesOutApplied, breaksStream, compacts, refusesGet, failsGet} {
		for _, r := range readers() {
			t.Run(fmt.Sprint(r.name, "/", q), func(t *testing.T) {
				t.Parallel()
				sample := playCalls(t, r.calls, r, q)
				if c := sample.Counts; c[record.WrongAnswers]+c[record.Undelivered]+c[record.Unchecked]+c[record.PodsVanished] != 0 {
					t.Errorf("%v %q", c, sample.Wrong)
				}
				f := sample.Flows[r.flow]
				if f.Stored+f.Refused+f.Unknown+f.Unsent != testWrites || f.Stored == 0 || q == none && f.Stored != testWrites {
					t.Errorf("the outcomes do not add up: %+v", f)
				}
			})
		}
	}
}

func TestAWrongStoreIsCaughtWithGetsToo(t *testing.T) {
	for name, quirks := range map[string][]quirk{
		"events":      {staleGet, missesKey, staleValue, staleHeader, losesWrite, dropsEvent},
		"pods":        {staleGet, missesKey, staleValue, staleHeader, losesWrite},
		"cached pods": {staleHeader, losesWrite, dropsEvent, appliesTwice, ignoresCompare, deletesKey},
		"job":         {missesKey, deletesKey},
	} {
		for _, q := range quirks {
			t.Run(fmt.Sprint(name, "/", q), func(t *testing.T) {
				t.Parallel()
				var caught int64
				for _, r := range readers() {
					if r.name == name {
						counts := playCalls(t, r.calls, r, q).Counts
						caught = counts[record.WrongAnswers] + counts[record.PodsVanished]
					}
				}
				if caught == 0 {
					t.Error("not noticed")
				}
			})
		}
	}
}

func TestAnotherWritersPatchesAreCheckedToo(t *testing.T) {
	for q, wrong := range map[quirk]bool{none: false, timesOutApplied: false, dropsUpdate: true} {
		t.Run(fmt.Sprint(q), func(t *testing.T) {
			t.Parallel()
			f := newSharedFlood()
			if sample := playCalls(t, plan.Kubernetes134, sharedFlood{patching(f.watcher), patching(f.writer)}, q); (len(sample.Wrong) > 0) != wrong {
				t.Errorf("%v %q", sample.Counts, sample.Wrong)
			}
		})
	}
}

func TestAFewKeysAreBusyAndNoneIsTakenTwice(t *testing.T) {
	const keys, draws, inFlight = 1000, 100_000, 5
	var recent recentKeys
	for i := range uint64(keys) {
		recent.put(floodKey{number: i, revision: 1})
	}
	random, taken, out := rand.New(rand.NewPCG(1, 2)), [keys]int{}, []floodKey{}
	for range draws {
		key, _ := recent.take(random, true, time.Time{}, 0)
		for _, other := range out {
			if other.number == key.number {
				t.Fatalf("key %d is taken twice", key.number)
			}
		}
		taken[key.number]++
		if out = append(out, key); len(out) > inFlight {
			recent.put(out[0])
			out = out[1:]
		}
	}
	if mean := draws / keys; taken[0] < 30*mean || taken[keys-1] == 0 || taken[keys-1] > mean {
		t.Errorf("the first key is taken %d times and the last %d, where the mean is %d", taken[0], taken[keys-1], mean)
	}
}
