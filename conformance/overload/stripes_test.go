package overload

import (
	"errors"
	"fmt"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/conformance/harness"
)

func TestEmptyLeasesDoNotFillTheStripesThatEachHoldThemAll(t *testing.T) {
	const callers, stripeful = 50, 11_000 // of leases
	c := harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 2, budget: 2MiB}, default]"})
	offender := c.Client("events")
	var flood errgroup.Group
	for range callers {
		flood.Go(func() error {
			for range stripeful / callers {
				if _, err := offender.Grant(t.Context(), 3600); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := flood.Wait(); !errors.Is(err, rpctypes.ErrNoSpace) {
		t.Errorf("the flood of grants ended with %v", err)
	}
	bystander := c.Dial(nil, c.Endpoints("events")[0])
	lease, err := bystander.Grant(t.Context(), 3600)
	check(t, err)
	for i := range 20 {
		_, err := bystander.Put(t.Context(), fmt.Sprint("/registry/events/bank/", i), noise(700), clientv3.WithLease(lease.ID))
		check(t, err)
	}
}
