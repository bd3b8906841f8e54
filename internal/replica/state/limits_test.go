package state

import (
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func rangeOps(n int, r *pb.RangeRequest) []*pb.RequestOp {
	return slices.Repeat([]*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: r}}}, n)
}

func TestAWriteRunsWithinTheLimitsOfItsEntry(t *testing.T) {
	const keys, size = 10, 10_000
	limits, key, end := Limits{ValueBytes: 5 * keys * size, ReplyBytes: 3 * keys * size}, []byte("k"), []byte("l")
	compares := func(n int, key, end []byte) []*pb.Compare {
		return slices.Repeat([]*pb.Compare{{Key: key, RangeEnd: end, Target: pb.Compare_VALUE, Result: pb.Compare_NOT_EQUAL}}, n)
	}
	sorts := func(n int, revision int64) []*pb.RequestOp {
		return rangeOps(n, &pb.RangeRequest{Key: key, RangeEnd: end, Revision: revision, KeysOnly: true, SortTarget: pb.RangeRequest_VALUE, SortOrder: pb.RangeRequest_ASCEND})
	}
	for name, c := range map[string]struct {
		txn  *pb.TxnRequest
		want shardapi.Code
	}{
		"few compares":          {&pb.TxnRequest{Compare: compares(4, key, end)}, shardapi.OK},
		"many compares":         {&pb.TxnRequest{Compare: compares(6, key, end)}, shardapi.TooMuchWork},
		"many of one key":       {&pb.TxnRequest{Compare: compares(6*keys, []byte("k1"), nil)}, shardapi.TooMuchWork},
		"few sorts":             {&pb.TxnRequest{Success: sorts(4, 0)}, shardapi.OK},
		"many sorts":            {&pb.TxnRequest{Success: sorts(6, 0)}, shardapi.TooMuchWork},
		"many sorts, in past":   {&pb.TxnRequest{Success: sorts(6, 1+keys)}, shardapi.TooMuchWork},
		"a small reply":         {&pb.TxnRequest{Success: rangeOps(2, &pb.RangeRequest{Key: key, RangeEnd: end})}, shardapi.OK},
		"a large reply":         {&pb.TxnRequest{Success: rangeOps(3, &pb.RangeRequest{Key: key, RangeEnd: end})}, shardapi.ResponseTooLarge},
		"a large reply of gets": {&pb.TxnRequest{Success: rangeOps(3*keys, &pb.RangeRequest{Key: []byte("k1")})}, shardapi.ResponseTooLarge},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShard(t)
			for i := range keys {
				s.put(fmt.Sprint("k", i), make([]byte, size), 0)
			}
			// The put's value makes the entry a compressed one.
			c.txn.Success = append(c.txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("done"), Value: make([]byte, 4096)}}})
			entry := limits.EncodeEntry(0, shardapi.Command{Op: shardapi.OpTxn, Body: encode(c.txn)}.Append(nil))
			same(t, "error", s.Apply(entry, func(_ int, r shardapi.Reply) { s.expect(r, c.want) }), nil)
			same(t, "error without a reply", s.Apply(entry, nil), nil)
			same(t, "whether it was stored", s.Stats().Keys > keys, c.want == shardapi.OK)
			s.do(shardapi.OpTxn, encode(c.txn), shardapi.OK) // as in an older log
		})
	}
}
