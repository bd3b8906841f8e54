package replica_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestABurstOfCreatesLeavesRoomToBeginADelete(t *testing.T) {
	const budget, podBytes, first = 128 << 10, 4000, "/registry/things/shop/first"
	t.Parallel()
	s, random := startShard(t, budget), rand.NewChaCha8([32]byte{})
	pod := func(size int) []byte {
		value := make([]byte, size)
		_, _ = random.Read(value)
		return value
	}
	s.mustPut(first, string(pod(podBytes)))
	var burst sync.WaitGroup
	begin := make(chan struct{})
	for i := range 400 {
		put := &pb.PutRequest{Key: fmt.Append(nil, "/registry/things/shop/", i), Value: pod(podBytes)}
		create, _ := proto.Marshal(&pb.TxnRequest{
			Compare: []*pb.Compare{{Key: put.Key, Target: pb.Compare_MOD}}, Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}},
		})
		burst.Go(func() {
			<-begin
			s.client.Do(t.Context(), shardapi.OpTxn, create, admission.Ticket{Level: admission.Normal, Cost: admission.Cost(len(create))})
		})
	}
	close(begin)
	burst.Wait()
	if used := s.statusOf(s.leader()).Access.UsedBytes; used > budget+2*podBytes || used < budget/3 {
		t.Errorf("the shard holds %d bytes, with a budget of %d", used, budget)
	}
	if code := s.put(first, pod(podBytes+20)).Code; code != shardapi.OK {
		t.Errorf("adding a timestamp got code %d", code)
	}
}
