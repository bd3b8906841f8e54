package operate

import (
	"errors"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestAClientThatMayNotDeleteShortensNoKeysLife(t *testing.T) {
	t.Parallel()
	expectNoLifeShortened(t, foundGateOf(t, guardedShards, aliceMayOnlyAdd))
}

func TestAClientThatMayNotDeleteShortensNoKeysLifeBeforeFinalize(t *testing.T) {
	t.Parallel()
	expectNoLifeShortened(t, gateBeforeFinalize(t))
}

func expectNoLifeShortened(t *testing.T, g gate) {
	const event, other = "/registry/events/shop/key", "/ledger/key"
	alice, owner := g.client(credentials(t, g.certs, "client-alice")), g.client(credentials(t, g.certs, "admin-operator"))
	for _, c := range []struct {
		name, key string
		granter   *clientv3.Client
		ttl       int64
		want      error
	}{
		{"to a shorter lease", other, alice, 600, rpctypes.ErrPermissionDenied},
		{"to a shorter lease", event, owner, 600, rpctypes.ErrPermissionDenied},
		{"off a lease that another may renew", other, owner, 3600, rpctypes.ErrPermissionDenied},
		{"off a gateway's lease", event, owner, 3600, nil},
		{"off the client's own lease", other, alice, 3600, nil},
	} {
		old, err := c.granter.Grant(patient(t), 3600)
		check(t, err)
		next, err := alice.Grant(patient(t), c.ttl)
		check(t, err)
		_, err = owner.Put(patient(t), c.key, "", clientv3.WithLease(old.ID))
		check(t, err)
		_, err = alice.Put(patient(t), c.key, "", clientv3.WithLease(next.ID))
		if moved := list(t, owner, c.key).Kvs[0].Lease == int64(next.ID); !errors.Is(err, c.want) || moved != (err == nil) {
			t.Errorf("moving %s %s gave %v. It moved: %t", c.key, c.name, err, moved)
		}
	}
}
