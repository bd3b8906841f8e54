package fanout

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestQuietWatcherKeepsPassingALateFeed(t *testing.T) {
	const step, troubleAt = 100 * time.Millisecond, 30
	large := strings.Repeat("v", 20_000)
	for name, trouble := range map[string]func(*testing.T, *testShard) (owed []int64){
		"after a large value": func(_ *testing.T, s *testShard) []int64 { return []int64{s.put("a/quiet", large)} },
		"after a burst": func(_ *testing.T, s *testShard) (owed []int64) {
			for range 40 {
				owed = append(owed, s.put("a/quiet", large[:1000]))
			}
			return owed
		},
		"beside a revision that is too large for another": func(t *testing.T, s *testShard) []int64 {
			dial(t, s.resolve, false).watch(prefix("a/huge", 0))
			s.mu.Lock()
			s.maxReply = 50_000
			s.mu.Unlock()
			s.put("a/huge", strings.Repeat(large, 3))
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			withShard(t, Options{HistoryBytes: 64 << 10}, func(t *testing.T, s *testShard, quiet *testClient) {
				quiet.watch(prefix("a/quiet", 0))
				drain(dial(t, s.resolve, false), "a/flood")
				s.slowFeed(time.Second)
				time.Sleep(pollWait)
				var owed []int64
				for i := range 100 {
					if i == troubleAt {
						owed = append(owed, trouble(t, s)...)
					}
					s.put("a/flood", large[:10_000])
					owed = append(owed, s.put("a/quiet", ""))
					time.Sleep(step)
					owed = quiet.collect(owed)
					if i > troubleAt+15 && len(owed) > 5 {
						t.Fatalf("after %d steps the quiet watcher is owed %d changes", i, len(owed))
					}
				}
				if s.hub.Stats().FeedLag == 0 {
					t.Error("the feed is not late")
				}
			})
		})
	}
}

func TestACompactedCursorHoldsUpNoOtherBehindALateFeed(t *testing.T) {
	withShard(t, Options{HistoryBytes: 64 << 10}, func(t *testing.T, s *testShard, quiet *testClient) {
		large := strings.Repeat("v", 20_000)
		quiet.watch(prefix("a/quiet", 0))
		drain(dial(t, s.resolve, false), "a/flood")
		s.slowFeed(time.Hour)
		time.Sleep(2 * pollWait)
		var revision int64
		for range 200 {
			revision = s.put("a/flood", large)
		}
		time.Sleep(3 * tickInterval)
		s.compact(revision)
		s.forget()
		for _, value := range []string{large, ""} {
			revision := s.put("a/quiet", value)
			time.Sleep(time.Second)
			quiet.expect(fmt.Sprintf("0@%d a/quiet", revision))
		}
	})
}

// drain watches a prefix, and reads all that comes.
func drain(c *testClient, p string) {
	c.watch(prefix(p, 0))
	go func() {
		for {
			select {
			case <-c.responses:
			case <-c.ctx.Done():
				return
			}
		}
	}()
}

func TestACatchUpReadEndsOnlyTheWatchersWhoseHistoryIsGone(t *testing.T) {
	withShard(t, Options{}, func(t *testing.T, s *testShard, _ *testClient) {
		s.slowFeed(time.Hour)
		gone := s.put("gone", "")
		s.compact(s.put("b", ""))
		s.forget()
		kept := s.put("kept", "")
		s.compact(s.put("b", "")) // whose history stays for some seconds

		r := round{from: gone}
		for key, next := range map[string]int64{"gone": gone, "kept": kept} {
			in := &interest{name: &interestName{span: span{key, key + "\x00"}}}
			r.watchers = append(r.watchers, &watcher{stream: &stream{conn: dial(t, s.resolve, false)}, interest: in, next: next, place: lagging})
		}
		s.hub.readRound(t.Context(), r)
		s.hub.mu.Lock()
		defer s.hub.mu.Unlock()
		for _, w := range r.watchers {
			if ended := w.next < w.lost; ended != (w.next == gone) {
				t.Errorf("the watcher at %d is told of a compaction at %d", w.next, w.lost)
			}
		}
	})
}

// collect reads the events that have come, which must be the first of those owed, and returns the rest.
func (c *testClient) collect(owed []int64) []int64 {
	for r := c.poll(time.Millisecond); r != nil; r = c.poll(time.Millisecond) {
		for _, e := range r.Events {
			if len(owed) == 0 || e.Kv.ModRevision != owed[0] {
				c.tb.Fatalf("got revision %d, with %v owed", e.Kv.ModRevision, owed)
			}
			owed = owed[1:]
		}
	}
	return owed
}
