package etcdapi

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/testkit/knownbug"
)

// Each pair has a stream to itself, on which clientv3 could lose the first refusal and then wait for it.
func TestWatchesThatAreRefusedTogetherAllGetTheirError(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: default, replicas: 1}, {name: other, replicas: 1, prefixes: [/other/]}]"})
	client := cluster.Dial(nil, cluster.Endpoints("")[0])
	refusePair := func() (ok bool) {
		watcher, reasons := clientv3.NewWatcher(client), make(chan error, 2)
		for range 2 {
			go func() {
				response := <-watcher.Watch(t.Context(), "/", clientv3.WithPrefix())
				reasons <- response.Err()
			}()
		}
		for range 2 {
			select {
			case err := <-reasons:
				if err == nil {
					t.Error("a watch over shards ended with no error")
				}
			case <-time.After(20 * time.Second):
				t.Error("the client hangs")
				return false
			}
		}
		_ = watcher.Close() // it may repeat the refusal
		return true
	}
	var running sync.WaitGroup
	for range 50 {
		running.Go(func() {
			for i := 0; i < 40 && refusePair(); i++ {
			}
		})
	}
	running.Wait()
}

func TestARefusedWatchThatLooksLikeAProxysGetsItsError(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: default, replicas: 1}, {name: other, replicas: 1, prefixes: [/other/]}]"})
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	response := <-cluster.Client("").Watch(ctx, "/", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithProgressNotify())
	if response.Err() == nil {
		t.Fatal("a watch over shards ended with no error")
	}
	var misled error
	if response.CompactRevision != 0 {
		misled = response.Err()
	}
	knownbug.Shows(t, "a refused watch with prev_kv and progress_notify is told that it was compacted", misled)
}

// The race is inside clientv3, so etcd's refusals are tried too. Both refuse a range that is empty.
func TestAWatchThatIsRefusedAsTheLastOtherEndsGetsItsError(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: default, replicas: 1}]"})
	for name, endpoint := range map[string]string{"Keyspace": cluster.Endpoints("")[0], "etcd": cluster.StartEtcd(0)} {
		client := cluster.Dial(nil, endpoint)
		var tries, hung atomic.Int64
		var running sync.WaitGroup
		for range 16 {
			running.Go(func() {
				for end := time.Now().Add(time.Second); time.Now().Before(end); tries.Add(1) {
					if !refuseAsAnotherEnds(t.Context(), client) {
						hung.Add(1)
					}
				}
			})
		}
		running.Wait()
		var hangs error
		if hung.Load() > 0 {
			hangs = fmt.Errorf("with %s, %d of %d callers got no answer", name, hung.Load(), tries.Load())
		}
		knownbug.MayShow(t, "clientv3 hangs when a stream's last other watch ends as one is refused", hangs)
	}
}

// refuseAsAnotherEnds reports whether the refused watch was answered in time. If not, its watcher cannot be closed.
func refuseAsAnotherEnds(ctx context.Context, client *clientv3.Client) (answered bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	other, endOther := context.WithCancel(ctx)
	watcher := clientv3.NewWatcher(client)
	watcher.Watch(other, "/other")
	time.AfterFunc(rand.N(2*time.Millisecond), endOther)
	<-watcher.Watch(ctx, "/b", clientv3.WithRange("/a"))
	if answered = ctx.Err() == nil; answered {
		go watcher.Close()
	}
	return answered
}
