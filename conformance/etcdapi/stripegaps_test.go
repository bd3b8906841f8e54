package etcdapi

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

// Kubernetes 1.38 answers a GET once its watch has reached the shard's revision. No periodic notice comes during this test.
func TestAWatchHearsOfTheRevisionThatAFailedTxnTakes(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{
		Config: "shards: [{name: events, stripes: 3, replicas: 1}, {name: default, replicas: 1}]", Args: []string{"--watch-progress-interval=1h"},
	})
	client := cluster.Client("events")
	watch := client.Watch(t.Context(), events, clientv3.WithPrefix(), clientv3.WithProgressNotify(), clientv3.WithCreatedNotify())
	<-watch
	for stripe := range 3 {
		key := keyInStripe(stripe, 0)
		put(t, client, key, "v")
		failed, err := client.Txn(within(t)).If(clientv3.Compare(clientv3.ModRevision(key), "=", 0)).Then(clientv3.OpPut(key, "w")).Commit()
		must(t, err)
		shard, err := client.Get(within(t), events, clientv3.WithPrefix(), clientv3.WithCountOnly())
		must(t, err)
		for reached := int64(0); reached < shard.Header.Revision; {
			select {
			case got := <-watch:
				must(t, got.Err())
				if got.IsProgressNotify() {
					reached = got.Header.Revision
				}
			case <-within(t).Done():
				t.Fatalf("after a Txn with the outcome %v, the watch is not told of revision %d", failed.Succeeded, shard.Header.Revision)
			}
		}
	}
}
