package gctune

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"testing"
	"time"
)

func metric(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

func TestTuningGoesOnWhileThreadsComeAndGo(t *testing.T) {
	const percent, cycles = "/gc/gogc:percent", "/gc/cycles/total:gc-cycles"
	t.Setenv("GOGC", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	Start(true)
	for round := range 100 {
		runtime.GOMAXPROCS(8)
		var collecting sync.WaitGroup
		before := metric(cycles)
		for collecting.Go(runtime.GC); metric(cycles) == before; {
			runtime.Gosched() // until the sweep begins
		}
		runtime.GOMAXPROCS(1)
		collecting.Wait()

		large := round%2 == 0
		heap := make([]byte, (1-round%2)*(64<<20))
		for deadline := time.Now().Add(30 * time.Second); (metric(percent) <= 100) != large; runtime.GC() {
			if time.Now().After(deadline) {
				t.Fatalf("a heap of %d MiB may grow by %d%%", len(heap)>>20, metric(percent))
			}
		}
		runtime.KeepAlive(heap)
	}
}
