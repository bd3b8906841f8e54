package operate

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
)

// The stripe stops before an entry has brought its last write's revision into its log.
func TestRecoverOfAStripeKeepsTheRevisionOfItsLastWrite(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: "shards: [{name: leases, stripes: 2}, {name: default, replicas: 1}]", Args: []string{"--no-restart"}})
	client := c.Client("leases")
	c.Kill("leases-s0-1") // so that the survivor has all that is committed
	var keys [2]string    // by stripe
	for i := 0; keys[0] == "" || keys[1] == ""; i++ {
		key := fmt.Sprint(leaseKey, i)
		keys[topology.StripeOf([]byte(key), 2)] = key
		put(t, client, key, "old")
	}
	put(t, client, keys[0], "old")
	holder, err := client.Put(patient(t), keys[0], "holder")
	check(t, err)
	c.Kill("leases-s0-2", "leases-s0-3")
	put(t, client, keys[1], "waiter")

	check(t, os.RemoveAll(filepath.Join(c.Dir, "data", "leases-s0-1")))
	check(t, os.RemoveAll(filepath.Join(c.Dir, "data", "leases-s0-2")))
	c.Restart("leases-s0-1", "leases-s0-2", "leases-s0-3")
	said := run(t, c, "recover", "--shard", "leases", "--accept-data-loss", "--dir", c.Dir)
	if !strings.Contains(said, "keys that leases-s0 has changed") || strings.Contains(said, "keys that leases-s1") {
		t.Errorf("recover does not say whose keys are in doubt:\n%s", said)
	}
	c.WaitReady()
	got, err := client.Get(patient(t), keys[0])
	check(t, err)
	if len(got.Kvs) != 1 || got.Kvs[0].ModRevision != holder.Header.Revision {
		t.Errorf("the put was acknowledged at revision %d, and the shard has %v", holder.Header.Revision, got.Kvs)
	}
	run(t, c, "check", "--dir", c.Dir)
}
