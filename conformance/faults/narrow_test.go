package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"
)

const narrowKeys = 600

// A narrow is a load of single-key watches that come and go. No watch covers them
// all, so a router's feed is forever being widened and narrowed.
type narrow struct {
	*quiet
	running         context.Context
	acked           [narrowKeys]atomic.Int64 // the revision of each key's last acknowledged write
	watches, events atomic.Int64
}

func (n *narrow) name(i int) string { return fmt.Sprintf("%s/%d/x", n.key, i) }

func (n *narrow) write(client *clientv3.Client, first, step int) {
	for i := first; n.running.Err() == nil; i = (i + step) % narrowKeys {
		if put, err := client.Put(n.running, n.name(i), "x"); err == nil {
			n.acked[i].Store(put.Header.Revision)
		}
		time.Sleep(5 * time.Millisecond)
	}
}

// follow reads a key, watches it from there for a while, and then asks for progress.
func (n *narrow) follow(client *clientv3.Client, i int, life time.Duration) {
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(n.running, "stream", strconv.FormatUint(rand.Uint64(), 10)))
	defer cancel()
	read, err := client.Get(ctx, n.name(i))
	if err != nil {
		return
	}
	var version, revision int64
	for _, kv := range read.Kvs {
		version, revision = kv.Version, kv.ModRevision
	}
	time.Sleep(life / 4)
	changes, floor := client.Watch(ctx, n.name(i), clientv3.WithRev(read.Header.Revision+1)), new(atomic.Int64)
	defer time.AfterFunc(life, func() {
		floor.Store(n.acked[i].Load())
		_ = client.RequestProgress(ctx) // the router may be down
		time.AfterFunc(time.Second, cancel)
	}).Stop()
	for response := range changes {
		for _, e := range response.Events {
			if version, revision = version+1, e.Kv.ModRevision; e.Kv.Version != version {
				n.t.Errorf("BROKEN: a watch from %d gets %v in place of version %d", read.Header.Revision+1, e, version)
				return
			}
			n.events.Add(1)
		}
		if response.IsProgressNotify() {
			if n.watches.Add(1); revision < floor.Load() {
				n.t.Errorf("BROKEN: a watch of %s is told of progress to %d, without the write at %d", n.name(i), response.Header.Revision, floor.Load())
			}
			return
		}
	}
}

func TestNarrowWatchesComeAndGo(t *testing.T) {
	t.Parallel()
	for _, shard := range []string{"leases", "events"} {
		t.Run(shard, func(t *testing.T) {
			const writers, watchers = 12, 80
			running, stop := context.WithCancel(t.Context())
			var load sync.WaitGroup
			defer load.Wait()
			defer stop()
			n := &narrow{quiet: newQuiet(t, layout{shard: shard, long: true}), running: running}
			clients := []*clientv3.Client{n.stale, n.fresh}
			for i := range writers {
				load.Go(func() { n.write(clients[i%2], i, writers) })
			}
			for i := range uint64(watchers) {
				load.Go(func() {
					for dice := rand.New(rand.NewPCG(*seed, i)); running.Err() == nil; time.Sleep(10 * time.Millisecond) {
						n.follow(clients[i%2], dice.IntN(narrowKeys), time.Duration(dice.IntN(1500))*time.Millisecond)
					}
				})
			}
			for range *rounds {
				for _, m := range mishaps {
					mend := m.begin(n.stage, n.leader())
					n.insist("a write is acknowledged", n.quiet.write)
					mend()
					n.WaitReady()
				}
				n.storm(16)
				n.WaitReady()
			}
			if t.Log(n.watches.Load(), "watches were answered, with", n.events.Load(), "events"); n.watches.Load() == 0 {
				t.Error("no request for progress was answered")
			}
		})
	}
}
