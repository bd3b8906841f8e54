package operate

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestAClientThatMayNotDeleteShortensNoKeysLife(t *testing.T) {
	t.Parallel()
	expectNoLifeShortened(t, foundGateOf(t, guardedShards, aliceMayOnlyAdd))
}

func TestAClientThatMayNotDeleteShortensNoKeysLifeAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	expectNoLifeShortened(t, gateFromBeforeGuards(t))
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
	expectNoMoveToAnEndingLease(t, alice, owner, event, other)
	expectPlainPutToKeepKey(t, alice, owner, other)
}

func expectNoMoveToAnEndingLease(t *testing.T, alice, owner *clientv3.Client, keys ...string) {
	const ttl = 16
	ending, err := alice.Grant(patient(t), ttl)
	check(t, err)
	time.Sleep((ttl/2 + 1) * time.Second)
	for _, key := range keys {
		key += "-fresh"
		fresh, err := alice.Grant(patient(t), ttl)
		check(t, err)
		_, err = owner.Put(patient(t), key, "", clientv3.WithLease(fresh.ID))
		check(t, err)
		_, err = alice.Put(patient(t), key, "", clientv3.WithLease(ending.ID))
		if !errors.Is(err, rpctypes.ErrPermissionDenied) && !errors.Is(err, rpctypes.ErrLeaseNotFound) { // on a slow machine, it has ended
			t.Errorf("moving %s to a lease that has used up half of its TTL gave %v", key, err)
		}
	}
}

// A put with no lease needs only `put`, as in earlier releases. It must not be a first step to a lease.
func expectPlainPutToKeepKey(t *testing.T, alice, owner *clientv3.Client, key string) {
	anothers, err := owner.Grant(patient(t), 3600)
	check(t, err)
	own, err := alice.Grant(patient(t), 3600)
	check(t, err)
	_, err = owner.Put(patient(t), key, "", clientv3.WithLease(anothers.ID))
	check(t, err)
	put(t, alice, key, "kept")
	if _, err := alice.Put(patient(t), key, "", clientv3.WithLease(own.ID)); !errors.Is(err, rpctypes.ErrPermissionDenied) {
		t.Errorf("moving %s to a lease after a plain put gave %v", key, err)
	}
	if kv := list(t, owner, key).Kvs[0]; kv.Lease != 0 || string(kv.Value) != "kept" {
		t.Errorf("the key is now %v", kv)
	}
}
