package overload

import (
	"errors"
	"os"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

func TestARuleThatDeniesReachesOpenWatchesAndLeases(t *testing.T) {
	const denied, allowed = "/registry/events/bank/e", "/registry/events/shop/e"
	c := harness.Start(t, harness.Options{Config: layout})
	client := c.Client("")
	leases, watches := map[string]clientv3.LeaseID{}, map[string]clientv3.WatchChan{}
	for _, key := range []string{denied, allowed} {
		lease, err := client.Grant(t.Context(), 3600)
		check(t, err)
		_, err = client.Put(t.Context(), key, "", clientv3.WithLease(lease.ID))
		check(t, err)
		leases[key], watches[key] = lease.ID, client.Watch(t.Context(), key, clientv3.WithCreatedNotify())
		<-watches[key]
	}
	check(t, os.WriteFile(c.ConfigFile, []byte(layout+"admission: {rules: [{prefix: /registry/events/bank/, verbs: [get, watch, delete], deny: true}]}\n"), 0o600))
	eventually(t, "the rule denies", func() bool {
		_, err := client.Get(t.Context(), denied)
		return errors.Is(err, rpctypes.ErrPermissionDenied)
	})

	for key, want := range map[string]error{denied: rpctypes.ErrPermissionDenied, allowed: nil} {
		if _, err := client.TimeToLive(t.Context(), leases[key], clientv3.WithAttachedKeys()); !errors.Is(err, want) {
			t.Errorf("listing the lease of %s: %v", key, err)
		}
		if _, err := client.Revoke(t.Context(), leases[key]); !errors.Is(err, want) {
			t.Errorf("revoking the lease of %s: %v", key, err)
		}
	}
	expectPut(t, client, denied, nil)
	if response := <-watches[denied]; len(response.Events) > 0 || !strings.Contains(response.Err().Error(), "permission denied") {
		t.Errorf("the denied watch got %v, %v", response.Events, response.Err())
	}
	// clientv3 resumes a watch that has had no event at the revision of its creation, which here is that of the key's put.
	for deleted, seen := false, 0; !deleted; {
		response := <-watches[allowed]
		if len(response.Events) == 0 || response.Err() != nil {
			t.Fatalf("the allowed watch got %v, %v", response.Events, response.Err())
		}
		for _, event := range response.Events {
			if seen++; deleted || seen > 2 || event.Kv.Version > 1 {
				t.Errorf("the allowed watch got %v", response.Events)
			}
			deleted = event.Type == clientv3.EventTypeDelete
		}
	}
}
