package fanout

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestFeedAsksOnlyForWhatIsWatched(t *testing.T) {
	withShard(t, Options{}, func(t *testing.T, s *testShard, c *testClient) {
		expectPolls := func(want string) {
			t.Helper()
			time.Sleep(time.Second)
			s.takeRequests()
			time.Sleep(time.Second)
			var got string
			if requests := s.takeRequests(); len(requests) > 0 {
				got = fmt.Sprintf("%s %v", requests[0].Ranges, requests[0].PrevKV)
			}
			if got != want {
				t.Fatalf("the feed asks for %q, want %q", got, want)
			}
		}
		expectPolls("")
		c.watch(prefix("a1", 0))
		expectPolls("[{a1 a2}] false")
		wide := prefix("a", 0)
		wide.PrevKv = true
		c.watch(wide)
		expectPolls("[{a b}] true")
		c.cancel(1)
		c.next()
		expectPolls("[{a1 a2}] false")
		c.close()
		expectPolls("")
	})
}

func TestStalledReaderCostsOthersNothingAndMissesNothing(t *testing.T) {
	const limit, writes = 1 << 20, 400
	withShard(t, Options{HistoryBytes: limit}, func(t *testing.T, s *testShard, stalled *testClient) {
		prompt := dial(t, s.resolve, false)
		prompt.watch(prefix("a", 0))
		stalled.watch(prefix("a", 0))
		for range writes {
			prompt.expect(fmt.Sprintf("0@%d a", s.put("a", strings.Repeat("v", 30_000))))
		}
		if held := s.hub.Stats().HistoryBytes; held > limit {
			t.Errorf("history holds %d bytes", held)
		}
		stalled.readThrough(2, 1+writes)
	})
}

func TestResumingWatchersShareCatchUp(t *testing.T) {
	const watchers, streams = 5000, 50
	withShard(t, Options{}, func(t *testing.T, s *testShard, _ *testClient) {
		key := func(i int) string { return fmt.Sprintf("pods/%05d-", i) }
		for i := range watchers {
			s.put(key(i), "")
		}
		var clients []*testClient
		for i := range watchers {
			if i < streams {
				clients = append(clients, dial(t, s.resolve, false))
			}
			clients[i%streams].create(prefix(key(i), int64(1+i/2)))
		}
		seen := map[string]bool{}
		for range 2 * watchers / streams {
			for _, c := range clients {
				for _, e := range c.next().Events {
					seen[string(e.Kv.Key)] = true
				}
			}
		}
		if stats := s.hub.Stats(); len(seen) != watchers || stats.CatchUpReads > watchers/25 {
			t.Errorf("%d of %d events came, with %+v", len(seen), watchers, stats)
		}
	})
}

func TestStalledStreamsHoldUpNoneOfACrowd(t *testing.T) {
	withShard(t, Options{}, func(t *testing.T, s *testShard, _ *testClient) {
		crowd := make([]*testClient, 522)
		for i := range crowd {
			crowd[i] = dial(t, s.resolve, false)
			crowd[i].watch(prefix("a", 0))
		}
		first := s.put("a", "")
		for i := 1; i < len(crowd); i += 2 {
			crowd[i].expect(fmt.Sprintf("0@%d a", first))
		}
		second := s.put("a", "")
		for i := 1; i < len(crowd); i += 2 {
			crowd[i].expect(fmt.Sprintf("0@%d a", second))
		}
		for i := 0; i < len(crowd); i += 2 {
			crowd[i].expect(fmt.Sprintf("0@%d a", first))
			crowd[i].expect(fmt.Sprintf("0@%d a", second))
		}
	})
}

// readThrough reads until the event of a revision has come, and checks that none from next on is missing.
func (c *testClient) readThrough(next, last int64) {
	c.tb.Helper()
	for next <= last {
		for _, e := range c.next().Events {
			if e.Kv.ModRevision != next {
				c.tb.Fatalf("got revision %d, want %d", e.Kv.ModRevision, next)
			}
			next++
		}
	}
}

func TestHistoryGrowsOnlyForAWatcherThatIsReading(t *testing.T) {
	const valueBytes, writes = 1 << 20, 3 * usualHistoryBytes >> 20
	withShard(t, Options{HistoryBytes: 1 << 30}, func(t *testing.T, s *testShard, slow *testClient) {
		slow.watch(prefix("a", 0))
		dial(t, s.resolve, false).watch(prefix("a", 0)) // and never read
		next := int64(2)
		for i := range writes {
			s.put("a", strings.Repeat("v", valueBytes))
			time.Sleep(100 * time.Millisecond)
			if i%5 == 4 {
				slow.readThrough(next, next)
				next++
			}
		}
		slow.readThrough(next, 1+writes)
		time.Sleep(2 * tickInterval)
		if stats := s.hub.Stats(); stats.CatchUpReads > 0 || stats.HistoryBytes > usualHistoryBytes {
			t.Errorf("after a watcher has caught up: %+v", stats)
		}
	})
}

func TestLaggingWatchersOfOneRangeShareItsChanges(t *testing.T) {
	const valueBytes, writes, watchers = 100_000, 200, 5
	withShard(t, Options{}, func(t *testing.T, s *testShard, _ *testClient) {
		for range writes {
			s.put("a", strings.Repeat("v", valueBytes))
		}
		var clients []*testClient
		for range watchers {
			clients = append(clients, dial(t, s.resolve, false))
			clients[len(clients)-1].watch(prefix("a", 2))
		}
		for _, c := range clients {
			c.readThrough(2, 1+writes)
			time.Sleep(2 * tickInterval)
		}
		if stats := s.hub.Stats(); stats.CatchUpBytes > writes*valueBytes*5/4 {
			t.Errorf("%d watchers of %d bytes, each far behind the last: %+v", watchers, writes*valueBytes, stats)
		}
	})
}

func TestProgressRequestsDoNotRestartABusyFeed(t *testing.T) {
	withShard(t, Options{}, func(t *testing.T, s *testShard, c *testClient) {
		c.watch(prefix("a", 0))
		s.slowFeed(3 * time.Millisecond)
		time.Sleep(pollWait + 10*time.Millisecond)
		c.readThrough(s.put("a", ""), 2)
		s.takeRequests()
		for range 20 {
			revision := s.put("a", "")
			c.requestProgress()
			c.expect(fmt.Sprintf("0@%d a", revision), fmt.Sprintf("-1@%d", revision))
		}
		if polls := len(s.takeRequests()); polls > 0 {
			t.Errorf("the feed was asked for again %d times", polls)
		}
	})
}

func TestATurnSendsLittleMoreThanItsRoom(t *testing.T) {
	const valueBytes, watches = 10_000, 100
	withShard(t, Options{}, func(t *testing.T, s *testShard, c *testClient) {
		for range watches {
			c.watch(prefix("a", 0))
		}
		for range 50 {
			s.put("a", strings.Repeat("v", valueBytes))
		}
		c.requestProgress()
		for range 20 {
			time.Sleep(pollWait)
			synctest.Wait()
			if held := len(bytes.Join(slices.Concat(c.posted...), nil)); held > testRoomBytes+2*valueBytes {
				t.Fatalf("a stream with room for %d bytes built %d", testRoomBytes, held)
			}
			c.next()
		}
	})
}

func TestOnlyWhatBringsAWatcherUpToDateIsModest(t *testing.T) {
	const valueBytes, writes = testRoomBytes, 10
	withShard(t, Options{}, func(t *testing.T, s *testShard, c *testClient) {
		c.watch(prefix("a", 0))
		for range writes {
			s.put("a", strings.Repeat("v", valueBytes))
		}
		time.Sleep(tickInterval)
		c.readThrough(2, 1+writes)
		// The first event may have been sent before there was a second.
		if modest := c.modestBytes.Load(); modest < valueBytes || modest >= 3*valueBytes {
			t.Errorf("%d bytes were modest", modest)
		}
	})
}

func TestLongTurnsAreKeptOffTheFeed(t *testing.T) {
	withShard(t, Options{}, func(t *testing.T, s *testShard, c *testClient) {
		declines := func(do func()) bool {
			before := c.declined.Load()
			do()
			time.Sleep(tickInterval)
			return c.declined.Load() > before
		}
		create, deliver := func() { c.watch(prefix("a", 0)) }, func() { s.put("a", "v") }
		if !declines(create) || declines(deliver) {
			t.Fatal("a creation should be declined, and an event not")
		}
		c.next()
		for range manyWatchers {
			c.watch(prefix("b", 0))
		}
		if time.Sleep(tickInterval); !declines(deliver) {
			t.Error("a stream of many watches was hurried")
		}
	})
}
