package overload

import (
	"context"
	"errors"
	"os"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

func TestARuleWithAPrefixEndsNoLease(t *testing.T) {
	const denied = "/registry/events/bank/"
	c := harness.Start(t, harness.Options{Config: layout})
	client := c.Client("")
	leases := map[string]clientv3.LeaseID{}
	for _, key := range []string{denied + "e", "/registry/events/shop/e", "/services/a"} {
		lease, err := client.Grant(t.Context(), 3600)
		check(t, err)
		_, err = client.Put(t.Context(), key, "", clientv3.WithLease(lease.ID))
		check(t, err)
		leases[key] = lease.ID
	}
	check(t, os.WriteFile(c.ConfigFile, []byte(layout+"admission: {rules: [{prefix: "+denied+", deny: true}]}\n"), 0o600))
	eventually(t, "the rule denies", func() bool {
		_, err := client.Get(t.Context(), denied)
		return errors.Is(err, rpctypes.ErrPermissionDenied)
	})

	// An error ends the stream, on which a client renews all its leases.
	renew := func(t *testing.T, keys ...string) {
		ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
		defer cancel()
		stream, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(ctx)
		check(t, err)
		for _, key := range keys {
			_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(leases[key])}) // Recv has the error
		}
		for {
			renewed, err := stream.Recv()
			check(t, err)
			if renewed.ID == int64(leases["/services/a"]) && renewed.TTL == 3600 {
				return
			}
		}
	}
	t.Run("beside a lease with a denied key", func(t *testing.T) { renew(t, denied+"e", "/services/a") })
	c.Pause("events-1", "events-2", "events-3")
	defer c.Resume("events-1", "events-2", "events-3")
	t.Run("while the rule's shard is down", func(t *testing.T) { renew(t, "/registry/events/shop/e", "/services/a") })
}
