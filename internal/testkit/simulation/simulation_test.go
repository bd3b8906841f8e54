package simulation

import (
	"flag"
	"io"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	firstSeed    = flag.Uint64("seed", 0, "the first seed")
	seeds        = flag.Uint64("seeds", 50, "how many seeds to run")
	mostFailures = flag.Uint64("failures", 20, "stop after this many failures")
	replay       = flag.Bool("replay", false, "run the first seed alone, and print its trace")
)

func TestSeeds(t *testing.T) {
	runSeeds(t, Run, "write acknowledged", "write in doubt", "write canceled", "write settled as absent", "connection lost", "read answered", "lease expired", "snapshot received", "disk error", "growth", "shrinking", "move", "step: hand-over", "step: remove", "old cluster file", "sealed", "old sealed copy",
		"read by key", "read past others' writes", "write overtaken by key", "failed swap settled by the leader", "failed swap left to its router")
}

func TestStriped(t *testing.T) {
	runSeeds(t, RunStriped, "write acknowledged", "write in doubt", "read answered", "lease expired", "range deleted", "snapshot received", "wiped disk", "old copy of a disk",
		"write canceled", "write settled as absent", "router frozen", "entries skipped", "lease wanted again", "read by the frontier", "incomplete stripe ordered", "stripe recovered", "ordering group recovered", "ordering leader replaced",
		"read by key", "read past others' writes", "write overtaken by key", "range delete canceled", "late holders barred")
}

// runSeeds fails unless some run has seen each of the wanted occurrences.
func runSeeds(t *testing.T, run func(uint64, io.Writer) (Result, error), wanted ...string) {
	runSoManySeeds(t, *seeds, run, wanted...)
}

func runSoManySeeds(t *testing.T, count uint64, run func(uint64, io.Writer) (Result, error), wanted ...string) {
	if *replay {
		if _, err := run(*firstSeed, t.Output()); err != nil {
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
			for n := taken.Add(1); n <= count && failures.Load() < *mostFailures; n = taken.Add(1) {
				seed := *firstSeed + n - 1
				result, err := run(seed, nil)
				if err != nil {
					failures.Add(1)
					t.Errorf("%v\nreplay: go test ./internal/testkit/simulation -run %s -replay -seed %d", err, t.Name(), seed)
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
	for _, what := range wanted {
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

// Each return of an unproven replica costs an election, so one that cannot write must not ask for it.
func TestReplicaThatCannotWriteCausesNoElection(t *testing.T) {
	w := newWorld(1, nil)
	defer w.stop()
	w.start(3, 3)
	w.awaitRecovery()
	leader := w.leader()
	term, follower := leader.process.node.Term(), w.machines[leader.id%3]
	follower.diskStalled++
	for range 5 {
		follower.cutPower()
		follower.startAfter(0)
		w.runFor(time.Second)
	}
	if now := leader.process.node.Term(); now != term {
		t.Errorf("the term went from %d to %d", term, now)
	}
	follower.diskStalled--
	w.awaitRecovery()
}

func TestRestriping(t *testing.T) {
	runSeeds(t, RunRestriping, "switched", "switched from no stripes", "change called off", "switch lost and recovered", "write passed on",
		"mirror begun anew", "write in doubt", "write settled as absent", "lease expired", "snapshot received", "wiped disk", "read by key", "write overtaken by key")
}
