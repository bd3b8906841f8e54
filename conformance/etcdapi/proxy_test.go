package etcdapi

import (
	"errors"
	"fmt"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host"
)

func TestAWatchOverShardsEndsBehindTheProxyToo(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [pods]"})
	port, reservation, err := host.ReservePorts()
	must(t, err)
	defer reservation.Close()
	proxy := fmt.Sprint("127.0.0.1:", port)
	cluster.Spawn(cluster.EtcdProgram(), "grpc-proxy", "start", "--endpoints="+cluster.Endpoints("")[0], "--listen-addr="+proxy,
		"--advertise-client-url="+proxy, "--data-dir="+t.TempDir())
	client := cluster.Dial(nil, proxy)
	put(t, client, podKey, "first")
	narrow := client.Watch(within(t), podKey)
	for range 2 { // the proxy must not join the second to the first
		if heard := <-client.Watch(within(t), "/", clientv3.WithPrefix()); !errors.Is(heard.Err(), rpctypes.ErrCompacted) {
			t.Fatalf("the watch got %v and the error %v", heard.Events, heard.Err())
		}
	}
	put(t, client, podKey, "second")
	if heard := <-narrow; len(heard.Events) != 1 {
		t.Errorf("a watch beside it got the error %v", heard.Err())
	}
}
