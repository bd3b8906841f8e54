package disk

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestACriticalLogThatStartsInAFloodIsProtected(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		disk   *device
		maxP99 time.Duration // as in TestPace
	}{
		{&device{mibs: 125}, 10 * ms},
		{&device{mibs: 125, burst: 100 * ms, stop: 10 * ms}, 10 * ms},
		{&device{mibs: 20}, 50 * ms},
		{&device{mibs: 20, burst: 100 * ms, stop: 50 * ms}, 50 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			shared := &bucket{}
			c.disk.latency = 200 * time.Microsecond
			critical, bulk := newPacedFS(c.disk, shared, Options{Critical: true}), newPacedFS(c.disk, shared, Options{Bulk: true})
			latencies, _ := contendFor(t, "", critical, bulk, -ms, 130*time.Second)
			if p99 := p99Of(latencies[10_000:]); p99 > c.maxP99 { // the first ten seconds are for finding the pace
				t.Errorf("on %d MiB/s with stops of %v, the critical p99 is %v", c.disk.mibs, c.disk.stop, p99)
			}
		})
	}
}
