package fanout

import (
	"fmt"
	"testing"
	"testing/synctest"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// A refusal leaves the stream and its other watches as they were, and ends when there is room again.
func TestWatchesPastALimitAreRefused(t *testing.T) {
	const hubIsFull = "-1@1 created canceled: keyspace: too many watches of this shard on this router"
	key := func(k string) *pb.WatchCreateRequest { return &pb.WatchCreateRequest{Key: []byte(k)} }
	for name, c := range map[string]struct {
		lower                func(*limits)
		refusal              string
		onOtherStream, again string // the answers for a new key elsewhere, and for a key that is watched
	}{
		"of a hub":    {func(l *limits) { l.watches = 2 }, hubIsFull, hubIsFull, hubIsFull},
		"of keys":     {func(l *limits) { l.rangeBytes = 2 * len("a"+"a\x00") }, hubIsFull, hubIsFull, "0@1 created"},
		"of a stream": {func(l *limits) { l.streamWatches = 2 }, "-1@1 created canceled: keyspace: too many watches on this stream", "0@1 created", "0@1 created"},
	} {
		t.Run(name, func(t *testing.T) {
			withShard(t, Options{}, func(t *testing.T, s *testShard, full *testClient) {
				synctest.Wait()
				c.lower(&s.hub.limits)
				for _, k := range []string{"a", "b", "c"} {
					full.create(key(k))
				}
				full.expect("0@1 created", "1@1 created", c.refusal)
				for k, want := range map[string]string{"d": c.onOtherStream, "b": c.again} {
					other := dial(t, s.resolve, false)
					other.create(key(k))
					other.expect(want)
					other.close()
				}

				full.cancel(1)
				full.create(key("c"))
				full.expect("1@1 canceled", "2@1 created")
				full.expect(fmt.Sprintf("0@%d a", s.put("a", "")))
				full.expect(fmt.Sprintf("2@%d c", s.put("c", "")))
				if full.close(); s.hub.Stats().Watches != 0 || s.hub.rangeBytes != 0 {
					t.Errorf("left %+v and %d bytes of keys", s.hub.Stats(), s.hub.rangeBytes)
				}
			})
		})
	}
}
