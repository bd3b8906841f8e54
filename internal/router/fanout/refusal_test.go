package fanout

import (
	"testing"
	"time"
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
