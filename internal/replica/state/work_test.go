package state

import (
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestAWriteMayNotGoOverTheShardAgainAndAgain(t *testing.T) {
	const keys = 2000
	s := newShard(t)
	for i := range keys {
		s.put(fmt.Sprint("k", i), nil, 0)
	}
	all := &pb.Compare{Key: []byte("k"), RangeEnd: []byte("l"), Target: pb.Compare_VERSION, Result: pb.Compare_GREATER}
	read := func(r *pb.RangeRequest) *pb.RequestOp {
		r.Key, r.RangeEnd, r.Limit = all.Key, all.RangeEnd, 1
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: r}}
	}
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("done")}}}
	txn := func(compares int, reads *pb.RangeRequest) []byte {
		request := &pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{all}, compares), Success: []*pb.RequestOp{put}}
		if reads != nil {
			request.Success = append(request.Success, slices.Repeat([]*pb.RequestOp{read(reads)}, 100)...)
		}
		return encode(request)
	}

	const most = maxPasses + spareVisits/keys
	s.do(shardapi.OpTxn, txn(most+1, nil), shardapi.TooMuchWork)
	s.do(shardapi.OpTxn, txn(0, &pb.RangeRequest{SortTarget: pb.RangeRequest_MOD}), shardapi.TooMuchWork)
	s.do(shardapi.OpTxn, txn(0, &pb.RangeRequest{MinModRevision: 1 << 40}), shardapi.TooMuchWork)
	same(t, "keys after refusals", s.Stats().Keys, int64(keys))

	s.do(shardapi.OpTxn, txn(most, nil), shardapi.OK)
	s.do(shardapi.OpTxn, txn(0, &pb.RangeRequest{}), shardapi.OK)
	s.expect(s.Read(shardapi.OpReadTxn, encode(&pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{all}, most+1)}), nil), shardapi.OK)
}
