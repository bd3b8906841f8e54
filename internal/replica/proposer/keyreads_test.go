package proposer

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func (s *recallScene) readKey(key string) {
	s.p.ReadAfterWritesOf([]byte(key), s.node, s.now, func(bool) { s.reads++ })
}

func deleting(key, end string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(end)}}}
}

// writeTxn reports whether a client's Txn was appended.
func (s *recallScene) writeTxn(w shardapi.WriteRequest, ops ...*pb.RequestOp) bool {
	var request etcdwire.Request
	body, _ := proto.Marshal(&pb.TxnRequest{Failure: ops})
	if err := request.Parse(shardapi.OpTxn, body); err != nil {
		s.t.Fatal(err)
	}
	return s.offer(w, &request)
}

func TestAReadOfOneKeyWaitsForNoRouterAndBarsOnlyWhatCanChangeThatKey(t *testing.T) {
	s := newRecallScene(t)
	if s.readKey("b"); s.answeredAfter(0) != 1 || s.router.recall != 0 {
		t.Fatal("the read recalled the router")
	}
	var old shardapi.WriteRequest
	if !s.writeTxn(old, deleting("a", ""), deleting("c", "")) || !s.offer(shardapi.WriteRequest{Command: shardapi.Command{Op: shardapi.OpLeaseKeepAlive}}, nil) {
		t.Error("a write that cannot change the key was barred")
	}
	if s.writeTxn(old, deleting("b", "")) || s.writeTxn(old, deleting("a", ""), deleting("b", "")) || s.writeTxn(old, deleting("a", "c")) ||
		s.offer(shardapi.WriteRequest{Command: shardapi.Command{Op: shardapi.OpLeaseRevoke}}, nil) {
		t.Error("a write of the key followed the read")
	}
	if !s.writeTxn(shardapi.WriteRequest{Stamp: s.router.stamp}, deleting("b", "")) {
		t.Error("it is barred under the read's stamp too")
	}
}

func TestReadsOfAKeyComeToWaitForAWriteThatTheyKeepOvertaking(t *testing.T) {
	s := newRecallScene(t)
	for _, again := range []bool{false, true} {
		s.readKey("a")
		s.writeTxn(shardapi.WriteRequest{Stamp: s.router.stamp, Again: again}, deleting("a", ""))
	}
	s.readKey("a")
	if s.readKey("b"); s.answeredAfter(0) != 3 || !s.writeTxn(shardapi.WriteRequest{Stamp: s.router.stamp, Again: true}, deleting("a", "")) {
		t.Fatalf("%d reads were answered, or the write was overtaken a third time", s.reads)
	}
}

func TestNoKeyIsForgottenUntilAReadOfTheWholeShardBarsItsWrites(t *testing.T) {
	s := newRecallScene(t)
	for i := range mostKeysRead + 1 {
		s.readKey(fmt.Sprint(i))
	}
	if s.writeTxn(shardapi.WriteRequest{}, deleting("0", "")) {
		t.Error("a write followed the first read")
	}
	s.hold(0)
	s.hold(0)
	if s.readKey("a"); len(s.p.recalls.keys.byKey) > 2 || s.writeTxn(shardapi.WriteRequest{}, deleting("0", "")) {
		t.Errorf("%d keys are kept, or a write followed the first read", len(s.p.recalls.keys.byKey))
	}
}
