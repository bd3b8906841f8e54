package threads

import (
	"runtime"
	"testing"
	"time"
)

// play gives a governor the same load for a time, and returns for how much of it the threads were too few.
func play(g *governor, l load, length time.Duration) (short time.Duration) {
	demand := l.cores
	for l.window = narrowWindow; length > 0; l.window = g.observe(l) {
		l.window = min(l.window, length)
		if length, l.cores = length-l.window, min(demand, float64(g.threads)); l.cores < demand {
			short += l.window
		}
	}
	return short
}

func TestThreadsFollowASteadyLoad(t *testing.T) {
	for name, c := range map[string]struct {
		load
		want int
	}{
		"idle":            {load{cores: 0.01}, 8},
		"light":           {load{cores: 0.5}, 1},
		"moderate":        {load{cores: 1.8}, 3},
		"heavy":           {load{cores: 7}, 8},
		"short of cores":  {load{cores: 0.3, waitedShare: 0.5}, 8},
		"with a big heap": {load{cores: 0.3, scannedBytes: 1 << 30}, 8},
	} {
		for _, before := range []float64{0, 0.3, 8} {
			g := newGovernor(8)
			play(g, load{cores: before}, time.Minute)
			if play(g, c.load, 3*time.Second); g.threads != c.want {
				t.Errorf("%s, after a load of %v cores: %d threads, want %d", name, before, g.threads, c.want)
			}
		}
	}
}

func TestAFloodLacksThreadsForOneWindow(t *testing.T) {
	g := newGovernor(8)
	play(g, load{cores: 0.3}, time.Minute)
	if short := play(g, load{cores: 6}, time.Minute); short != narrowWindow {
		t.Errorf("it lacked them for %v", short)
	}
}

func TestWavesSeldomLackThreads(t *testing.T) {
	for _, gap := range []time.Duration{200 * time.Millisecond, 700 * time.Millisecond, time.Second, 2 * time.Second, 5 * time.Second} {
		const waves = 200
		g, short := newGovernor(8), time.Duration(0)
		for range waves {
			play(g, load{cores: 0.2}, gap)
			short += play(g, load{cores: 4}, 100*time.Millisecond)
		}
		if short > waves*gap/100 {
			t.Errorf("waves %v apart lacked threads for %v of %v", gap, short, waves*gap)
		}
	}
}

func TestTheRuntimeIsGoverned(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	Govern(t.Context(), 3)
	adjust(func(g *governor) { play(g, load{cores: 0.3}, time.Minute) })
	if Widen(); runtime.GOMAXPROCS(0) != 3 || Most() != 3 {
		t.Errorf("after Widen it has %d threads of %d, want 3", runtime.GOMAXPROCS(0), Most())
	}
}
