package quota

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

// A flood of 200 namespaces fills a shard, and goes on under four more leaders. Each finds a quiet tenant's backlog waiting.
func TestNewLeadersLeaveTheReserveToQuietTenants(t *testing.T) {
	const events, flooders, quiet, perSecond = 200_000, 200, 1 << 32, 30_000
	f, random := newFilling(events, time.Hour), rand.New(rand.NewPCG(1, 1))
	flood := func() (full float64) {
		for i := range 6 * perSecond {
			f.now += time.Second / perSecond
			if f.put(random.Uint64N(flooders)); (i < 20 || i%perSecond == 0) && !f.put(quiet) {
				t.Fatalf("the quiet tenant is refused at %v", f.now)
			}
		}
		return float64(f.used) / f.bytes
	}
	first, last := flood(), 0.0
	if first > 1-bulkReserve+bulkReserve/10 {
		t.Errorf("under its first leader the flood filled %.3f of the budget", first)
	}
	for leader := range 4 {
		before := max(first, last)
		f.Budget = NewBudget(events*eventBytes, true)
		if last = flood(); last > before+bulkReserve/3 || last > 1-bulkReserve/10 {
			t.Errorf("under new leader %d the flood went from %.3f of the budget to %.3f", leader+1, before, last)
		}
	}
	var taken error
	if last > first+bulkReserve/10 {
		taken = fmt.Errorf("the flood took another %.3f of the budget", last-first)
	}
	knownbug.Shows(t, "each new leader lets a flood take some of the reserve", taken)
}
