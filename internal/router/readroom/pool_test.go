package readroom

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
)

func TestHugeReadsFinishWithinTheBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, page, pages = 64, 1, 100
		pool := NewPool(capacity)
		var held atomic.Int64
		var lists sync.WaitGroup
		for flow := range admission.Flow(20) {
			lists.Go(func() {
				pass, err := pool.Enter(t.Context(), admission.Ticket{Level: admission.Normal, Flow: flow, Cost: 1}, page)
				if err != nil {
					t.Error(err)
					return
				}
				for range pages {
					if n := held.Add(page); n > capacity+pages*page {
						t.Errorf("%d bytes are held", n)
					}
					time.Sleep(time.Millisecond)
					if err := pass.Grow(t.Context(), page); err != nil {
						t.Error(err)
					}
				}
				held.Add(-pages * page)
				pass.Leave()
			})
		}
		time.Sleep(50 * time.Millisecond)
		began := time.Now()
		small, err := pool.Enter(t.Context(), admission.Ticket{Level: admission.Normal, Flow: 99, Cost: 1}, page)
		if err != nil || time.Since(began) > 0 {
			t.Fatalf("a small read waited %v: %v", time.Since(began), err)
		}
		small.Leave()
		lists.Wait()
		if pool.held != 0 || len(pool.unbounded) > 0 {
			t.Errorf("%d bytes were never given back", pool.held)
		}
	})
}

func TestPoolBillsTheBytesRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(1)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var read [2]atomic.Int64
		var readers sync.WaitGroup
		for i := range 16 {
			flow, size := i%2, 10_000+90_000*(i%2)
			readers.Go(func() {
				for ctx.Err() == nil {
					if pass, err := pool.Enter(ctx, admission.Ticket{Level: admission.Normal, Flow: admission.Flow(flow), Cost: 1}, 1); err == nil {
						pass.Hold(size)
						time.Sleep(time.Millisecond)
						read[flow].Add(int64(size))
						pass.Leave()
					}
				}
			})
		}
		readers.Wait()
		if small, large := read[0].Load(), read[1].Load(); large > small*11/10 || small > large*11/10 {
			t.Errorf("small reads got %d bytes and large ones %d", small, large)
		}
	})
}

func TestWaitingAtAFullPoolEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(1)
		stuck, _ := pool.Enter(t.Context(), admission.Ticket{Cost: 1}, 1)
		var refused *admission.RefusedError
		if _, err := pool.Enter(t.Context(), admission.Ticket{Cost: 1}, 1); !errors.As(err, &refused) {
			t.Errorf("got %v, want a refusal", err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if _, err := pool.Enter(ctx, admission.Ticket{Cost: 1}, 1); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v, want the deadline", err)
		}
		if stuck.Leave(); pool.held != 0 {
			t.Errorf("a reader that gave up holds %d bytes", pool.held)
		}
	})
}

// Far more reads than may wait come at once from a hundred flows, and each retries until it is served.
func TestAStormOfReadsLeavesThePoolBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reads, atOnce, size, each = 3000, 10, 140_000, 20 * time.Millisecond
		pool := NewPool(atOnce * size)
		ctx, cancel := context.WithTimeout(t.Context(), 2*reads/atOnce*each)
		defer cancel()
		var served atomic.Int64
		var readers sync.WaitGroup
		for i := range reads {
			readers.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(time.Duration(500+i%500) * time.Millisecond) {
					if pass, err := pool.Enter(ctx, admission.Ticket{Level: admission.Normal, Flow: admission.Flow(i % 100), Cost: admission.Cost(100)}, size); err == nil {
						time.Sleep(each)
						pass.Leave()
						served.Add(1)
						return
					}
				}
			})
		}
		readers.Wait()
		if served.Load() != reads {
			t.Errorf("in twice the time that they need, %d of %d reads were served", served.Load(), reads)
		}
	})
}

func TestEachAskIsAnsweredOnceAndHoldsNoGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const asks, waiting = 1024, 512 // the others are refused at once or displaced
		pool := NewPool(1)
		holder, _ := pool.Enter(t.Context(), admission.Ticket{Level: admission.Normal, Flow: 0, Cost: 1}, 1)
		var admitted, refused atomic.Int64
		ask := func(flow admission.Flow) {
			pool.Ask(admission.Ticket{Level: admission.Normal, Flow: flow, Cost: admission.MaxCost / waiting}, 1, func(pass *Pass, err error) {
				if _, ok := errors.AsType[*admission.RefusedError](err); ok {
					refused.Add(1)
					return
				}
				admitted.Add(1)
				pass.Leave()
			})
		}
		for i := range admission.Flow(asks) {
			ask(i % 100)
		}
		synctest.Wait()
		if held := goroutinesInBubble(); held == 0 || held > waiting/2 || refused.Load() != asks-waiting {
			t.Errorf("%d were refused, and there are %d goroutines", refused.Load(), held)
		}
		time.Sleep(admission.MaxWait + 2*sweepEvery)
		ask(100)
		holder.Leave()
		if time.Sleep(sweepEvery); admitted.Load() != 1 || refused.Load() != asks {
			t.Errorf("%d were admitted and %d refused", admitted.Load(), refused.Load())
		}
	})
}

func TestAModestFlowPassesAFullPool(t *testing.T) {
	const capacity, step = 6400, 100
	pool := NewPool(capacity)
	ended, cancel := context.WithCancel(t.Context()) // so that only what need not wait succeeds
	cancel()
	enter := func(flow admission.Flow) (*Pass, error) {
		return pool.Enter(ended, admission.Ticket{Level: admission.Normal, Flow: flow, Cost: 1}, step)
	}
	for range capacity / step {
		if _, err := enter(1); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := enter(1); err == nil {
		t.Error("the flow that has filled the pool gets more")
	}
	if pass, err := enter(2); err != nil || pass.Grow(ended, step) != nil {
		t.Errorf("another flow must wait: %v", err)
	}
	for flow := range admission.Flow(100) {
		_, _ = enter(3 + flow)
	}
	if pool.held != capacity*5/4 {
		t.Errorf("many flows hold %d", pool.held)
	}
}

// The slow clients ask for twenty lists each, whose memory they keep to the end.
func TestSlowReadersKeepNoOtherListWaiting(t *testing.T) {
	const capacity = 512
	for name, c := range map[string]struct {
		slowClients, slowPages, pages int
		flow                          admission.Flow
	}{
		"many lists": {1, 20, 30, 99}, "huge lists": {1, 300, 600, 99}, "the same flow": {1, 300, 300, 0}, "many clients": {6, 300, 30, 99},
	} {
		synctest.Test(t, func(t *testing.T) {
			pool := NewPool(capacity)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var held atomic.Int64
			list := func(conn uint64, flow admission.Flow, pages int) error {
				pass, err := pool.Enter(ctx, admission.Ticket{Level: admission.Normal, Flow: flow, Cost: 1}, 1)
				if err != nil {
					return err
				}
				defer func() { context.AfterFunc(ctx, pass.Leave) }()
				for pass.SendsTo(conn); pages > 1 && err == nil; pages-- {
					held.Add(1)
					time.Sleep(time.Millisecond)
					err = pass.Grow(ctx, 1)
				}
				return err
			}
			for i := range 20 * c.slowClients {
				go func() { _ = list(uint64(1+i/20), admission.Flow(i/20), c.slowPages) }()
			}
			time.Sleep(10 * time.Second)
			if n := int(held.Load()); n > capacity+min(c.slowClients, mostUnbounded)*c.slowPages {
				t.Errorf("%s: the slow clients hold %d", name, n)
			}
			began := time.Now()
			if err := list(99, c.flow, c.pages); err != nil || time.Since(began) > 2*time.Second {
				t.Errorf("%s: another client's list took %v: %v", name, time.Since(began), err)
			}
		})
	}
}

// goroutinesInBubble counts the running test's alone. runtime.NumGoroutine is an estimate of the whole process's.
func goroutinesInBubble() int {
	stacks := make([]byte, 16<<20)
	return bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte("synctest bubble"))
}
