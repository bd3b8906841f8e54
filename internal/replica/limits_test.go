package replica_test

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestLargeAnswersWaitForASlowRouter(t *testing.T) {
	const reads, answerMiB = 80, 4 // more than a link lets wait
	s := startShard(t, roomy)
	written := s.put("key", make([]byte, 1<<20))
	get := &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestRange{RequestRange: &etcdserverpb.RangeRequest{Key: []byte("key")}}}
	body, _ := proto.Marshal(&etcdserverpb.TxnRequest{Success: slices.Repeat([]*etcdserverpb.RequestOp{get}, answerMiB)})

	leader := s.leader()
	conn, err := link.Dial(t.Context(), leader.Address, nil, link.Hello{Cluster: s.cluster.ID, Shard: leader.Shard.Name, To: leader.RaftID, Purpose: link.Reads})
	s.must(err)
	defer conn.Close()
	for id := range uint64(reads) {
		conn.Send(shardapi.FrameRead, shardapi.ReadRequest{ID: id, Op: shardapi.OpReadTxn, MinRevision: written.Revision, Body: body}.Append)
	}
	time.Sleep(2 * time.Second) // for a replica that does not wait to overflow
	for i := range reads {
		if _, payload, err := conn.Receive(); len(payload) < answerMiB<<20 {
			t.Fatalf("answer %d has %d bytes: %v", i, len(payload), err)
		}
	}
}

func TestTTLLeasesCountAgainstTheBudget(t *testing.T) {
	const budget = 16 << 10
	s := startShard(t, budget)
	change := func(op shardapi.Op, request proto.Message) shardapi.Code {
		body, _ := proto.Marshal(request)
		return s.client.Do(t.Context(), op, body, admission.Ticket{Level: admission.High, Cost: admission.Cost(len(body))}).Code
	}
	grant := func(id int64) shardapi.Code {
		return change(shardapi.OpLeaseGrant, &etcdserverpb.LeaseGrantRequest{ID: id, TTL: 3600})
	}
	id := int64(1)
	for code := grant(id); code != shardapi.NoSpace; code = grant(id) {
		if id++; code != shardapi.OK || id > budget/50 {
			t.Fatalf("grant %d got code %d", id-1, code)
		}
	}
	renewed := change(shardapi.OpLeaseKeepAlive, &etcdserverpb.LeaseKeepAliveRequest{ID: 1})
	revoked := change(shardapi.OpLeaseRevoke, &etcdserverpb.LeaseRevokeRequest{ID: 1})
	if granted := grant(id); renewed != shardapi.OK || revoked != shardapi.OK || granted != shardapi.OK {
		t.Errorf("in a full shard a renewal got code %d, a revocation %d, and the next grant %d", renewed, revoked, granted)
	}
}
