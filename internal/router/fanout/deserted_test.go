package fanout

import (
	"strings"
	"testing"
	"time"
)

// The watcher begins some seconds behind a range that gets 10 MB a second, and catch-up is twice as fast.
func TestAWatcherThatBeginsBehindJoinsTheFeed(t *testing.T) {
	const valueBytes, gap, writes = 1 << 20, 100 * time.Millisecond, 210
	for name, c := range map[string]struct{ behind, historyBytes, mostTwice int64 }{
		"history lasts until it arrives":  {130, 1 << 30, 3},
		"the feed leaves it out for long": {80, 16 << 20, 30},
	} {
		withShard(t, Options{HistoryBytes: c.historyBytes}, func(t *testing.T, s *testShard, client *testClient) {
			s.slowCatchUp(20 * valueBytes)
			value := strings.Repeat("v", valueBytes)
			for range c.behind {
				s.put("a", value)
			}
			client.watch(prefix("a", 2))
			go func() {
				for range writes - c.behind {
					time.Sleep(gap)
					s.put("a", value)
				}
			}()
			client.readThrough(2, 1+writes)
			stats := s.hub.Stats()
			if fed, caught := stats.FeedBytes/valueBytes, stats.CatchUpBytes/valueBytes; fed+caught > writes+c.mostTwice || caught > writes-20 {
				t.Errorf("%s: of %d changes, the feed brought %d and catch-up %d", name, writes, fed, caught)
			}
		})
	}
}
