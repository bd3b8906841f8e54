package operate

import (
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

// The list brings the compaction to each stripe's leader at once. Its followers would learn of it only from later entries.
func TestCheckPassesIdleStripesJustAfterACompaction(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: "shards: [{name: leases, stripes: 2}, {name: default, replicas: 1}]"})
	client := c.Client("leases")
	for i := range 8 {
		written, err := client.Put(patient(t), fmt.Sprint(leaseKey, i), "v")
		check(t, err)
		time.Sleep(700*time.Millisecond + time.Duration(i)*30*time.Millisecond) // to meet each phase of the idle leaders' entries
		_, err = client.Compact(patient(t), written.Header.Revision)
		check(t, err)
		_, err = client.Get(patient(t), leaseKey, clientv3.WithPrefix())
		check(t, err)
		run(t, c, "check", fmt.Sprint("leases-s", i%2), "--dir", c.Dir)
	}
}
