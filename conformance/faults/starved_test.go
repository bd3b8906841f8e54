package faults

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"time"
)

// Short pauses are how a limit on CPU acts, and none is long enough for an election.
func TestALeaderThatAloneIsShortOfCPUHandsOver(t *testing.T) {
	play(t, layout{}, func(s *stage) {
		victim := s.leader()
		starving, stop := context.WithCancel(s.t.Context())
		var throttle sync.WaitGroup
		defer throttle.Wait()
		defer stop()
		throttle.Go(func() {
			for starving.Err() == nil {
				_ = syscall.Kill(s.pids[victim], syscall.SIGSTOP) // it is ours, and runs
				time.Sleep(80 * time.Millisecond)
				_ = syscall.Kill(s.pids[victim], syscall.SIGCONT)
				time.Sleep(10 * time.Millisecond)
			}
		})
		s.eventually("another replica leads", func() bool { return s.leader() != victim })
	})
}
