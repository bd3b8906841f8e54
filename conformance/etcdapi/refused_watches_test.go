package etcdapi

import (
	"bytes"
	"context"
	"fmt"
	"runtime/debug"
	"strings"
	"sync"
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
		if !refuseBesideAnother(t, client, false, harness.Patience) {
			t.Errorf("with %s, a caller hangs though the other watch goes on", name)
		}
		var hangs error
		if !refuseBesideAnother(t, client, true, time.Second) {
			hangs = fmt.Errorf("with %s, the caller got no answer", name)
		}
		knownbug.Shows(t, "clientv3 hangs when a stream's last other watch ends as one is refused", hangs)
	}
}

// refuseBesideAnother reports whether a refusal passed through clientv3 within patience. If not, its watcher cannot be closed.
func refuseBesideAnother(t *testing.T, client *clientv3.Client, otherEnds bool, patience time.Duration) (answered bool) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	other, endOther := context.WithCancel(ctx)
	defer endOther()
	taken, goOn, answer := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	watcher := clientv3.NewWatchFromWatchClient(tappedWatches{pb.NewWatchClient(client.ActiveConnection()), sync.OnceFunc(func() { close(taken) })}, client)
	others := watcher.Watch(other, "/other")
	go func() {
		response := <-watcher.Watch(heldWatch{ctx, goOn}, "/b", clientv3.WithRange("/a"))
		answer <- response.Err()
	}()
	select {
	case <-taken:
	case <-time.After(harness.Patience):
		t.Fatal("the server sent no refusal")
	}
	if otherEnds {
		endOther()
		<-others
	}
	close(goOn)
	select {
	case err := <-answer:
		go watcher.Close()
		if err == nil || !strings.Contains(err.Error(), "range is empty") {
			t.Errorf("the watch got %v", err)
		}
		return true
	case <-time.After(patience):
		return false
	}
}

// A heldWatch is a context that keeps clientv3's goroutine for its watch from running, as a busy scheduler can.
type heldWatch struct {
	context.Context
	goOn chan struct{}
}

func (c heldWatch) Done() <-chan struct{} {
	if bytes.Contains(debug.Stack(), []byte("serveSubstream(")) {
		<-c.goOn
	}
	return c.Context.Done()
}

// tappedWatches tell when clientv3 has taken a refusal, and asks for more.
type tappedWatches struct {
	pb.WatchClient
	taken func()
}

func (c tappedWatches) Watch(ctx context.Context, options ...grpc.CallOption) (pb.Watch_WatchClient, error) {
	stream, err := c.WatchClient.Watch(ctx, options...)
	return &tappedStream{Watch_WatchClient: stream, taken: c.taken}, err
}

type tappedStream struct {
	pb.Watch_WatchClient
	taken   func()
	refused bool
}

func (s *tappedStream) Recv() (*pb.WatchResponse, error) {
	if s.refused {
		s.taken()
	}
	response, err := s.Watch_WatchClient.Recv()
	s.refused = response.GetCreated() && response.GetCanceled()
	return response, err
}
