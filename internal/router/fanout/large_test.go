package fanout

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// A connection copies small parts, so a large revision must reach it as large ones.
func TestWatchersWithoutPrevKVShareALargeRevision(t *testing.T) {
	const keys, watchers = 10_000, 20
	withShard(t, Options{}, func(t *testing.T, s *testShard, withPrev *testClient) {
		for i := range keys {
			s.put(fmt.Sprintf("a/%050d", i), "v")
		}
		r := prefix("a/", 0)
		r.PrevKv = true
		withPrev.watch(r)
		var others []*testClient
		for range watchers {
			c := dial(t, s.resolve, false)
			c.watch(prefix("a/", 0))
			others = append(others, c)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		s.deleteRange("a/", "a0")
		time.Sleep(pollWait)
		runtime.ReadMemStats(&after)

		size := 0
		for _, c := range append(others, withPrev) {
			events := c.next().Events
			if len(events) != keys {
				t.Fatalf("got %d events", len(events))
			}
			for i, e := range events {
				if string(e.Kv.Key) != fmt.Sprintf("a/%050d", i) || (e.PrevKv != nil) != (c == withPrev) {
					t.Fatalf("event %d is %v", i, e)
				}
			}
			size += len(marshal(&pb.WatchResponse{Events: events}))
		}
		// The test's clients make one copy each.
		if allocated := int(after.TotalAlloc - before.TotalAlloc); allocated > 3*size {
			t.Errorf("responses of %d bytes took %d", size, allocated)
		}
	})
}

func TestLongWatchedKeysMakeNoLongRequests(t *testing.T) {
	withShard(t, Options{}, func(t *testing.T, s *testShard, c *testClient) {
		long := strings.Repeat("k", 100_000)
		keys := []string{"a" + long, "a" + long + "2", "b" + long, strings.Repeat("\xff", 100_000)}
		for _, key := range keys {
			s.put(key, "")
		}
		for _, key := range keys {
			c.create(&pb.WatchCreateRequest{Key: []byte(key), StartRevision: 1})
		}
		for _, key := range keys {
			time.Sleep(pollWait)
			s.put(key+"unwatched", "")
			s.put(key, "")
		}
		versions := make([]int64, len(keys))
		for r := c.poll(time.Second); r != nil; r = c.poll(time.Second) {
			for _, e := range r.Events {
				if versions[r.WatchId]++; string(e.Kv.Key) != keys[r.WatchId] || e.Kv.Version != versions[r.WatchId] {
					t.Fatalf("watch %d got version %d of a key of %d bytes", r.WatchId, e.Kv.Version, len(e.Kv.Key))
				}
			}
		}
		if fmt.Sprint(versions) != "[2 2 2 2]" {
			t.Errorf("the watches reached versions %v", versions)
		}
		for _, r := range s.takeRequests() {
			if size := len(r.Append(nil)); size > 10_000 && (len(r.Ranges) > 1 || r.Follow) {
				t.Fatalf("a request for %d ranges has %d bytes", len(r.Ranges), size)
			}
		}
	})
}

func TestWaitingRequestsAreCharged(t *testing.T) {
	const keyBytes, requests = 1 << 20, 30
	withShard(t, Options{}, func(t *testing.T, s *testShard, c *testClient) {
		s.setLeader(false)
		for range requests {
			c.create(&pb.WatchCreateRequest{Key: make([]byte, keyBytes)})
		}
		synctest.Wait()
		if taken, charged := requests-len(c.requests), int(c.charged.Load()); taken == requests || charged < taken*keyBytes {
			t.Errorf("%d requests were read, and %d bytes charged", taken, charged)
		}
		s.setLeader(true)
		for i := range requests {
			c.expect(fmt.Sprintf("%d@1 created", i))
		}
		if synctest.Wait(); c.charged.Load() != 0 {
			t.Errorf("%d bytes are still charged", c.charged.Load())
		}
	})
}
