package etcdapi

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/conformance/harness"
)

// A router reads a list in another way while its flow has many under way.
func TestListsAreRightInACrowdOfWideOnes(t *testing.T) {
	const zone, records, wideCallers = "/dns/zone/", 200, 48
	for name, config := range map[string]string{"plain": "shards: [default]", "striped": "shards: [{name: default, stripes: 2}]"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			harness.Cores(t, 2)
			cluster := harness.Start(t, harness.Options{Config: config})
			client := cluster.Dial(nil, cluster.Endpoints("")[0])
			var keys []string
			var writing errgroup.Group
			for i := range records {
				key := fmt.Sprintf("%s%03d", zone, i)
				keys = append(keys, key)
				writing.Go(func() error {
					_, err := client.Put(within(t), key, strings.Repeat("v", 1000))
					return err
				})
			}
			must(t, writing.Wait())

			ctx, stop := context.WithCancel(t.Context())
			var callers sync.WaitGroup
			defer callers.Wait()
			defer stop()
			for range wideCallers {
				callers.Go(func() {
					for ctx.Err() == nil {
						all, err := client.Get(ctx, zone, clientv3.WithPrefix())
						if ctx.Err() == nil && (err != nil || !slices.Equal(keysOf(all), keys)) {
							t.Errorf("the list of all keys is wrong: %v", err)
							return
						}
					}
				})
			}
			for tens := range records / 10 {
				limit := tens%12 + 1
				r := get(t, client, fmt.Sprintf("%s%02d", zone, tens), clientv3.WithPrefix(), clientv3.WithLimit(int64(limit)))
				if want := keys[10*tens:][:min(limit, 10)]; !slices.Equal(keysOf(r), want) || r.Count != 10 || r.More != (limit < 10) {
					t.Errorf("with a limit of %d, the list has %q of %d, and more is %v", limit, keysOf(r), r.Count, r.More)
				}
			}
		})
	}
}
