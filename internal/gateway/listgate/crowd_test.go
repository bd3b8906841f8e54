package listgate

import (
	"net/http"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// cpuTime does not run on while the host is starved.
func cpuTime(t *testing.T) time.Duration {
	var used syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &used); err != nil {
		t.Fatal(err)
	}
	return time.Duration(used.Utime.Nano())
}

// Steps that each walked all flows would take minutes here.
func TestAQueueOfManyUsersDrainsInOrderAtASteadyCost(t *testing.T) {
	const users, budget = 40_000, 20 * time.Second
	synctest.Test(t, func(t *testing.T) {
		g, began := New(), cpuTime(t)
		checkBudget := func(step string, user uint64) {
			if cpuTime(t)-began > budget {
				t.Fatalf("%s: %d of %d users have taken %v of CPU", step, user, users, budget)
			}
		}
		passed := make(chan *Read, users)
		for user := range uint64(users) {
			g.Enter(t.Context(), Request{"configmaps", ShapeOfGet(user, "configmaps"), user, user, Get}, func(r *Read) { passed <- r })
			checkBudget("arriving", user)
		}
		for user := range uint64(users) {
			synctest.Wait()
			read := <-passed
			if read == nil || read.Flow != user {
				t.Fatalf("the turn of user %d went to %+v", user, read)
			}
			read.Began(http.StatusOK, "")
			read.End(true)
			checkBudget("leaving", user)
		}
		expectIdle(t, g)
	})
}

// A poll loop ends reads, and a renewal waits for whatever that waits for.
func TestEndingAReadDoesNotWaitForTheGate(t *testing.T) {
	g := New()
	read := admitted(t, g, Request{Form: MarkedWatch})
	g.mu.Lock()
	unlock := sync.OnceFunc(g.mu.Unlock)
	late := time.AfterFunc(20*time.Second, unlock)
	read.End(true)
	if !late.Stop() {
		t.Fatal("it has waited")
	}
	unlock()
	for g.Stats().UnderWay > 0 {
		time.Sleep(time.Millisecond)
	}
}
