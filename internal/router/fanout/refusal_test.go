package fanout

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestOnlyAStreamWithoutWatchesPausesAfterARefusal(t *testing.T) {
	withShard(t, Options{}, func(t *testing.T, _ *testShard, c *testClient) {
		const refused = "-1@1 created canceled: etcdserver: mvcc: required revision has been compacted"
		for i, step := range []struct {
			start  int64
			want   string
			pauses bool
		}{{-1, refused, false}, {-1, refused, true}, {0, "0@1 created", true}, {-1, refused, false}, {-1, refused, false}} {
			began := time.Now()
			c.create(prefix("a", step.start))
			if c.expect(step.want); time.Since(began) >= refusalPause != step.pauses {
				t.Errorf("answer %d took %v", i, time.Since(began))
			}
		}
	})
}

func TestNoRefusalEndsANodeStreamThatHasAnotherRequestWaiting(t *testing.T) {
	withShard(t, Options{}, func(t *testing.T, s *testShard, _ *testClient) {
		c := dialAs(t, NodeDialect, s.resolve, false, testRoomBytes)
		// The stream is not woken for the first, so it reads the two together.
		c.requests <- marshal(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: prefix("a", -1)}})
		c.create(prefix("b", 0))
		created, canceled := c.next(), c.next()
		if !created.Created || !canceled.Canceled || canceled.WatchId != created.WatchId {
			t.Errorf("it was refused with %v and %v", created, canceled)
		}
		c.expect("1@1 created")
		s.put("b1", "")
		c.expect("1@2 b1")
	})
}

func TestARefusalCancelsOnlyTheIDThatWasAskedFor(t *testing.T) {
	withShard(t, Options{}, func(t *testing.T, s *testShard, _ *testClient) {
		c := dialAs(t, NodeDialect, s.resolve, false, testRoomBytes)
		c.watch(&pb.WatchCreateRequest{Key: []byte("a"), WatchId: 7})
		c.create(&pb.WatchCreateRequest{Key: []byte("b"), RangeEnd: []byte("a"), WatchId: 8})
		c.expect("8@1 created", "8@0 canceled: "+errEmptyRange.Error())
		c.create(&pb.WatchCreateRequest{Key: []byte("b"), WatchId: 7})
		c.expect("-1@1 created canceled: " + errDuplicateID.Error())
		s.put("a", "")
		c.expect("7@2 a")
	})
}
