package threads

import (
	"runtime/metrics"
	"syscall"
	"time"
)

const (
	longWait = 2 * time.Millisecond
	// The runtime times one in eight of a goroutine's waits. Among so few, one or two long ones say nothing.
	fewWaits = 30
)

// A meter measures the process's load.
type meter struct {
	samples []metrics.Sample
	last    totals
}

// totals count from the start of the process.
type totals struct {
	at               time.Time
	cpu              time.Duration
	waits, longWaits uint64 // of goroutines, for a thread
}

func newMeter() *meter {
	m := &meter{samples: []metrics.Sample{{Name: "/sched/latencies:seconds"}, {Name: "/gc/scan/total:bytes"}}}
	m.read()
	return m
}

// read returns the load since the last call.
func (m *meter) read() load {
	metrics.Read(m.samples)
	now, then := totals{at: time.Now(), cpu: CPUTime()}, m.last
	waits := m.samples[0].Value.Float64Histogram()
	for i, count := range waits.Counts {
		if now.waits += count; waits.Buckets[i] >= longWait.Seconds() {
			now.longWaits += count
		}
	}
	m.last = now
	window := now.at.Sub(then.at)
	return load{
		window:       window,
		cores:        float64(now.cpu-then.cpu) / float64(window),
		waitedShare:  float64(now.longWaits-then.longWaits) / float64(max(now.waits-then.waits, fewWaits)),
		scannedBytes: m.samples[1].Value.Uint64(),
	}
}

// CPUTime returns how long all the process's threads have run.
func CPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
