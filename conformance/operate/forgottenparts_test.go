package operate

import (
	"context"
	"errors"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/host/adminapi"
)

func TestNoKeepAliveIsConfirmedIfAShardHasForgottenTheLeasesExpiredPart(t *testing.T) {
	const writers, each = 64, 65 // more than the 4,096 that a shard remembers
	c := startChosenLeases(t, "shards: [{name: leases, replicas: 1}, default]")
	lease, err := c.client.Grant(patient(t), 12)
	check(t, err)
	renewing, stop := context.WithCancel(t.Context())
	defer stop()
	_, err = c.client.KeepAlive(renewing, lease.ID)
	check(t, err)
	c.leaveBehind("default")
	check(t, c.put(patient(t), "old", lease.ID))
	stop()
	var using errgroup.Group
	for range writers {
		using.Go(func() error {
			for used := 0; used < each; {
				other, err := c.client.Grant(patient(t), 5)
				if err == nil {
					err = c.put(patient(t), "other", other.ID)
				}
				if err == nil {
					used++
				} else if !errors.Is(err, rpctypes.ErrLeaseNotFound) && !errors.Is(err, rpctypes.ErrTooManyRequests) {
					return err
				}
			}
			return nil
		})
	}
	check(t, using.Wait())
	c.WaitFor("the keys to expire", func(adminapi.Status) bool { return c.hasKeys(leaseKey, 0) == nil })
	c.recoverFromBehind("default")
	c.WaitFor("the leader to search for parts", func(adminapi.Status) bool { return !c.part("default", lease.ID).Unlisted })
	list(t, c.client, "/in/default") // the router has found the new leader
	if renewed, err := c.client.KeepAliveOnce(briefly(t), lease.ID); err == nil {
		t.Errorf("it promised %d s for a key that has expired", renewed.TTL)
	} else if held, _ := c.client.TimeToLive(patient(t), lease.ID); errors.Is(err, rpctypes.ErrLeaseNotFound) && held != nil && held.TTL > 0 {
		t.Errorf("a lease with %d s left was not found", held.TTL)
	}
}
