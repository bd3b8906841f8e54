package fanout

import (
	"fmt"
	"strings"
	"testing"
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
		for next := int64(2); next < 2+writes; {
			for _, e := range stalled.next().Events {
				if e.Kv.ModRevision != next {
					t.Fatalf("got revision %d, want %d", e.Kv.ModRevision, next)
				}
				next++
			}
		}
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
		crowd := make([]*testClient, 2*crowdShare+10)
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
