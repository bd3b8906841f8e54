package fanout

import (
	"strings"
	"testing"
	"time"
)

// withBacklog has 100 MB of changes to one key, and a round trip of 10 ms for catch-up.
func withBacklog(t *testing.T, test func(t *testing.T, s *testShard, c *testClient, last int64)) {
	withShard(t, Options{HistoryBytes: 512 << 20}, func(t *testing.T, s *testShard, c *testClient) {
		s.bulkTrip = 10 * time.Millisecond
		value, last := strings.Repeat("v", 200_000), int64(0)
		for range 500 {
			last = s.put("a", value)
		}
		test(t, s, c, last)
	})
}

func TestRoundTripsDoNotBoundALongCatchUp(t *testing.T) {
	withBacklog(t, func(t *testing.T, s *testShard, c *testClient, last int64) {
		began := time.Now()
		c.watch(prefix("a", 2))
		c.readThrough(2, last)
		if took, read := time.Since(began), s.hub.Stats().CatchUpBytes; took > 300*time.Millisecond || read > 101e6 {
			t.Errorf("it took %v, and read %d bytes", took, read)
		}
	})
}

func TestAChaseStopsForAWatcherThatDoesNotRead(t *testing.T) {
	withBacklog(t, func(t *testing.T, s *testShard, c *testClient, last int64) {
		c.watch(prefix("a", 2))
		time.Sleep(2 * chasePatience)
		s.hub.mu.Lock()
		chases := len(s.hub.chases)
		s.hub.mu.Unlock()
		if reads := s.hub.Stats().CatchUpReads; reads != 1+loansAhead || chases > 0 {
			t.Errorf("there were %d reads, and %d chases go on", reads, chases)
		}
		c.readThrough(2, last)
	})
}
