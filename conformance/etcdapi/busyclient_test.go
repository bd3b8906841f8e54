package etcdapi

import (
	"encoding/binary"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

// A Node.js program whose event loop is busy sends a keep-alive in one turn, and answers no ping until the next.
func TestABusyNodeProgramRenewsItsLease(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: default, replicas: 1}, {name: pods, replicas: 1, stripes: 2}]"})
	elsewhere := cluster.Client("")
	for name, keys := range map[string][]string{"in its home": {defaultKey}, "in two shards": {defaultKey, podKey}} {
		t.Run(name, func(t *testing.T) {
			id := grant(t, elsewhere, 600)
			for _, key := range keys {
				put(t, elsewhere, key, "", clientv3.WithLease(id))
			}
			address, line := listenHeld(t, cluster.Endpoints("")[0])
			client := dialAs(t, nodeAgent, address)
			must(t, client.call(within(t), pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte(defaultKey)}))

			line.hold()
			renewed := make(chan error)
			go func() {
				renewed <- client.call(within(t), pb.Lease_LeaseKeepAlive_FullMethodName, &pb.LeaseKeepAliveRequest{ID: int64(id)})
			}()
			request := binary.AppendUvarint(nil, uint64(id))
			line.passAlone(0, line.awaitHeld(t, request)+len(request))
			must(t, <-renewed)
		})
	}
}
