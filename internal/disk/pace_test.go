package disk

import (
	"context"
	"fmt"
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
	rate    int64
	latency func() time.Duration

	mu   sync.Mutex
	free time.Time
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

func (f *deviceFile) Sync() error {
	d := f.device
	d.mu.Lock()
	d.free = time.Now().Add(max(time.Until(d.free), 0) + time.Duration(f.unsynced*int64(time.Second)/d.rate))
	wait := time.Until(d.free) + d.latency()
	d.mu.Unlock()
	f.unsynced = 0
	time.Sleep(wait)
	return nil
}

// contend runs a critical log beside three bulk writers that go flat out. It
// returns the p99 that writes arriving every millisecond would see, and the bulk MiB/s.
func contend(t testing.TB, dir string, critical, bulk FS, length time.Duration) (time.Duration, float64) {
	ctx, cancel := context.WithTimeout(t.Context(), length)
	defer cancel()
	var (
		writers sync.WaitGroup
		total   atomic.Int64
	)
	for i := range 3 {
		writers.Go(func() {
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
	f, err := critical.Create(filepath.Join(dir, "critical"), Foreground)
	must(t, err)
	defer f.Close()
	var latencies []time.Duration
	start := time.Now()
	for arrival := start; ctx.Err() == nil; time.Sleep(time.Until(arrival)) {
		batchEnd := time.Now()
		_, err := f.WriteAt(make([]byte, 4096), int64(len(latencies)%64)*4096)
		must(t, err)
		must(t, f.Sync())
		for ; !arrival.After(batchEnd); arrival = arrival.Add(time.Millisecond) {
			latencies = append(latencies, time.Since(arrival))
		}
	}
	writers.Wait()
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100], float64(total.Load()>>20) / time.Since(start).Seconds()
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestPace(t *testing.T) {
	steady := func(d time.Duration) func() time.Duration { return func() time.Duration { return d } }
	syncs := 0
	for _, c := range []struct {
		name            string
		mibs            int64
		criticalLatency func() time.Duration
		maxP99          time.Duration
		minMiBs         float64
	}{
		{"a slow disk is shared", 125, steady(200 * time.Microsecond), 10 * time.Millisecond, 70},
		{"a fast disk is not held back", 2000, steady(100 * time.Microsecond), 10 * time.Millisecond, 1000},
		{"syncs that are always slow are not blamed on bulk", 500, steady(15 * time.Millisecond), 60 * time.Millisecond, 350},
		{"stalls from elsewhere do not starve bulk", 2000, func() time.Duration {
			if syncs++; syncs%20 == 0 {
				return 50 * time.Millisecond
			}
			return 100 * time.Microsecond
		}, time.Second, 250},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				shared, d := &pace{}, &device{rate: c.mibs << 20, latency: steady(100 * time.Microsecond)}
				critical := newPacedFS(slowed{d, c.criticalLatency}, shared, Options{Critical: true})
				p99, mibs := contend(t, "", critical, newPacedFS(d, shared, Options{Bulk: true}), 15*time.Second)
				t.Logf("critical p99 %v, bulk %.0f MiB/s", p99, mibs)
				if p99 > c.maxP99 || mibs < c.minMiBs {
					t.Errorf("want a p99 of at most %v and at least %.0f MiB/s", c.maxP99, c.minMiBs)
				}
			})
		})
	}
}

// slowed adds to the syncs of one user of a device.
type slowed struct {
	FS
	extra func() time.Duration
}

type slowedFile struct {
	File
	extra func() time.Duration
}

func (s slowed) Create(path string, use Use) (File, error) {
	f, err := s.FS.Create(path, use)
	return slowedFile{f, s.extra}, err
}

func (f slowedFile) Sync() error {
	time.Sleep(f.extra())
	return f.File.Sync()
}

func TestPaceSurvivesClockJumps(t *testing.T) {
	p, now := &pace{}, time.Unix(1e9, 0)
	for _, jump := range []time.Duration{0, -time.Hour, 2 * time.Hour} {
		now = now.Add(jump)
		p.report(now, 0)
		p.reserve(now, 1<<20)
		if wait := p.reserve(now, 1<<20); wait <= 0 || wait > time.Second {
			t.Errorf("after a jump of %v the second MiB waits %v", jump, wait)
		}
	}
}

// BenchmarkSharedDisk measures the disk under TMPDIR with pacing off and on.
func BenchmarkSharedDisk(b *testing.B) {
	for _, mode := range []string{"unpaced", "paced"} {
		b.Run(mode, func(b *testing.B) {
			critical, bulk := OS(), OS()
			if shared := (&pace{}); mode == "paced" {
				critical, bulk = newPacedFS(OS(), shared, Options{Critical: true}), newPacedFS(OS(), shared, Options{Bulk: true})
			}
			for b.Loop() {
				dir := b.TempDir()
				p99, mibs := contend(b, dir, critical, bulk, 15*time.Second)
				b.ReportMetric(p99.Seconds()*1000, "critical-p99-ms")
				b.ReportMetric(mibs, "bulk-MiB/s")
				must(b, os.RemoveAll(dir))
			}
		})
	}
}
