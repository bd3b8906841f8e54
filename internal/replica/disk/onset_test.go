package disk

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A throttle limits a fast disk as Linux does. It hands out its bytes and operations a tenth of a second at a time, and all writes wait in one queue.
type throttle struct {
	FS
	bytes, operations int64 // a second; no operations means any number

	mu                          sync.Mutex
	free, bytesPaid, countsPaid time.Time
}

const throttleSlice = 100 * time.Millisecond

type throttledFile struct {
	File
	*throttle
	unsynced int64
}

func (d *throttle) Create(string, Use) (File, error) { return &throttledFile{throttle: d}, nil }

func (f *throttledFile) WriteAt(b []byte, _ int64) (int, error) {
	f.unsynced += int64(len(b))
	return len(b), nil
}

func (f *throttledFile) Uncache(int64) {}
func (f *throttledFile) Push() error   { return f.Sync() }

func (f *throttledFile) Sync() error {
	f.mu.Lock()
	f.free = latest(time.Now(), f.free).Add(7) // no two wake at one instant, so that a run repeats
	pay := func(paid *time.Time, count, perSecond int64) {
		if perSecond > 0 {
			*paid = latest(*paid, f.free.Truncate(throttleSlice)).Add(time.Duration(count * int64(time.Second) / perSecond))
			f.free = latest(f.free, paid.Truncate(throttleSlice))
		}
	}
	pay(&f.bytesPaid, f.unsynced, f.bytes)
	pay(&f.countsPaid, int64(operationsOf(int(f.unsynced))), f.operations)
	wait := time.Until(f.free) + 200*time.Microsecond
	f.mu.Unlock()
	f.unsynced = 0
	time.Sleep(wait)
	return nil
}

// Three replicas of a bulk shard begin something large at one moment, on a disk whose limit nobody has declared or met.
// The critical p99 is of only 20 s, so it counts what finding that limit costs.
func TestFindingADisksLimitKeepsCriticalSyncsQuick(t *testing.T) {
	const ms, onset, length = time.Millisecond, 5 * time.Second, 20 * time.Second
	for _, c := range []struct {
		mb, operations         int64
		logBytesPerMs, savedMB int
	}{
		{40, 0, 4000, 100}, {60, 0, 4000, 200}, {125, 0, 4000, 500}, {125, 0, 20_000, 200}, {20, 0, 1000, 50},
		{40, 0, 100_000, 0}, {125, 0, 100_000, 0}, {125, 0, 100_000, 100},
		{500, 1000, 2000, 0}, {500, 1500, 20_000, 0}, {125, 1000, 4000, 200},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				shared, d := &bucket{}, &throttle{bytes: c.mb * 1e6, operations: c.operations}
				var writers sync.WaitGroup
				for i := range 3 {
					bulk := newPacedFS(d, shared, Options{Bulk: true})
					writers.Go(func() {
						time.Sleep(time.Second + time.Duration(1+i))
						commit(t, bulk, c.logBytesPerMs, ms, length)
					})
					writers.Go(func() {
						time.Sleep(onset + time.Duration(1+i))
						f, err := bulk.Create("", Background)
						for block, left := make([]byte, 250_000), 4*c.savedMB; left > 0 && err == nil; left-- {
							_, err = f.WriteAt(block, 0)
						}
						must(t, errors.Join(err, f.Sync()))
					})
				}
				p99 := commit(t, newPacedFS(d, shared, Options{Critical: true}), 1000, 5*ms, length)
				writers.Wait()
				if t.Log(p99); p99 > 100*ms*2/3 {
					t.Error("the critical p99 is over two thirds of what a renewal may take")
				}
			})
		})
	}
}
