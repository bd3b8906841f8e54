package fanout

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestTheShardIsToldOfAWatcherOnlyWhileItIsLateAndReading(t *testing.T) {
	const writes = 100
	var told atomic.Int64
	withShard(t, Options{KeepHistory: func(context.Context) { told.Add(1) }}, func(t *testing.T, s *testShard, client *testClient) {
		toldDuring := func(play func()) bool {
			time.Sleep(2 * tickInterval)
			before := told.Load()
			play()
			time.Sleep(2 * tickInterval)
			return told.Load() > before
		}
		client.watch(prefix("a", 2))
		if toldDuring(func() {
			for range writes {
				time.Sleep(100 * time.Millisecond)
				s.put("a", strings.Repeat("v", 256<<10))
			}
			time.Sleep(time.Minute)
		}) {
			t.Error("it was told of a watcher that does not read")
		}
		if !toldDuring(func() { client.readThrough(2, 1+writes) }) {
			t.Error("it was not told of a late one")
		}
		if toldDuring(func() {
			for revision := int64(2 + writes); revision < 2+2*writes; revision++ {
				time.Sleep(100 * time.Millisecond)
				s.put("a", "v")
				client.readThrough(revision, revision)
			}
		}) {
			t.Error("it was told of one that keeps up")
		}
	})
}
