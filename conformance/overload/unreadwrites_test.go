package overload

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"example.com/keyspace.git/conformance/harness"
)

func TestWritesWaitForRoomForTheirReplies(t *testing.T) {
	const writes, roomFor, valueBytes, mine, others = 400, 256, 1 << 20, "/registry/secrets/deaf/", "/registry/secrets/other/a"
	c := harness.Start(t, harness.Options{Config: "shards: [{name: default, replicas: 1}]"})
	endpoint := c.Endpoints("")[0]
	kv := c.Dial(nil, endpoint)
	check(t, put(t, kv, mine+"a", valueBytes))
	check(t, put(t, kv, others, valueBytes))
	deaf, err := grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	check(t, err)
	defer deaf.Close()
	ran := func() int64 {
		r, err := kv.Get(t.Context(), mine+"ran/", clientv3.WithPrefix(), clientv3.WithCountOnly())
		check(t, err)
		return r.Count
	}
	for i := range int64(writes) {
		call, err := deaf.NewStream(t.Context(), &grpc.StreamDesc{}, pb.KV_Txn_FullMethodName)
		check(t, err)
		check(t, call.SendMsg(&pb.TxnRequest{Success: []*pb.RequestOp{
			{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(mine + "a")}}},
			{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: fmt.Append(nil, mine, "ran/", i)}}},
		}}))
		if i >= roomFor*3/4 {
			time.Sleep(5 * time.Millisecond)
			continue
		}
		for began := time.Now(); ran() <= i; { // at the shard's pace, so that none is shed for that
			if time.Since(began) > harness.Patience {
				t.Fatalf("only %d writes ran", i)
			}
		}
	}
	if n := ran(); n > roomFor*5/4 {
		t.Errorf("%d writes ran whose replies of 1 MiB nobody reads", n)
	}
	if r, err := swap(t, kv, others, 0, 1); err != nil || r.Succeeded {
		t.Errorf("another tenant's failed swap got %v", err)
	}
}
