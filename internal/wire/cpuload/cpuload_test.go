package cpuload

import (
	"context"
	"errors"
	"os"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// TestMain uses one thread, since with more Go 1.26's race detector can crash when fake timers fall due together.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	os.Exit(m.Run())
}

// A machine's cores are busy for a share of the time that the test sets.
type machine struct {
	mu      sync.Mutex
	share   float64
	total   times
	readAt  time.Time
	reads   int
	failure error
}

func (m *machine) read() (times, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	passed := time.Since(m.readAt).Seconds()
	m.total.busy += passed * m.share
	m.total.idle += passed * (1 - m.share)
	m.readAt = time.Now()
	m.reads++
	return m.total, m.failure
}

func (m *machine) readsSoFar() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.reads
}

// run keeps the machine so busy for a time, and returns what a caller that has kept asking is then told.
func (m *machine) run(g *gauge, share float64, length time.Duration) Shortage {
	m.mu.Lock()
	m.share = share
	m.mu.Unlock()
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(7 * time.Millisecond) {
		g.now()
	}
	return g.now().shortage
}

func watched(t *testing.T, failure error, test func(*machine, *gauge)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		m, g := &machine{readAt: time.Now(), failure: failure}, newGauge()
		go g.watch(ctx, m.read)
		test(m, g)
	})
}

func TestAShortageComesAtOnceAndGoesSlowly(t *testing.T) {
	watched(t, nil, func(m *machine, g *gauge) {
		for _, step := range []struct {
			share       float64
			length      time.Duration
			least, most Shortage
		}{
			{0.3, sampleEvery / 2, Full, Full}, // nothing has been measured yet
			{0.3, time.Second, None, None},
			{0.9, sampleEvery + sampleEvery/10, Full, Full},
			{0.1, sampleEvery, 0.5, 0.9},
			{0.1, 4 * time.Second, None, 0.01},
			{0.475, time.Second, 0.49, 0.51},
		} {
			got := m.run(g, step.share, step.length)
			if got < step.least || got > step.most {
				t.Errorf("after %v with cores %v busy the shortage is %v, want %v to %v", step.length, step.share, got, step.least, step.most)
			}
		}
	})
}

func TestAnIdleProcessStopsMeasuring(t *testing.T) {
	watched(t, nil, func(m *machine, g *gauge) {
		m.run(g, 0.1, time.Second)
		time.Sleep(10 * time.Second)
		before := m.readsSoFar()
		time.Sleep(time.Minute)
		if m.readsSoFar() != before {
			t.Errorf("it measured %d times with nobody asking", m.readsSoFar()-before)
		}
		first, later := g.now().shortage, m.run(g, 0.1, time.Second)
		if first != Full || later != None {
			t.Errorf("after the idle time the shortage is %v, and then %v", first, later)
		}
	})
}

func TestAMachineThatCannotBeMeasuredCountsAsShort(t *testing.T) {
	watched(t, errors.ErrUnsupported, func(m *machine, g *gauge) {
		got := m.run(g, 0.1, time.Second)
		if got != Full {
			t.Errorf("the shortage is %v", got)
		}
	})
}
