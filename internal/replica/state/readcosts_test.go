package state

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestAReadOfManyValuesPausesAndEnds(t *testing.T) {
	const keys, size = 8, 1 << 20
	s := newShard(t)
	for i := range keys {
		s.put(fmt.Sprint("k", i), make([]byte, size), 0)
	}
	differs := &pb.Compare{Key: []byte("k"), RangeEnd: []byte("l"), Target: pb.Compare_VALUE, Result: pb.Compare_NOT_EQUAL}
	inner := &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{differs}, 64)}}}
	txn := func(n int) []byte { return encode(&pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{inner}, n)}) }

	pauses := 0
	s.expect(s.ReadFor(Asker{GoesOn: func() bool { pauses++; return true }}, shardapi.OpReadTxn, txn(1), nil), shardapi.OK)
	if pauses < 64*keys/2 {
		t.Errorf("the writer was let in %d times in %d MiB of compares", pauses, 64*keys)
	}
	pauses = 0
	s.expect(s.ReadFor(Asker{GoesOn: func() bool { pauses++; return false }}, shardapi.OpReadTxn, txn(1), nil), shardapi.Resend)
	same(t, "steps of a read that nobody awaits", pauses, 1)
	s.expect(s.Read(shardapi.OpReadTxn, txn(60), nil), shardapi.TooMuchWork)
}

func TestASortByValueHoldsFewValues(t *testing.T) {
	const keys, size = 160, 1 << 20
	s := newShard(t)
	for i := range keys {
		s.put(fmt.Sprintf("k%03d", i), append([]byte{byte(keys - i)}, make([]byte, size)...), 0)
	}
	request := &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), KeysOnly: true, SortTarget: pb.RangeRequest_VALUE, SortOrder: pb.RangeRequest_ASCEND}
	if code := s.Read(shardapi.OpRange, encode(request), nil).Code; code != shardapi.ResponseTooLarge {
		t.Errorf("a sort of %d MiB got code %d", keys, code)
	}

	request.Limit = 2
	_, kvs := s.page(shardapi.OpRange, request)
	same(t, "the first keys", []string{string(kvs[0].Key), string(kvs[1].Key)}, []string{"k159", "k158"})
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	before, most := heap(), int64(0)
	s.ReadFor(Asker{GoesOn: func() bool { most = max(most, heap()-before); return true }}, shardapi.OpRange, encode(request), nil)
	if most > 48<<20 {
		t.Errorf("a sort for two keys held %d MiB", most>>20)
	}
}
