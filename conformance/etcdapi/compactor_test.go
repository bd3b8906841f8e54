package etcdapi

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

func TestASwapOfAMissingCompactionKeyFailsAndWritesNothing(t *testing.T) {
	t.Parallel()
	const key = "compact_rev_key"
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 2}]"})
	for _, port := range []string{"", "events"} {
		client := cluster.Client(port)
		for _, version := range []int64{1, 9} {
			put(t, client, key, "5")
			_, err := client.Delete(within(t), key)
			must(t, err)
			reply, err := client.Txn(within(t)).If(clientv3.Compare(clientv3.Version(key), "=", version)).
				Then(clientv3.OpPut(key, "7")).Else(clientv3.OpGet(key)).Commit()
			must(t, err)
			if left := get(t, client, key).Kvs; reply.Succeeded || len(left) > 0 {
				t.Errorf("on the port of %q, a swap of version %d gave %v, and left %v", port, version, reply.Succeeded, left)
			}
		}
	}
}
