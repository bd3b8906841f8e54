package migrate

import (
	"errors"
	"fmt"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestAnImportedLeaseLivesOnThePortOfItsKeys(t *testing.T) {
	t.Parallel()
	const ttl = 600
	cluster := start(t, "shards: [leases, pods, {name: events, stripes: 2}]")
	endpoint, shards := cluster.StartEtcd(0), []string{"leases", "pods", "events"}
	for i, shard := range shards {
		leased(t, cluster.Dial(nil, endpoint), clientv3.LeaseID(i+1), ttl, fmt.Sprintf("/registry/%s/ns/old", shard), "/beside/"+shard)
	}
	succeed(t, cluster, "import", noResources, "--from", endpoint, "--cut-over")
	unified := cluster.Client("")
	for i, shard := range shards {
		port, id, prefix := cluster.Client(shard), clientv3.LeaseID(i+1), fmt.Sprintf("/registry/%s/ns/", shard)
		if renewed := must(port.KeepAliveOnce(t.Context(), id))(t); renewed.TTL != ttl {
			t.Errorf("%s: the lease was renewed for %d s", shard, renewed.TTL)
		}
		must(port.Put(t.Context(), prefix+"new", "", clientv3.WithLease(id)))(t)
		if left := must(port.TimeToLive(t.Context(), id, clientv3.WithAttachedKeys()))(t); left.GrantedTTL != ttl || left.TTL < ttl/2 || len(left.Keys) != 2 {
			t.Errorf("%s: the lease has %d s of %d, and the keys %q", shard, left.TTL, left.GrantedTTL, left.Keys)
		}
		must(port.Revoke(t.Context(), id))(t)
		for _, key := range []string{prefix, "/beside/" + shard} {
			if left := must(unified.Get(t.Context(), key, clientv3.WithPrefix()))(t).Kvs; len(left) > 0 {
				t.Errorf("%s: the Revoke left %v", shard, left)
			}
		}
		_, renewing := port.KeepAliveOnce(t.Context(), id)
		_, putting := port.Put(t.Context(), prefix+"late", "", clientv3.WithLease(id))
		_, revoking := port.Revoke(t.Context(), id)
		for _, err := range []error{renewing, putting, revoking} {
			if !errors.Is(err, rpctypes.ErrLeaseNotFound) {
				t.Errorf("%s: after the Revoke a call got %v", shard, err)
			}
		}
	}
}
