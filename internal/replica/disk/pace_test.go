package disk

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A device stores the bytes of one sync at a time, in order of arrival.
type device struct {
	FS
	mibs int64
	ops  int64 // a second, or 0 for any number

	// With a burst the device is a cloud's: fast until it is that far ahead of its
	// rate, and then stopped for a time.
	burst, stop time.Duration

	// Everything stops for up to noise, at random times about noiseEvery apart.
	noise, noiseEvery time.Duration

	latency time.Duration // of every sync

	stalls []stall // still to come

	mu                      sync.Mutex
	rand                    *rand.Rand
	free, paidAt, nextNoise time.Time
}

// A stall is a time for which a neighbour has the whole device.
type stall struct {
	at     time.Time
	length time.Duration
}

type deviceFile struct {
	File
	device   *device
	unsynced int64
}

func (d *device) Create(string, Use) (File, error) { return &deviceFile{device: d}, nil }

func (f *deviceFile) WriteAt(b []byte, _ int64) (int, error) {
	f.unsynced += int64(len(b))
	return len(b), nil
}

func (f *deviceFile) Close() error { return nil }

func latest(a, b time.Time) time.Time { return a.Add(max(b.Sub(a), 0)) }

func (f *deviceFile) Uncache(int64) {}

func (f *deviceFile) Push() error { return f.Sync() }

func (f *deviceFile) Sync() error {
	d := f.device
	d.mu.Lock()
	cost := time.Duration(f.unsynced * int64(time.Second) / (d.mibs << 20))
	if d.ops > 0 {
		cost = max(cost, time.Second/time.Duration(d.ops))
	}
	d.free = latest(time.Now(), d.free).Add(7) // no two wake at one instant, so that a run repeats
	if d.noise > 0 && d.free.After(d.nextNoise) {
		d.free = d.free.Add(time.Duration(d.rand.Int64N(int64(d.noise))))
		d.nextNoise = d.free.Add(time.Duration(d.rand.ExpFloat64() * float64(d.noiseEvery)))
	}
	if len(d.stalls) > 0 && d.free.After(d.stalls[0].at) {
		d.free, d.stalls = d.free.Add(d.stalls[0].length), d.stalls[1:]
	}
	if d.burst == 0 {
		d.free = d.free.Add(cost)
	} else if d.paidAt = latest(d.free, d.paidAt).Add(cost); d.paidAt.Sub(d.free) > d.burst {
		d.free = d.free.Add(d.stop)
	}
	wait := time.Until(d.free) + d.latency
	d.mu.Unlock()
	f.unsynced = 0
	time.Sleep(wait)
	return nil
}

// contend runs a critical log beside three bulk writers that go flat out. It
// returns the p99 that writes arriving every millisecond would see, and the bulk MiB/s.
func contend(t testing.TB, dir string, critical, bulk FS, headStart, length time.Duration) (time.Duration, float64) {
	latencies, mibs := contendFor(t, dir, critical, bulk, headStart, length)
	return p99Of(latencies), mibs
}

func p99Of(latencies []time.Duration) time.Duration {
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

// contendFor returns each write's latency. With a negative head start, the bulk writers are first.
func contendFor(t testing.TB, dir string, critical, bulk FS, headStart, length time.Duration) ([]time.Duration, float64) {
	ctx, cancel := context.WithTimeout(t.Context(), length)
	defer cancel()
	var (
		writers sync.WaitGroup
		total   atomic.Int64
	)
	for i := range 3 {
		writers.Go(func() {
			time.Sleep(max(headStart, 0) + time.Duration(1+i)) // never at the instant of the critical log, so that a run repeats
			f, err := bulk.Create(filepath.Join(dir, fmt.Sprint("bulk", i)), Foreground)
			block := make([]byte, 4<<20)
			for at := int64(0); err == nil && ctx.Err() == nil; at += int64(len(block)) {
				if _, err = f.WriteAt(block, at%(256<<20)); err == nil {
					err = f.Sync()
				}
				total.Add(int64(len(block)))
			}
			if err != nil {
				t.Error(err)
				return
			}
			f.Close()
		})
	}
	time.Sleep(-headStart)
	f, err := critical.Create(filepath.Join(dir, "critical"), Foreground)
	must(t, err)
	defer f.Close()
	var latencies []time.Duration
	page, start := make([]byte, 4096), time.Now()
	for arrival := start; ctx.Err() == nil; time.Sleep(time.Until(arrival)) {
		batchEnd := time.Now()
		_, err := f.WriteAt(page, int64(len(latencies)%64)*4096)
		must(t, err)
		must(t, f.Sync())
		for ; !arrival.After(batchEnd); arrival = arrival.Add(time.Millisecond) {
			latencies = append(latencies, time.Since(arrival))
		}
	}
	writers.Wait()
	return latencies, float64(total.Load()>>20) / time.Since(start).Seconds()
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type paceCase struct {
	name    string
	disk    *device
	maxP99  time.Duration
	minMiBs float64
}

// files returns a new disk of the case's kind, as a critical replica and a bulk one see it.
func (c paceCase) files() (critical, bulk FS) {
	shared, d := &bucket{}, &device{
		mibs: c.disk.mibs, burst: c.disk.burst, stop: c.disk.stop, noise: c.disk.noise, noiseEvery: c.disk.noiseEvery,
		latency: c.disk.latency + 200*time.Microsecond, rand: rand.New(rand.NewPCG(1, 1)),
	}
	return newPacedFS(d, shared, Options{Critical: true}), newPacedFS(d, shared, Options{Bulk: true})
}

func (c paceCase) expect(t *testing.T, p99 time.Duration, mibs float64) {
	t.Logf("critical p99 %v, bulk %.0f MiB/s", p99, mibs)
	if p99 > c.maxP99 || mibs < c.minMiBs {
		t.Errorf("want a p99 of at most %v and at least %.0f MiB/s", c.maxP99, c.minMiBs)
	}
}

func paceCases() []paceCase {
	const ms = time.Millisecond
	return []paceCase{
		{"a slow disk is shared", &device{mibs: 125}, 10 * ms, 85},
		{"a capped disk is shared", &device{mibs: 125, burst: 100 * ms, stop: 10 * ms}, 10 * ms, 85},
		{"a capped disk with long stops is shared", &device{mibs: 125, burst: time.Second, stop: 100 * ms}, 25 * ms, 85},
		{"a very slow disk is shared", &device{mibs: 20}, 50 * ms, 12},
		{"so is one with a very low cap", &device{mibs: 20, burst: 100 * ms, stop: 50 * ms}, 50 * ms, 12},
		{"a fast disk is not held back", &device{mibs: 2000}, 10 * ms, 1500},
		{"syncs that are always slow are not blamed on bulk", &device{mibs: 500, latency: 5 * ms}, 30 * ms, 350},
		{"nor are frequent stalls", &device{mibs: 2000, noise: 20 * ms, noiseEvery: 50 * ms}, 50 * ms, 1200},
		{"nor rare ones", &device{mibs: 2000, noise: 30 * ms, noiseEvery: 500 * ms}, 50 * ms, 1200},
	}
}

func TestPace(t *testing.T) {
	for _, c := range paceCases() {
		for _, headStart := range []time.Duration{0, 100 * time.Millisecond} {
			t.Run(fmt.Sprintf("%s, critical log %v first", c.name, headStart), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					critical, bulk := c.files()
					p99, mibs := contend(t, "", critical, bulk, headStart, 2*time.Minute)
					c.expect(t, p99, mibs)
				})
			})
		}
	}
}

// heldBack writes a flood's log, of 200 MiB/s, beside three critical logs. It returns
// for how long the flood was over 50 ms behind, after the second in which the limit first rises to it.
func heldBack(t *testing.T, d *device, length time.Duration) (held time.Duration) {
	const every = 5 * time.Millisecond
	shared, start := &bucket{}, time.Now()
	var logs sync.WaitGroup
	for i := range 3 {
		f, err := newPacedFS(d, shared, Options{Critical: true}).Create("", Foreground)
		must(t, err)
		logs.Go(func() {
			time.Sleep(time.Duration(1 + i)) // so that a run repeats
			for time.Since(start) < length && f.Sync() == nil {
				time.Sleep(time.Millisecond)
			}
		})
	}
	f, err := newPacedFS(d, shared, Options{Bulk: true}).Create("", Foreground)
	must(t, err)
	block := make([]byte, 1<<20)
	for due := start; due.Sub(start) < length; due = due.Add(every) {
		time.Sleep(time.Until(due))
		_, err := f.WriteAt(block, 0)
		must(t, errors.Join(err, f.Sync()))
		if time.Since(due) > 50*time.Millisecond && due.Sub(start) > time.Second {
			held += every
		}
	}
	logs.Wait()
	return held
}

func TestANeighboursStallsDoNotSlowAFloodThatFits(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		stalls                 int
		length, every, maxHeld time.Duration
	}{
		"one long stall":       {1, 1500 * ms, 0, 2000 * ms}, // and its backlog, at three times the flood's rate
		"two stalls together":  {2, 60 * ms, 100 * ms, 150 * ms},
		"a stall now and then": {10, 60 * ms, 1500 * ms, 300 * ms},
		"a run of stalls":      {4, 60 * ms, 120 * ms, 1500 * ms}, // which looks like a full disk, and costs one trial
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := &device{mibs: 2000, latency: ms / 5}
				for i := range c.stalls {
					d.stalls = append(d.stalls, stall{time.Now().Add(3*time.Second + time.Duration(i)*c.every), c.length})
				}
				held := heldBack(t, d, 20*time.Second)
				if t.Log(held); held > c.maxHeld {
					t.Errorf("want at most %v", c.maxHeld)
				}
			})
		})
	}
}

func TestAProvisionedRateIsNeverTried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared, d := &bucket{}, &device{mibs: 125, burst: time.Second, stop: 100 * time.Millisecond, latency: 200 * time.Microsecond}
		shared.provisioned.Store(125 << 20)
		p99, mibs := contend(t, "", newPacedFS(d, shared, Options{Critical: true}), newPacedFS(d, shared, Options{Bulk: true}), time.Millisecond, 10*time.Second)
		if p99 > time.Millisecond || mibs < 100 || shared.capacity.Load() != 0 {
			t.Errorf("critical p99 %v, bulk %.0f MiB/s, and the disk was found full at %d", p99, mibs, shared.capacity.Load())
		}
	})
}

// A cap of 10 MiB/s lasts a minute, and is lifted. Writers would use 100 MiB/s.
func TestADiskThatNoCommitWaitedForIsSoonUsedInFull(t *testing.T) {
	for _, spared := range []bool{true, false} {
		var e estimator
		step := func(most int64) {
			w := window{bytes: min(e.rate(), most) / 10, length: windowLength, spared: spared}
			if e.rate() > most && most < 100<<20 {
				w.late = w.length
			}
			e.step(w)
		}
		for range 600 {
			step(10 << 20)
		}
		for range 15 {
			step(100 << 20)
		}
		if full := e.rate() >= 100<<20; full != spared {
			t.Errorf("spared %v: 1.5 s later the rate is %d", spared, e.rate())
		}
	}
}

func TestPaceSurvivesClockJumps(t *testing.T) {
	p, now := &bucket{}, time.Unix(1e9, 0)
	p.provisioned.Store(10 << 20)
	for _, jump := range []time.Duration{0, -time.Hour, 2 * time.Hour} {
		now = now.Add(jump)
		p.report(now, 0, 0)
		p.take(now, 1<<20)
		if wait := p.take(now, 1<<20); wait <= 0 || wait > time.Second {
			t.Errorf("after a jump of %v the second MiB waits %v", jump, wait)
		}
	}
}

// BenchmarkSharedDisk measures the disk under TMPDIR with pacing off and on.
func BenchmarkSharedDisk(b *testing.B) {
	for _, mode := range []string{"unpaced", "paced"} {
		b.Run(mode, func(b *testing.B) {
			critical, bulk := OS(), OS()
			if shared := (&bucket{}); mode == "paced" {
				critical, bulk = newPacedFS(OS(), shared, Options{Critical: true}), newPacedFS(OS(), shared, Options{Bulk: true})
			}
			for b.Loop() {
				dir := b.TempDir()
				p99, mibs := contend(b, dir, critical, bulk, 0, 15*time.Second)
				b.ReportMetric(p99.Seconds()*1000, "critical-p99-ms")
				b.ReportMetric(mibs, "bulk-MiB/s")
				must(b, os.RemoveAll(dir))
			}
		})
	}
}
