package etcdapi

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

// A new shard is as one that was restored from before the compactor's first round. kube-apiserver indexes the read's keys with no check.
func TestACompactorFindsItsKeyInAShardThatHasLostIt(t *testing.T) {
	t.Parallel()
	const key = "compact_rev_key"
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 2}]"})
	for _, port := range []string{"", "events"} {
		round := func(version int64) *clientv3.TxnResponse {
			reply, err := cluster.Client(port).Txn(within(t)).If(clientv3.Compare(clientv3.Version(key), "=", version)).
				Then(clientv3.OpPut(key, "7")).Else(clientv3.OpGet(key)).Commit()
			must(t, err)
			return reply
		}
		for version, value := range []string{"0", "7"} {
			found := round(5).Responses[0].GetResponseRange().GetKvs()
			if len(found) != 1 || string(found[0].Value) != value || found[0].Version != int64(version+1) {
				t.Fatalf("on the port of %q, the compactor found %v", port, found)
			}
			if !round(found[0].Version).Succeeded {
				t.Errorf("on the port of %q, its next round failed", port)
			}
		}
	}
}
