package fanout

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// addGaps makes a shard count as striped. A write that nobody watches then stands for one that changes nothing.
func addGaps(s *testShard) {
	s.mu.Lock()
	s.sendsGaps = true
	s.mu.Unlock()
	addStripe(s)
}

func notified(r *pb.WatchCreateRequest) *pb.WatchCreateRequest {
	r.ProgressNotify = true
	return r
}

func TestACacheIsToldAtOnceOfARevisionWithNoEvent(t *testing.T) {
	withShard(t, Options{}, func(t *testing.T, s *testShard, cache *testClient) {
		addGaps(s)
		plain, oneKey, elsewhere, future := dial(t, s.resolve, false), dial(t, s.resolve, false), dial(t, s.resolve, false), dial(t, s.resolve, false)
		cache.watch(notified(prefix("a", 0)))
		plain.watch(prefix("a", 0))
		oneKey.watch(notified(&pb.WatchCreateRequest{Key: []byte("a1")}))
		elsewhere.watch(notified(prefix("b", 0)))
		future.watch(notified(prefix("a", 100)))
		s.put("a1", "")
		for _, c := range []*testClient{cache, plain, oneKey} {
			c.expect("0@2 a1")
		}
		for range 3 {
			gap := s.put("unwatched", "")
			if r := cache.poll(10 * time.Millisecond); r == nil || len(r.Events) > 0 || r.Header.Revision != gap {
				t.Fatalf("after revision %d the cache got %v", gap, r)
			}
		}
		for _, c := range []*testClient{cache, plain, oneKey, elsewhere, future} {
			c.expectSilence(100 * time.Millisecond)
		}
	})
}

func TestNoticesOfGapsAreRationed(t *testing.T) {
	withShard(t, Options{}, func(t *testing.T, s *testShard, c *testClient) {
		const watches, writes = 500, 1000
		addGaps(s)
		for i := range watches {
			c.watch(notified(prefix(fmt.Sprint("a", i), 0)))
		}
		began, notices := time.Now(), 0
		for range writes {
			s.put("unwatched", "")
			for c.poll(time.Millisecond) != nil {
				notices++
			}
		}
		if most := watches + int(time.Since(began)/pausePerNotice); notices < watches || notices > most {
			t.Errorf("there were %d notices, want %d to %d", notices, watches, most)
		}
	})
}
