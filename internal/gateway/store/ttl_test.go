package store

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTTLLeasesAreSharedWithinTheirLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var granted atomic.Int64
		var keys [mostSpares]atomic.Int64
		leases := ttlLeases{seconds: 3660, grant: func(int64) (int64, error) {
			time.Sleep(10 * time.Millisecond)
			return granted.Add(1), nil
		}}
		take := func() int64 {
			id, _ := leases.take(t.Context(), time.Now())
			keys[id].Add(1)
			return id
		}
		take()
		began := time.Now()
		var writers sync.WaitGroup
		for range 10 {
			writers.Go(func() {
				for range 250 {
					take()
					time.Sleep(time.Millisecond)
				}
			})
		}
		writers.Wait()
		if time.Since(began) != 250*time.Millisecond || keys[1].Load() != keysPerLease || keys[2].Load() != keysPerLease {
			t.Errorf("the flood took %v, and its first leases have %d and %d keys", time.Since(began), keys[1].Load(), keys[2].Load())
		}
		time.Sleep(longestUse)
		old := granted.Load()
		fresh := take()
		if leases.drop(fresh); fresh <= old || take() == fresh {
			t.Error("a lease that is old, or gone, was used again")
		}
	})
}

func TestAFloodOutrunsNoSlowGrant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const grantTime = 100 * time.Millisecond
		var granted atomic.Int64
		leases := ttlLeases{seconds: 3660, grant: func(int64) (int64, error) {
			time.Sleep(grantTime)
			return granted.Add(1), nil
		}}
		for ms := range 2000 {
			for range 100 {
				if _, wait := leases.tryTake(time.Now()); wait != nil && ms >= 1000 {
					t.Fatalf("a write had to wait %d ms into a flood of 100,000 a second", ms)
				}
			}
			time.Sleep(time.Millisecond)
		}
		if time.Sleep(grantTime); granted.Load() > 200+mostSpares {
			t.Errorf("%d leases were granted", granted.Load())
		}
	})
}

func TestAWriteFailsWithItsGrantAndNeedsNoneWithoutATTL(t *testing.T) {
	leases := ttlLeases{seconds: 5, grant: func(int64) (int64, error) { return 0, ErrBusy }}
	if _, err := leases.take(t.Context(), time.Now()); !errors.Is(err, ErrBusy) {
		t.Error(err)
	}
	leases.set(0)
	if id, err := leases.take(t.Context(), time.Now()); id != 0 || err != nil {
		t.Error(id, err)
	}
}
