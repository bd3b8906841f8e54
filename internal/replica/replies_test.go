package replica_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// Only the leader builds replies, so its followers run ahead. Any of them would do no better.
func TestLargeRepliesToWritesMoveNoLeader(t *testing.T) {
	const writes, valueBytes = 1000, 1 << 20
	s := startShard(t, roomy)
	s.put("key", make([]byte, valueBytes))
	get := &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestRange{RequestRange: &etcdserverpb.RangeRequest{Key: []byte("key")}}}
	body, _ := proto.Marshal(&etcdserverpb.TxnRequest{
		Compare: []*etcdserverpb.Compare{{Key: []byte("key"), Target: etcdserverpb.Compare_MOD, TargetUnion: &etcdserverpb.Compare_ModRevision{}}},
		Success: []*etcdserverpb.RequestOp{{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: []byte("key")}}}},
		Failure: []*etcdserverpb.RequestOp{get},
	})
	before := s.stalls.Load()
	var writing sync.WaitGroup
	var answered atomic.Int64
	for range writes {
		writing.Go(func() {
			reply := s.client.Do(t.Context(), shardapi.OpTxn, body, admission.Ticket{Level: admission.Normal, Cost: admission.Cost(len(body))})
			if reply.Code == shardapi.OK && len(reply.Body) > valueBytes {
				answered.Add(1)
			}
		})
	}
	writing.Wait()
	if stalls := s.stalls.Load() - before; stalls > 0 || answered.Load() == 0 {
		t.Errorf("%d leaders gave way to a follower, and %d writes were answered", stalls, answered.Load())
	}
}
