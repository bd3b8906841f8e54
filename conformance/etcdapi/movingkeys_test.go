package etcdapi

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/conformance/harness"
)

// The next key is put before the last is deleted, so at every revision the lease has one key, or two neighbours.
func TestTimeToLiveListsAllStripesAtOneRevision(t *testing.T) {
	t.Parallel()
	const moves, readers = 100, 16
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 3, replicas: 1}, {name: default, replicas: 1}]"})
	client := cluster.Client("events")
	id := grant(t, client, 3600)
	key := func(n int) string { return fmt.Sprintf("%s%03d", eventKey, n) }
	once := map[string]bool{}
	for n := range moves + 1 {
		once[fmt.Sprint([]string{key(n)})], once[fmt.Sprint([]string{key(n), key(n + 1)})] = true, true
	}
	put(t, client, key(0), "", clientv3.WithLease(id))
	var listing errgroup.Group
	var done atomic.Bool
	defer func() {
		done.Store(true)
		must(t, listing.Wait())
	}()
	for range readers {
		listing.Go(func() error {
			for !done.Load() {
				got, err := client.TimeToLive(t.Context(), id, clientv3.WithAttachedKeys())
				if errors.Is(err, rpctypes.ErrTooManyRequests) {
					continue
				} else if err != nil {
					return err
				}
				if keys := fmt.Sprintf("%s", got.Keys); !once[keys] {
					return fmt.Errorf("the lease never had the keys %s", keys)
				}
			}
			return nil
		})
	}
	for n := range moves {
		put(t, client, key(n+1), "", clientv3.WithLease(id))
		_, err := client.Delete(within(t), key(n))
		must(t, err)
	}
}
