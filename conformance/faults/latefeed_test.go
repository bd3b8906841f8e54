package faults

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"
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
	// The feed falls behind the history only a few times in 20 s, and the test means nothing until it has.
	for i, began := 0, time.Now(); time.Since(began) < 20*time.Second || compactions.Load() == 0 && time.Since(began) < time.Minute; i++ {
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

// The recorder's watches, and watches of single keys, pass a late feed on both routers while faults come.
func TestQuietWatchersPassALateFeedBesideFaults(t *testing.T) {
	if !*long {
		t.Skip("runs with -long")
	}
	t.Parallel()
	const floodKey, quietKeys = "/registry/events/late/flood", 40
	s := newStage(t, layout{proxied: true, shard: "events", rate: 100})
	s.stopFlood()
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var clients []*clientv3.Client
	for _, port := range s.Endpoints(s.shard) {
		clients = append(clients, s.Dial(nil, port))
	}
	_, err := clients[0].Put(ctx, floodKey, strings.Repeat("v", 64<<10))
	s.must(err)
	s.delay(25 * time.Millisecond)

	var compactions atomic.Int64
	for _, port := range s.Endpoints(s.shard) {
		flooded := s.Dial(nil, port)
		running.Go(func() {
			for ctx.Err() == nil {
				for r := range flooded.Watch(ctx, floodKey, clientv3.WithPrevKV()) {
					compactions.Add(min(r.CompactRevision, 1))
				}
			}
		})
	}
	running.Go(func() {
		for due := time.Tick(time.Second / 300); ctx.Err() == nil; <-due {
			running.Go(func() { _, _ = clients[0].Put(ctx, floodKey, "", clientv3.WithIgnoreValue()) })
		}
	})
	follower := &keyFollower{t: t, clients: clients}
	for i := range quietKeys {
		key := fmt.Sprint("/registry/events/late/quiet/", i)
		running.Go(func() { follower.follow(ctx, key, time.Duration(1+i%8)*time.Second) })
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Duration(1+i) * 37 * time.Millisecond) {
				_, _ = clients[i%2].Put(ctx, key, "") // the key's version counts those that ran
			}
		})
	}
	for range *rounds {
		for _, m := range mishaps {
			time.Sleep(2 * time.Second)
			mend := m.begin(s, s.cast()[s.dice.IntN(2)])
			s.serves()
			mend()
			s.WaitReady()
		}
		s.storm(16)
		s.WaitReady()
	}
	stop()
	s.delay(0)
	s.check()
	t.Log("single keys' watches had", follower.events.Load(), "events and", follower.notices.Load(), "notices, and", follower.compacted.Load(), "were compacted")
	if t.Log("the flood's watchers were compacted", compactions.Load(), "times"); compactions.Load() == 0 {
		t.Error("the feed never fell behind the history")
	}
}

// A keyFollower watches a key on each router in turn, from the last revision that it was told of.
type keyFollower struct {
	t                          *testing.T
	clients                    []*clientv3.Client
	events, notices, compacted atomic.Int64
}

func (f *keyFollower) follow(ctx context.Context, key string, stay time.Duration) {
	var version, through int64
	for n := 0; ctx.Err() == nil; n++ {
		client := f.clients[n%len(f.clients)]
		visit, leave := context.WithTimeout(metadata.AppendToOutgoingContext(ctx, "stream", fmt.Sprint(key, "/", n)), stay)
		if through == 0 {
			if read, err := client.Get(visit, key); err == nil && len(read.Kvs) > 0 {
				version, through = read.Kvs[0].Version, read.Header.Revision
			}
		}
		if through != 0 {
			version, through = f.read(client.Watch(visit, key, clientv3.WithRev(through+1), clientv3.WithProgressNotify()), version, through)
		}
		leave()
	}
}

// read returns zeros if the watch is compacted.
func (f *keyFollower) read(changes clientv3.WatchChan, version, through int64) (int64, int64) {
	for r := range changes {
		if r.CompactRevision != 0 {
			f.compacted.Add(1)
			return 0, 0
		}
		if r.IsProgressNotify() {
			f.notices.Add(1)
			through = max(through, r.Header.Revision)
		}
		for _, e := range r.Events {
			if f.events.Add(1); e.Kv.Version != version+1 || e.Kv.ModRevision <= through {
				f.t.Errorf("BROKEN: a watch that had reached version %d and revision %d gets %v", version, through, e)
			}
			version, through = e.Kv.Version, e.Kv.ModRevision
		}
	}
	return version, through
}
