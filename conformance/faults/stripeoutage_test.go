package faults

import (
	"context"
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"keyspace/internal/topology"
)

// What docs/stripes.md says goes on while a group has no quorum.
func TestStripedShardGoesOnWithoutAPart(t *testing.T) {
	t.Parallel()
	for _, dead := range []int{2, 3} {
		t.Run(fmt.Sprint(dead, " of 3"), func(t *testing.T) {
			play(t, layout{stripes: 2, rate: 20, long: true}, func(s *stage) {
				const prefix = "/registry/leases/part/"
				client, keys := s.Client(s.shard), make([]string, s.stripes)
				for i := range keys {
					for keys[i] = prefix; topology.StripeOf([]byte(keys[i]), s.stripes) != i; {
						keys[i] += "k"
					}
					_, err := client.Put(s.t.Context(), keys[i], "v")
					s.must(err)
				}
				goesOn := func(what string, call func(context.Context) error) {
					var err error
					for range 3 {
						ctx, cancel := context.WithTimeout(s.t.Context(), 8*time.Second)
						err = call(ctx)
						if cancel(); err == nil {
							return
						}
					}
					s.t.Errorf("%s: %v", what, err)
				}
				get := func(key string, want int, options ...clientv3.OpOption) func(context.Context) error {
					return func(ctx context.Context) error {
						got, err := client.Get(ctx, key, options...)
						if err == nil && len(got.Kvs) != want {
							return fmt.Errorf("got %v", got.Kvs)
						}
						return err
					}
				}
				groups := s.groups()
				s.kill(groups[s.stripes][:dead]...)
				time.Sleep(3500 * time.Millisecond)
				goesOn("a serializable get with no ordering group", get(keys[0], 1, clientv3.WithSerializable()))
				goesOn("a serializable list with no ordering group", get(prefix, 2, clientv3.WithSerializable(), clientv3.WithPrefix()))
				s.start(groups[s.stripes][:dead]...)
				s.WaitReady()
				s.servesEverywhere()

				s.kill(groups[0][:dead]...)
				time.Sleep(3500 * time.Millisecond)
				goesOn("a get in another stripe", get(keys[1], 1))
				goesOn("a lease and its key", func(ctx context.Context) error {
					lease, err := client.Grant(ctx, 60)
					if err != nil {
						return err
					}
					if _, err := client.Put(ctx, keys[1], "v", clientv3.WithLease(lease.ID)); err != nil {
						return err
					}
					if _, err := client.TimeToLive(ctx, lease.ID); err != nil {
						return err
					}
					if _, err := client.Revoke(ctx, lease.ID); err != nil {
						return err
					}
					return get(keys[1], 0)(ctx)
				})
				s.start(groups[0][:dead]...)
			})
		})
	}
}
