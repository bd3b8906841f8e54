package faults

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// A router's connections carry 10 MB/s each, one watcher asks for 40, and history lasts a few seconds.
// That watcher must be compacted, and one of a quiet key beside it must get every change.
func TestQuietWatcherOutlastsAFloodedFeed(t *testing.T) {
	if !*long {
		t.Skip("runs with -long")
	}
	const prefix, quietKey, floodKey = "/registry/events/late/", "/registry/events/late/quiet", "/registry/events/late/flood"
	s := newStage(t, layout{proxied: true, shard: "events", rate: 10})
	s.stopFlood()
	s.load.Abandon()
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	client, flooded := s.Dial(nil, s.Endpoints(s.shard)[0]), s.Dial(nil, s.Endpoints(s.shard)[0])
	first, err := client.Put(ctx, floodKey, strings.Repeat("v", 64<<10))
	s.must(err)
	changes := client.Watch(ctx, quietKey, clientv3.WithRev(first.Header.Revision))
	s.delay(25 * time.Millisecond)

	var compactions atomic.Int64
	running.Go(func() {
		for ctx.Err() == nil {
			for r := range flooded.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithPrevKV()) {
				compactions.Add(min(r.CompactRevision, 1))
			}
		}
	})
	running.Go(func() {
		for due := time.Tick(time.Second / 300); ctx.Err() == nil; <-due {
			running.Go(func() { _, _ = client.Put(ctx, floodKey, "", clientv3.WithIgnoreValue()) })
		}
	})

	var slowest time.Duration
	for i, began := 0, time.Now(); time.Since(began) < 20*time.Second; i++ {
		put, err := client.Put(ctx, quietKey, strconv.Itoa(i))
		s.must(err)
		acknowledged := time.Now()
		_, err = client.Compact(ctx, put.Header.Revision)
		s.must(err)
		if r := <-changes; len(r.Events) != 1 || r.Events[0].Kv.ModRevision != put.Header.Revision {
			t.Fatalf("for revision %d, the quiet watcher got %v and %v", put.Header.Revision, r.Events, r.Err())
		}
		slowest = max(slowest, time.Since(acknowledged))
		time.Sleep(200 * time.Millisecond)
	}
	if t.Logf("the slowest change took %v, and the flood's watcher was compacted %d times", slowest, compactions.Load()); compactions.Load() == 0 {
		t.Error("the feed never fell behind the history")
	}
}
