package operate

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

func TestALeaseThatARecoveryBringsBackIsNotRenewedWithoutItsKeys(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: twoShards, Args: []string{"--no-restart"}})
	client := c.Client("")
	lease, err := client.Grant(patient(t), 3600)
	check(t, err)
	_, err = client.Put(patient(t), leaseKey, "before", clientv3.WithLease(lease.ID))
	check(t, err)
	run(t, c, "check", "default", "--dir", c.Dir) // so every replica has the grant

	c.Kill("default-3") // which never hears of the revoke
	_, err = client.Revoke(patient(t), lease.ID)
	check(t, err)
	c.Kill("default-1", "default-2")
	check(t, os.RemoveAll(filepath.Join(c.Dir, "data", "default-2")))
	c.Restart("default-2", "default-3")
	run(t, c, "recover", "--shard", "default", "--accept-data-loss", "--dir", c.Dir)

	if _, err = client.Put(patient(t), leaseKey, "after", clientv3.WithLease(lease.ID)); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
		t.Errorf("a put in the shard that has seen the revoke gave %v", err)
	}
	if alive, err := client.KeepAliveOnce(patient(t), lease.ID); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
		t.Errorf("a keep-alive gave %v, %v", alive, err)
	}
	again := chosenLeases{c, t, client}
	check(t, again.grant(patient(t), lease.ID))
	again.putKey(leaseKey, lease.ID)
	check(t, again.revoke(patient(t), lease.ID))
	check(t, again.hasKeys(leaseKey, 0))
}
