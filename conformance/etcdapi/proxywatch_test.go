package etcdapi

import (
	"errors"
	"os"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

func TestADenialEndsAWatchBehindTheProxy(t *testing.T) {
	t.Parallel()
	const layout = "shards: [default]\n"
	cluster := harness.Start(t, harness.Options{Config: layout})
	client := proxyTo(t, cluster)
	watch := client.Watch(within(t), "/k/", clientv3.WithPrefix(), clientv3.WithRev(put(t, client, "/k/a", "")))
	if heard := <-watch; len(heard.Events) != 1 {
		t.Fatalf("the watch began with the error %v", heard.Err())
	}
	must(t, os.WriteFile(cluster.ConfigFile, []byte(layout+"admission: {rules: [{prefix: /k/secret/, deny: true}]}\n"), 0o600))
	if heard := <-watch; !errors.Is(heard.Err(), rpctypes.ErrCompacted) {
		t.Errorf("the denied watch got %v and the error %v", heard.Events, heard.Err())
	}
}

// The proxy keeps a compacted watch until its last client has left, and joins to it those that start later.
func TestAWatchBehindTheProxyIsNotJoinedToACompactedOne(t *testing.T) {
	t.Parallel()
	client := proxyTo(t, harness.Start(t, harness.Options{Config: "shards: [default]"}))
	first := put(t, client, "key", "first")
	_, err := client.Compact(within(t), put(t, client, "key", "second"))
	must(t, err)
	stays, err := pb.NewWatchClient(client.ActiveConnection()).Watch(t.Context())
	must(t, err)
	must(t, stays.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
		CreateRequest: &pb.WatchCreateRequest{Key: []byte("key"), StartRevision: first},
	}}))
	for compacted := false; !compacted; {
		response, err := stays.Recv()
		must(t, err)
		compacted = response.CompactRevision != 0
	}
	if heard := <-client.Watch(within(t), "key", clientv3.WithRev(put(t, client, "key", "third"))); len(heard.Events) != 1 {
		t.Errorf("a later watch got no event, and the error %v", heard.Err())
	}
}

func TestAnApiserversWatchIsToldWhyItIsRefused(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [default]\nadmission: {rules: [{prefix: /k/, deny: true}]}\n"})
	watch := cluster.Client("").Watch(clientv3.WithRequireLeader(within(t)), "/k/", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithProgressNotify())
	if heard := <-watch; heard.Err() == nil || !strings.Contains(heard.Err().Error(), "permission denied") {
		t.Errorf("the denied watch got the error %v", heard.Err())
	}
}
