package etcdapi

import (
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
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
