package disk

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/testkit/knownbug"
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

// Three bulk logs of 2 MB/s each share a disk that stops for 250 ms when it is over 1,500 operations a second.
func TestACriticalLogIsProtectedOnADiskThatLimitsOperations(t *testing.T) {
	const ms, length, promised = time.Millisecond, time.Minute, 100 * time.Millisecond
	beside := func(floods int) (p99 time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			shared, d := &bucket{}, &device{mibs: 500, ops: 1500, burst: 250 * ms, stop: 250 * ms, latency: ms / 5}
			var writers sync.WaitGroup
			for i := range floods {
				writers.Go(func() {
					time.Sleep(time.Second + time.Duration(1+i)) // so that a run repeats
					commit(t, newPacedFS(d, shared, Options{Bulk: true}), 2000, ms, length)
				})
			}
			p99 = commit(t, newPacedFS(d, shared, Options{Critical: true}), 1000, 5*ms, length)
			writers.Wait()
		})
		return p99
	}
	if p99 := beside(0); p99 > promised {
		t.Fatalf("the critical p99 is %v with no flood", p99)
	}
	var slow error
	if p99 := beside(3); p99 > promised {
		slow = fmt.Errorf("the critical p99 is %v", p99)
	}
	knownbug.Shows(t, "a flood's operations are not paced", slow)
}
