package etcdapi

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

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
	if response.CompactRevision != 0 || !strings.Contains(response.Err().Error(), "shard") {
		t.Errorf("a watch over shards got %v", response.Err())
	}
}

// The race is inside clientv3, so etcd's refusals are tried too. Both refuse a range that is empty.
// A hang is excused only if the refusal has reached the client.
func TestAWatchThatIsRefusedAsTheLastOtherEndsGetsItsError(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: default, replicas: 1}]"})
	for name, endpoint := range map[string]string{"Keyspace": cluster.Endpoints("")[0], "etcd": cluster.StartEtcd(0)} {
		client := cluster.Dial(nil, endpoint)
		if !refuseAsAnotherEnds(t, client, time.Hour, harness.Patience) {
			t.Errorf("with %s, a caller hangs though the other watch goes on", name)
		}
		var tries, hung atomic.Int64
		var running sync.WaitGroup
		for range 16 {
			running.Go(func() {
				for end := time.Now().Add(time.Second); time.Now().Before(end); tries.Add(1) {
					if !refuseAsAnotherEnds(t, client, rand.N(2*time.Millisecond), 2*time.Second) {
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

// refuseAsAnotherEnds reports whether a refusal passed through clientv3 within patience. If not, its watcher cannot be closed.
func refuseAsAnotherEnds(t *testing.T, client *clientv3.Client, otherLasts, patience time.Duration) (answered bool) {
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	other, endOther := context.WithCancel(ctx)
	var arrived atomic.Bool
	watcher := clientv3.NewWatchFromWatchClient(tappedWatches{pb.NewWatchClient(client.ActiveConnection()), func(r *pb.WatchResponse) {
		if r.Created && r.Canceled && !arrived.Swap(true) {
			time.AfterFunc(patience, cancel)
		}
	}}, client)
	watcher.Watch(other, "/other")
	defer time.AfterFunc(otherLasts, endOther).Stop()
	response := <-watcher.Watch(ctx, "/b", clientv3.WithRange("/a"))
	if !arrived.Load() {
		t.Errorf("the server sent no refusal, and the watch got %v", response.Err())
	}
	if answered = ctx.Err() == nil; answered {
		go watcher.Close()
		if err := response.Err(); err == nil || !strings.Contains(err.Error(), "range is empty") {
			t.Errorf("the watch got %v", err)
		}
	}
	return answered
}

// tappedWatches show each response before clientv3 has it.
type tappedWatches struct {
	pb.WatchClient
	show func(*pb.WatchResponse)
}

func (c tappedWatches) Watch(ctx context.Context, options ...grpc.CallOption) (pb.Watch_WatchClient, error) {
	stream, err := c.WatchClient.Watch(ctx, options...)
	return tappedStream{stream, c.show}, err
}

type tappedStream struct {
	pb.Watch_WatchClient
	show func(*pb.WatchResponse)
}

func (s tappedStream) Recv() (*pb.WatchResponse, error) {
	response, err := s.Watch_WatchClient.Recv()
	if err == nil {
		s.show(response)
	}
	return response, err
}
