package threads

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// A Stopwatch tells how much CPU time one goroutine's pieces of work take, without their waits for locks and cores. The zero Stopwatch is ready.
//
// Only a thread has such a clock, and a goroutine that keeps to one is slower to wake.
// So it measures some pieces, and takes the others to have run for the same share of their time.
type Stopwatch struct {
	pieces       int
	elapsed, ran time.Duration // sums over the latest that were measured
}

// Time runs work.
func (s *Stopwatch) Time(work func()) time.Duration {
	const measuredOneIn, remembered = 8, 64
	began := time.Now()
	if s.pieces++; s.pieces%measuredOneIn != 1 {
		work()
		return time.Duration(float64(time.Since(began)) * float64(s.ran+1) / float64(s.elapsed+1))
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := threadTime()
	work()
	ran := threadTime() - before
	s.elapsed += max(time.Since(began), ran) - s.elapsed/remembered
	s.ran += ran - s.ran/remembered
	return ran
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // it fails only for bad arguments
	return time.Duration(t.Nano())
}
