package etcdapi

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica/state"
)

func TestStripesServeAfterDozingAndForgettingLeases(t *testing.T) {
	t.Parallel()
	const prefix, keys, dozesWithin = "/registry/events/idle/", 16, 13 * time.Second
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 4}, {name: default, replicas: 1}]", Args: []string{"--no-restart"}})
	client, leases := cluster.Client("events"), make([]clientv3.LeaseID, state.MostUnusedLeases+100)
	var granting errgroup.Group
	granting.SetLimit(32)
	for i := range leases {
		granting.Go(func() (err error) {
			harness.Await(10*time.Millisecond, func() bool { // a starved cluster may refuse some
				var granted *clientv3.LeaseGrantResponse
				if granted, err = client.Grant(within(t), 3600); err == nil {
					leases[i] = granted.ID
				}
				return err == nil
			})
			return err
		})
	}
	must(t, granting.Wait())
	time.Sleep(dozesWithin)

	replicas := harness.Shard(cluster.WaitReady(), "events").Replicas
	cluster.Pause(replicas[slices.IndexFunc(replicas, func(r adminapi.ReplicaStatus) bool { return r.Role == "leader" })].ID)
	for i := range keys {
		eventually(t, "a put", func() bool {
			_, err := client.Put(within(t), fmt.Sprint(prefix, i), "", clientv3.WithLease(leases[i]))
			if errors.Is(err, rpctypes.ErrLeaseNotFound) {
				t.Fatal("a stripe does not know lease", i)
			}
			return err == nil
		})
	}
	for _, id := range leases[:keys] {
		lease, err := client.TimeToLive(within(t), id, clientv3.WithAttachedKeys())
		if must(t, err); len(lease.Keys) != 1 {
			t.Errorf("a lease has the keys %q", lease.Keys)
		}
		_, err = client.Revoke(within(t), id)
		must(t, err)
	}
	if left := get(t, client, prefix, clientv3.WithPrefix()); left.Count != 0 {
		t.Errorf("%d keys have outlasted their leases", left.Count)
	}
}
