package etcdwire

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestOnlyTheNamedValueIsCutOut(t *testing.T) {
	for _, size := range []int{1, 100, 127, 128, 20000} {
		value := bytes.Repeat([]byte{'v'}, size)
		txn := func(first []byte) *pb.TxnRequest {
			put := func(key string, value []byte) *pb.RequestOp {
				return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: value, Lease: 7}}}
			}
			nested := &pb.TxnRequest{Failure: []*pb.RequestOp{put("a", first), put("b", value)}}
			return &pb.TxnRequest{
				Compare: []*pb.Compare{{Key: []byte("a"), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: value}}},
				Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: nested}}}, Failure: []*pb.RequestOp{put("c", value)},
			}
		}
		body, _ := proto.Marshal(txn(value))
		var r Request
		if err := r.Parse(shardapi.OpTxn, body); err != nil {
			t.Fatal(err)
		}
		var got pb.TxnRequest
		if cut, ok := AppendWithout(nil, body, r.FirstPut().Value); !ok || proto.Unmarshal(cut, &got) != nil || !proto.Equal(&got, txn(nil)) {
			t.Errorf("with values of %d bytes: %v, %.200v", size, ok, &got)
		}
		if cut, ok := AppendWithout(nil, body, value); ok || len(cut) > 0 {
			t.Errorf("a copy of the value was taken for the field")
		}
	}
}

func TestUnpackedRepliesAreAsIfNeverPacked(t *testing.T) {
	set := packing.Set{packing.Learn(nil)}
	var plainKVs, mixedKVs []byte
	for i := range 40 {
		plain := KeyValue{Key: fmt.Append(nil, "key", i), Value: []byte(strings.Repeat("value ", i*i)), Create: 2, Mod: 900, Version: 3, Lease: int64(i % 2)}
		if i%7 == 0 {
			plain = KeyValue{Key: plain.Key, Mod: 900}
		}
		mixed := plain
		if packed, ok := set[0].Pack(nil, plain.Key, plain.Value); ok && i%3 > 0 {
			mixed.Value, mixed.Packed = packed, true
		}
		plainKVs, mixedKVs = plain.Append(plainKVs, 2), mixed.Append(mixedKVs, 2)
	}
	for most := 1; most < 50; most++ {
		var got []byte
		stretches := CutKeyValues(mixedKVs, most)
		for _, s := range stretches {
			plain, err := UnpackKeyValues(nil, s.Elements, set)
			if got = append(got, plain...); err != nil || len(plain) != s.PlainSize {
				t.Errorf("a stretch has %d bytes, foretold as %d: %v", len(plain), s.PlainSize, err)
			}
		}
		if len(stretches) > most || !bytes.Equal(got, plainKVs) {
			t.Errorf("%d stretches of at most %d have %d bytes, for %d", len(stretches), most, len(got), len(plainKVs))
		}
	}
}
