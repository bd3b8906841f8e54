package greeting

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

// A node that loses all its dials makes them all again. In a crowd, that costs more than the handshakes would.
func TestANodeWithNoConnectionKeepsOneOfItsDials(t *testing.T) {
	const dials = 48
	keptAfter := func(wait time.Duration) int64 {
		var kept atomic.Int64
		synctest.Test(t, func(t *testing.T) {
			p := NewPlaces(1)
			for i := range 10 * dials { // of other nodes
				if p.Finished(); i%dials > 0 {
					p.Spare()
				}
			}
			ahead := p.Greet(nil)
			if ahead.enter() != nil {
				t.Fatal("a free place was refused")
			}
			var all sync.WaitGroup
			for range dials {
				all.Go(func() {
					g := p.Greet(nil)
					defer g.Leave()
					if g.enter() == nil {
						kept.Add(1)
					}
				})
			}
			time.Sleep(wait)
			ahead.Leave()
			all.Wait()
		})
		return kept.Load()
	}
	if keptAfter(sparePatience/2) == 0 {
		t.Error("the node has no connection after a short wait")
	}
	var dropped error
	if keptAfter(2*sparePatience) == 0 {
		dropped = fmt.Errorf("all %d were dropped", dials)
	}
	knownbug.Shows(t, "in a crowd that reconnects, a node that has no connection loses its dials", dropped)
}
