package disk

import (
	"errors"
	"fmt"
	"slices"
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

// floodOps runs a critical log beside three others that would sync every millisecond. It returns the p99 of the first, and the worst of the others'.
func floodOps(t *testing.T, d *device, class Options, bytesPerMs int, length time.Duration) (critical, bulk time.Duration) {
	shared, floods := &bucket{}, make([]time.Duration, 3)
	var writers sync.WaitGroup
	for i := range floods {
		writers.Go(func() {
			time.Sleep(time.Second + time.Duration(1+i)) // so that a run repeats
			floods[i] = commit(t, newPacedFS(d, shared, class), bytesPerMs, time.Millisecond, length)
		})
	}
	critical = commit(t, newPacedFS(d, shared, Options{Critical: true}), 1000, 5*time.Millisecond, length)
	writers.Wait()
	t.Logf("critical p99 %v, bulk %v", critical, slices.Max(floods))
	return critical, slices.Max(floods)
}

// The disk stops for a time when it is over its operations a second. The flood must not fall behind either.
func TestACriticalLogIsProtectedOnADiskThatLimitsOperations(t *testing.T) {
	const ms, promised = time.Millisecond, 100 * time.Millisecond
	for _, c := range []struct {
		ops        int64
		stop       time.Duration
		bytesPerMs int
	}{
		{1500, 250 * ms, 2000},
		{1500, 100 * ms, 500},
		{400, 250 * ms, 20_000},
		{3000, 250 * ms, 2000}, // just over the limit, so that stops are seconds apart
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := &device{mibs: 500, ops: c.ops, burst: c.stop, stop: c.stop, latency: ms / 5}
				if critical, bulk := floodOps(t, d, Options{Bulk: true}, c.bytesPerMs, 130*time.Second); critical > promised || bulk > promised {
					t.Errorf("want at most %v", promised)
				}
			})
		})
	}
}

func TestACriticalLogIsProtectedFromANormalShardsOperations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		d := &device{mibs: 500, ops: 1500, burst: 250 * ms, stop: 250 * ms, latency: ms / 5}
		var slow error
		if p99, _ := floodOps(t, d, Options{}, 2000, time.Minute); p99 > 100*ms {
			slow = fmt.Errorf("the critical p99 is %v", p99)
		}
		knownbug.Shows(t, "a normal shard's operations are not paced", slow)
	})
}

func TestSyncsAreSpacedOnlyWhileStallsRepeat(t *testing.T) {
	const stall, second = 200 * time.Millisecond, time.Second
	var s spacing
	now := time.Unix(1e9, 0)
	for _, c := range []struct {
		what           string
		after          time.Duration
		stalls, spaced bool
	}{
		{"one stall", 0, true, false},
		{"the same stall, at another replica", time.Millisecond, true, false},
		{"one much later", 20 * second, true, false},
		{"one soon after", 5 * second, true, true},
		{"one that spacing did not prevent", 40 * second, true, true},
		{"a minute", 21 * second, false, false},
		{"the first stall after that", second, true, true},
		{"a jump of the clock", -time.Hour, false, false},
	} {
		if now = now.Add(c.after); c.stalls {
			s.stalled(now, stall)
		}
		if gap := s.gap(now, 64<<10); gap > 0 != c.spaced || s.gap(now, unspacedBytes) > 0 {
			t.Errorf("after %s the gap is %v", c.what, gap)
		}
	}
}
