package fanout

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestQuietWatchersOutlastAFloodThatTheFeedCannotFollow(t *testing.T) {
	const step = 100 * time.Millisecond
	withShard(t, Options{HistoryBytes: 64 << 10}, func(t *testing.T, s *testShard, quiet *testClient) {
		idle, flooded := dial(t, s.resolve, false), dial(t, s.resolve, false)
		quiet.watch(prefix("a/quiet", 0))
		idle.watch(prefix("a/idle", 0))
		flooded.watch(prefix("a/", 0))
		s.slowFeed(time.Second) // 16 KiB a second, of 100
		s.slowCatchUp(64 << 10) // so both together carry less than the flood
		time.Sleep(pollWait)

		var owed []int64 // to the quiet watcher
		compactions := 0
		for i := range 400 {
			s.put("a/flood", strings.Repeat("v", 10_000))
			revision := s.put("a/quiet", "")
			owed = append(owed, revision)
			s.compact(revision)
			time.Sleep(step)
			for r := flooded.poll(time.Millisecond); r != nil; r = flooded.poll(time.Millisecond) {
				if r.Canceled {
					compactions++
					flooded.create(prefix("a/", 0))
				}
			}
			for r := quiet.poll(time.Millisecond); r != nil; r = quiet.poll(time.Millisecond) {
				if r.Canceled {
					t.Fatalf("after %d steps the quiet watcher got %v", i, r)
				}
				for _, e := range r.Events {
					if len(owed) == 0 || e.Kv.ModRevision != owed[0] {
						t.Fatalf("got revision %d, with %v owed", e.Kv.ModRevision, owed)
					}
					owed = owed[1:]
				}
			}
			if lag := time.Duration(len(owed)) * step; lag > 2*time.Second {
				t.Fatalf("after %d steps the quiet watcher is %v behind", i, lag)
			}
		}
		if compactions < 2 {
			t.Fatalf("the flood's watcher was compacted %d times", compactions)
		}
		revision := s.put("a/idle", "")
		time.Sleep(time.Second)
		idle.expect(fmt.Sprintf("0@%d a/idle", revision))
	})
}
