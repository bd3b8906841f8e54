package fanout

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// withShard runs a test on a fake clock, with one stream open.
func withShard(t *testing.T, o Options, test func(*testing.T, *testShard, *testClient)) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestShard(t, o)
		test(t, s, dial(t, s.resolve, false))
	})
}

// expect reads responses, which it describes as "id@revision", then flags, then the events' keys.
func (c *testClient) expect(want ...string) {
	c.tb.Helper()
	for _, want := range want {
		r := c.next()
		got := fmt.Sprintf("%d@%d", r.WatchId, r.Header.Revision)
		if r.Created {
			got += " created"
		}
		if r.Canceled {
			got += " canceled"
		}
		if r.CompactRevision != 0 {
			got += fmt.Sprint(" compacted ", r.CompactRevision)
		}
		if r.CancelReason != "" {
			got += ": " + r.CancelReason
		}
		for _, e := range r.Events {
			got += " " + string(e.Kv.Key)
		}
		if got != want {
			c.tb.Fatalf("got %q, want %q", got, want)
		}
	}
}

func TestIDsAndRefusals(t *testing.T) {
	withShard(t, Options{}, func(t *testing.T, s *testShard, _ *testClient) {
		c := dial(t, func(key, end []byte) (*Hub, shardapi.KeyRange, error) {
			if string(key) == "foreign" {
				return nil, shardapi.KeyRange{}, errors.New("not here")
			}
			return s.resolve(key, end)
		}, false)
		for _, id := range []int64{1, 0, 0, 1} {
			c.create(&pb.WatchCreateRequest{Key: []byte("a"), WatchId: id})
		}
		c.create(&pb.WatchCreateRequest{Key: []byte("b"), RangeEnd: []byte("b")})
		c.create(prefix("a", -1))
		c.create(prefix("foreign", 0))
		c.cancel(7)
		c.send(nil) // of no known kind
		c.cancel(2)
		c.expect("1@1 created", "0@1 created", "2@1 created",
			"-1@1 created canceled: mvcc: duplicate watch ID provided on the WatchStream",
			"-1@1 created canceled: mvcc: watcher range is empty",
			"-1@1 created canceled: etcdserver: mvcc: required revision has been compacted",
			"-1@0 created canceled: not here",
			"2@1 canceled")

		c.send([]byte{0xff})
		if <-c.ended; !errors.Is(c.status, errMalformedCall) {
			t.Errorf("ended with %v", c.status)
		}
	})
}

func TestEventsOutliveTheClientsLastRequest(t *testing.T) {
	withShard(t, Options{}, func(_ *testing.T, s *testShard, c *testClient) {
		s.put("a1", "before")
		c.create(prefix("a", 0))
		c.closeSend()
		c.expect("0@2 created")
		s.put("a2", "after")
		c.expect("0@3 a2")
	})
}

func TestProgress(t *testing.T) {
	withShard(t, Options{ProgressInterval: time.Second}, func(t *testing.T, s *testShard, c *testClient) {
		c.watch(prefix("a", 0))
		c.watch(prefix("b", 0))
		time.Sleep(10 * time.Millisecond)
		s.put("unwatched", "")
		c.requestProgress()
		c.expect("-1@2")

		// A watch of the future hears nothing until its start, so the others are answered singly.
		c.cancel(1)
		c.expect("1@2 canceled")
		future := prefix("c", 4)
		future.ProgressNotify = true
		c.watch(future)
		c.requestProgress()
		c.expect("0@2")
		s.put("c1", "too early")
		c.expectSilence(3 * time.Second)
		s.put("unwatched", "")
		if r := c.poll(2 * time.Second); r.GetWatchId() != 2 || r.Header.Revision != 4 || len(r.Events) > 0 {
			t.Errorf("got %v", r)
		}
	})
}

func TestProgressIsNeverBroadcastAcrossShards(t *testing.T) {
	withShard(t, Options{}, func(t *testing.T, a *testShard, _ *testClient) {
		b := newTestShard(t, Options{})
		c := dial(t, func(key, end []byte) (*Hub, shardapi.KeyRange, error) {
			return map[string]*testShard{"a": a, "b": b}[string(key)].resolve(key, end)
		}, false)
		c.watch(prefix("a", 0))
		c.watch(prefix("b", 0))
		b.setLeader(false)
		c.requestProgress()
		c.expect("0@1")
		b.put("unwatched", "")
		b.setLeader(true)
		c.expect("1@2")
	})
}

func TestCompaction(t *testing.T) {
	withShard(t, Options{}, func(t *testing.T, s *testShard, c *testClient) {
		c.watch(prefix("a", 0))
		// The feed has not heard of these when the compaction passes it, yet the watch goes on.
		s.put("x", "")
		s.put("x", "")
		s.compact(s.put("x", ""))
		s.put("a1", "")
		c.expect("0@5 a1")

		c.create(prefix("a", 3))
		c.expect("1@5 created", "1@0 canceled compacted 4")
		edge := prefix("x", 4)
		edge.PrevKv = true
		c.watch(edge)
		if events := c.next().Events; len(events) != 1 || events[0].PrevKv != nil {
			t.Errorf("at the compaction revision, got %v", events)
		}
	})
}

func TestJumpInRevisionEndsWatches(t *testing.T) {
	withShard(t, Options{}, func(t *testing.T, s *testShard, c *testClient) {
		c.watch(prefix("a", 0))
		jumped := s.apply(shardapi.Command{Op: shardapi.OpNewEpoch, Body: codec.AppendUint(nil, 1)}.Append(nil))
		if r := c.next(); !r.Canceled || r.CompactRevision != jumped {
			t.Fatalf("got %v after a jump to %d", r, jumped)
		}
		c.watch(prefix("a", 0))
		c.expect(fmt.Sprintf("1@%d a1", s.put("a1", "")))
	})
}

func TestRequiringALeaderRidesOutElections(t *testing.T) {
	withShard(t, Options{}, func(t *testing.T, s *testShard, patient *testClient) {
		strict := dial(t, s.resolve, true)
		strict.watch(prefix("a", 0))
		s.setLeader(false)
		time.Sleep(2 * time.Second)
		s.setLeader(true)
		s.put("a1", "")
		strict.expect("0@2 a1")

		s.setLeader(false)
		late := dial(t, s.resolve, true)
		late.create(prefix("a", 0))
		patient.create(prefix("a", 0))
		patient.expectSilence(5 * time.Second)
		for _, c := range []*testClient{strict, late} {
			if <-c.ended; !errors.Is(c.status, rpctypes.ErrGRPCNoLeader) {
				t.Errorf("ended with %v", c.status)
			}
		}
		s.setLeader(true)
		patient.expect("0@2 created")
	})
}

func TestOnlyFragmentsSplitARevision(t *testing.T) {
	withShard(t, Options{}, func(t *testing.T, s *testShard, c *testClient) {
		for i := range 10 {
			s.put(fmt.Sprint("a", i), strings.Repeat("v", 600_000))
		}
		deletion := s.deleteRange("a", "b")
		for fragment, want := range map[bool]string{false: "10", true: "3+3+3+1"} {
			r := prefix("a", deletion)
			r.PrevKv, r.Fragment = true, fragment
			c.watch(r)
			var sizes []string
			for more := true; more; {
				part := c.next()
				sizes, more = append(sizes, fmt.Sprint(len(part.Events))), part.Fragment
			}
			if got := strings.Join(sizes, "+"); got != want {
				t.Errorf("with fragment=%v got %s events, want %s", fragment, got, want)
			}
		}
	})
}

func TestOversizedRevisionEndsOnlyThoseThatWantItAll(t *testing.T) {
	withShard(t, Options{}, func(t *testing.T, s *testShard, narrow *testClient) {
		for i := range 10 {
			s.put(fmt.Sprint("a", i), strings.Repeat("v", 1000))
		}
		s.mu.Lock()
		s.maxReply = 5000
		s.mu.Unlock()
		wide := dial(t, s.resolve, false)
		for c, r := range map[*testClient]*pb.WatchCreateRequest{narrow: prefix("a3", 0), wide: prefix("a", 0)} {
			r.PrevKv = true
			c.watch(r)
		}
		s.deleteRange("a", "b")
		narrow.expect("0@12 a3")
		wide.expect("0@0 canceled compacted 13")
	})
}

func TestStreamEndsWhileItsRequestsWait(t *testing.T) {
	withShard(t, Options{}, func(t *testing.T, s *testShard, c *testClient) {
		s.setLeader(false)
		for range 3 * maxWaitingRequests {
			c.create(prefix("a", 0))
		}
		c.expectSilence(time.Second)
		if unread := len(c.requests); unread != 2*maxWaitingRequests {
			t.Errorf("%d requests are unread", unread)
		}
		c.close()
	})
}
