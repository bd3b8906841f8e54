package operate

import (
	"errors"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

func TestAClientThatMayNotDeleteShortensNoKeysLife(t *testing.T) {
	t.Parallel()
	g := foundGateOf(t, "{name: events, stripes: 2, replicas: 1}, {name: default, replicas: 1}",
		"tls: {dir: certs}\nadmission: {rules: [{identity: alice, verbs: [delete], deny: true}]}\n")
	alice, owner := g.client(credentials(t, g.certs, "client-alice")), g.client(credentials(t, g.certs, "admin-operator"))
	long, err := owner.Grant(patient(t), 3600)
	check(t, err)
	short, err := alice.Grant(patient(t), 600)
	check(t, err)
	shorten := func(key string) error {
		_, err := owner.Put(patient(t), key, "", clientv3.WithLease(long.ID))
		check(t, err)
		if _, err = alice.Put(patient(t), key, "", clientv3.WithLease(short.ID)); errors.Is(err, rpctypes.ErrPermissionDenied) {
			return nil
		}
		check(t, err)
		return errors.New(key + " has moved to the shorter lease")
	}
	check(t, shorten("/ledger/key"))
	knownbug.Shows(t, "a client that is denied delete can make a striped shard's leased key expire", shorten("/registry/events/shop/key"))
}
