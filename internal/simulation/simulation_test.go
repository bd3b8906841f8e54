package simulation

import (
	"flag"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	firstSeed    = flag.Uint64("seed", 0, "the first seed")
	seeds        = flag.Uint64("seeds", 50, "how many seeds to run")
	mostFailures = flag.Uint64("failures", 20, "stop after this many failures")
	replay       = flag.Bool("replay", false, "run the first seed alone, and print its trace")
)

func TestSeeds(t *testing.T) {
	if *replay {
		if _, err := Run(*firstSeed, t.Output()); err != nil {
			t.Fatal(err)
		}
		return
	}
	var (
		workers         sync.WaitGroup
		taken, failures atomic.Uint64
		mu              sync.Mutex
		counts          = map[string]int{}
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := taken.Add(1); n <= *seeds && failures.Load() < *mostFailures; n = taken.Add(1) {
				seed := *firstSeed + n - 1
				result, err := Run(seed, nil)
				if err != nil {
					failures.Add(1)
					t.Errorf("%v\nreplay: go test ./internal/simulation -run Seeds -replay -seed %d", err, seed)
				}
				mu.Lock()
				for what, n := range result.Counts {
					counts[what] += n
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%10d %s", counts[what], what)
	}
	if *seeds < 50 || t.Failed() {
		return
	}
	for _, what := range []string{"write acknowledged", "write in doubt", "read answered", "lease expired", "snapshot received", "disk error", "growth"} {
		if counts[what] == 0 {
			t.Errorf("no run saw %q", what)
		}
	}
}

func TestSeedReplays(t *testing.T) {
	for seed := range uint64(4) {
		first, _ := Run(seed, nil)
		second, _ := Run(seed, nil)
		if first.Fingerprint != second.Fingerprint {
			t.Errorf("seed %d ran differently the second time", seed)
		}
	}
}
