package replica_test

import (
	"bytes"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// The leader is at work on the reply before any of it shows, while its followers run ahead.
func TestOneHugeReplyMovesNoLeader(t *testing.T) {
	const copies, valueBytes = 120, 1 << 20
	s := startShard(t, roomy)
	value := bytes.Repeat([]byte("v"), valueBytes)
	s.put("key", value)
	get := &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestRange{RequestRange: &etcdserverpb.RangeRequest{Key: []byte("key")}}}
	put := &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: []byte("other")}}}
	body, _ := proto.Marshal(&etcdserverpb.TxnRequest{Success: append(slices.Repeat([]*etcdserverpb.RequestOp{get}, copies), put)})
	before := s.slowed.Load()
	reply := s.client.Do(t.Context(), shardapi.OpTxn, body, admission.Ticket{Level: admission.Normal, Cost: admission.Cost(len(body))})
	if whole, slowed := bytes.Count(reply.Body, value), s.slowed.Load()-before; whole != copies || slowed > 0 {
		t.Errorf("the reply has code %d and %d values, and a replica was called slow %d times", reply.Code, whole, slowed)
	}
}
