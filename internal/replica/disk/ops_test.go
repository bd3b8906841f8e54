package disk

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// commit writes what arrives each millisecond as a log does: all that has come, in one sync, and at most once in gather.
// It returns the p99 of the arrivals.
func commit(t *testing.T, files FS, bytesPerMs int, gather, length time.Duration) time.Duration {
	f, err := files.Create("", Foreground)
	must(t, err)
	var latencies []time.Duration
	block, start := make([]byte, 2<<20), time.Now()
	for arrival := start; time.Since(start) < length; {
		began := time.Now()
		count := min(int(began.Sub(arrival)/time.Millisecond)+1, len(block)/bytesPerMs)
		_, err := f.WriteAt(block[:count*bytesPerMs], 0)
		must(t, errors.Join(err, f.Sync()))
		for range count {
			latencies, arrival = append(latencies, time.Since(arrival)), arrival.Add(time.Millisecond)
		}
		time.Sleep(time.Until(latest(arrival, began.Add(gather))))
	}
	return p99Of(latencies)
}

// Bulk logs share a disk that stops for 250 ms when it is over its declared operations a second.
func TestACriticalLogIsProtectedOnADiskThatLimitsOperations(t *testing.T) {
	const ms, length = time.Millisecond, time.Minute
	for _, c := range []struct {
		operations, declared int64
		floods, bytesPerMs   int
	}{{1500, 0, 3, 2000}, {1500, 1500, 3, 2000}, {400, 400, 3, 2000}, {3000, 3000, 3, 20_000}, {1500, 1500, 20, 500}} {
		synctest.Test(t, func(t *testing.T) {
			shared, d := &bucket{}, &device{mibs: 500, ops: c.operations, burst: 250 * ms, stop: 250 * ms, latency: ms / 5}
			shared.operations.provisioned.Store(c.declared)
			var writers sync.WaitGroup
			bulk := make([]time.Duration, c.floods)
			for i := range bulk {
				writers.Go(func() {
					time.Sleep(time.Second + time.Duration(1+i)) // so that a run repeats
					bulk[i] = commit(t, newPacedFS(d, shared, Options{Bulk: true}), c.bytesPerMs, ms, length)
				})
			}
			p99 := commit(t, newPacedFS(d, shared, Options{Critical: true}), 1000, 5*ms, length)
			writers.Wait()
			t.Logf("%+v: the critical p99 is %v, and the bulk one %v", c, p99, slices.Max(bulk))
			if protected := p99 < 10*ms && slices.Max(bulk) < time.Second; protected != (c.declared > 0) {
				t.Errorf("%+v: protected is %v", c, protected)
			}
		})
	}
}
