package operate

import (
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"example.com/keyspace.git/conformance/harness"
)

func TestTheLockServiceActsWithItsCallersCertificate(t *testing.T) {
	t.Parallel()
	c := harness.New(t, harness.Options{Config: "{shards: [default], tls: {dir: certs}, admission: {rules: [{identity: guest, prefix: /private/, deny: true}]}}"})
	certs := filepath.Join(filepath.Dir(c.ConfigFile), "certs")
	run(t, c, "certs", "--config", c.ConfigFile, "--out", certs, "--client", "owner,guest")
	c.Up()
	locks := func(name string) v3lockpb.LockClient {
		return v3lockpb.NewLockClient(c.Dial(credentials(t, certs, "client-"+name), c.Endpoints("")...).ActiveConnection())
	}
	owner, guest := locks("owner"), locks("guest")
	held, err := owner.Lock(patient(t), &v3lockpb.LockRequest{Name: []byte("/private/lock")})
	check(t, err)
	for range c.Endpoints("") {
		if _, err := guest.Unlock(patient(t), &v3lockpb.UnlockRequest{Key: held.Key}); err == nil || !strings.Contains(err.Error(), "permission denied") {
			t.Errorf("a client that is denied the key unlocks it: %v", err)
		}
	}
	_, err = guest.Lock(patient(t), &v3lockpb.LockRequest{Name: []byte("/public/lock")})
	check(t, err)
	_, err = owner.Unlock(patient(t), &v3lockpb.UnlockRequest{Key: held.Key})
	check(t, err)
}
