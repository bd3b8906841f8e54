package etcdapi

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"example.com/keyspace.git/conformance/harness"
)

// With both prev_kv and progress_notify, a Go program that uses gRPC by itself sends just what grpc-proxy does.
func TestARefusedWatchOfPlainGRPCIsToldCompactedOnlyWithTheProxysOptions(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: default, replicas: 1}, {name: other, replicas: 1, prefixes: [/other/]}]"})
	conn, err := grpc.NewClient(cluster.Endpoints("")[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer conn.Close()
	watchOverShards := func(prevKV bool) error {
		stream, err := pb.NewWatchClient(conn).Watch(within(t), grpc.WaitForReady(true))
		must(t, err)
		create := &pb.WatchCreateRequest{Key: []byte("/"), RangeEnd: []byte("0"), PrevKv: prevKV, ProgressNotify: true}
		must(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
		var last *pb.WatchResponse
		for !last.GetCanceled() {
			last, err = stream.Recv()
			must(t, err)
		}
		if !strings.Contains(last.CancelReason, "shard") {
			t.Errorf("the reason is %q", last.CancelReason)
		}
		if last.CompactRevision != 0 {
			return fmt.Errorf("it was told of a compaction at revision %d", last.CompactRevision)
		}
		return nil
	}
	must(t, watchOverShards(false))
	if watchOverShards(true) == nil {
		t.Error("it was told of no compaction, so the proxy's client would wait for ever")
	}
}
