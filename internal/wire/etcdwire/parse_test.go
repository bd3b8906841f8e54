package etcdwire

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/testkit/randomreq"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func marshal(tb testing.TB, m proto.Message) []byte {
	b, err := proto.Marshal(m)
	if err != nil {
		tb.Fatal(err)
	}
	return b
}

func putOp(key string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key)}}}
}

func deleteOp(key, end string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{
		RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(end)},
	}}
}

func txnOp(success ...*pb.RequestOp) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Success: success}}}
}

// matches reports whether the operation at r.Ops[i] says the same as the library's reading.
func (r *Request) matches(i int, want *pb.RequestOp) bool {
	o := &r.Ops[i]
	got := &pb.RequestOp{}
	switch o.Kind {
	case Range:
		got.Request = &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{
			Key: o.Key, RangeEnd: o.End, Limit: o.Limit, Revision: o.Revision, SortOrder: o.SortOrder, SortTarget: o.SortTarget,
			Serializable: o.Serializable, KeysOnly: o.KeysOnly, CountOnly: o.CountOnly,
			MinModRevision: o.MinMod, MaxModRevision: o.MaxMod, MinCreateRevision: o.MinCreate, MaxCreateRevision: o.MaxCreate,
		}}
	case Put:
		got.Request = &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{
			Key: o.Key, Value: o.Value, Lease: o.Lease, PrevKv: o.PrevKV, IgnoreValue: o.IgnoreValue, IgnoreLease: o.IgnoreLease,
		}}
	case Delete:
		got.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: o.Key, RangeEnd: o.End, PrevKv: o.PrevKV}}
	case Txn:
		txn := want.GetRequestTxn()
		return txn != nil && slices.EqualFunc(r.Compares[o.FirstCompare:o.EndCompare], txn.Compare, sameCompare) &&
			r.branchMatches(i+1, o.Else, txn.Success) && r.branchMatches(o.Else, o.Next, txn.Failure)
	}
	return proto.Equal(got, want)
}

func (r *Request) branchMatches(from, to int, want []*pb.RequestOp) bool {
	for _, op := range want {
		if from >= to || !r.matches(from, op) {
			return false
		}
		from = r.Ops[from].Next
	}
	return from == to
}

func sameCompare(c Compare, want *pb.Compare) bool {
	numbers := map[pb.Compare_CompareTarget]int64{
		pb.Compare_VERSION: want.GetVersion(), pb.Compare_CREATE: want.GetCreateRevision(),
		pb.Compare_MOD: want.GetModRevision(), pb.Compare_LEASE: want.GetLease(),
	}
	return bytes.Equal(c.Key, want.Key) && bytes.Equal(c.End, want.RangeEnd) && c.Result == want.Result && c.Target == want.Target &&
		c.Number == numbers[c.Target] && (c.Target != pb.Compare_VALUE || bytes.Equal(c.Value, want.GetValue()))
}

// Parse accepts only what the library decodes, with the same meaning, and gives
// any encoding the verdict that it gives the usual one.
func FuzzParseAgreesWithProtobuf(f *testing.F) {
	source := randomreq.New(1)
	for range 300 {
		f.Add(marshal(f, source.Txn()))
	}
	twice := slices.Concat(marshal(f, txnOp(putOp("a"))), marshal(f, txnOp(putOp("b"))))
	f.Add(AppendBytes(nil, 2, twice))
	f.Add(AppendBytes(nil, 2, slices.Concat(twice, marshal(f, deleteOp("c", "")), []byte{0x78, 1})))
	f.Fuzz(func(t *testing.T, body []byte) {
		var got, plain Request
		var want pb.TxnRequest
		err := got.Parse(shardapi.OpTxn, body)
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(body, &want) != nil {
			if err == nil {
				t.Fatal("accepted a malformed request")
			}
			return
		}
		if plainErr := plain.Parse(shardapi.OpTxn, marshal(t, &want)); !errors.Is(err, plainErr) || errors.Is(err, ErrMalformed) {
			t.Fatalf("got %v, and %v for the usual encoding", err, plainErr)
		}
		if err == nil && !got.matches(0, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &want}}) {
			t.Fatalf("got %+v, want %v", got, &want)
		}
	})
}

func TestTxnLimitsAndClashes(t *testing.T) {
	deep := putOp("a")
	for range MaxTxnOps {
		deep = txnOp(deep)
	}
	reads := slices.Repeat([]*pb.RequestOp{deleteOp("a", "")}, 64)
	for name, c := range map[string]struct {
		ops  []*pb.RequestOp
		want error
	}{
		"two puts":                 {[]*pb.RequestOp{putOp("a"), txnOp(putOp("a"))}, rpctypes.ErrGRPCDuplicateKey},
		"put in a deleted range":   {[]*pb.RequestOp{putOp("b"), deleteOp("a", "c")}, rpctypes.ErrGRPCDuplicateKey},
		"put at the range's end":   {[]*pb.RequestOp{putOp("c"), deleteOp("a", "c")}, nil},
		"delete without a bound":   {[]*pb.RequestOp{putOp("b"), deleteOp("a", "\x00")}, nil},
		"delete in an earlier Txn": {[]*pb.RequestOp{txnOp(deleteOp("a", "")), txnOp(putOp("a"))}, rpctypes.ErrGRPCDuplicateKey},
		"delete in a later Txn":    {[]*pb.RequestOp{txnOp(putOp("a")), txnOp(deleteOp("a", ""))}, nil},
		"too deep":                 {[]*pb.RequestOp{deep}, rpctypes.ErrGRPCTooManyOps},
		"too many in all":          {slices.Repeat([]*pb.RequestOp{txnOp(reads...)}, 64), rpctypes.ErrGRPCTooManyOps},
		"too large":                {[]*pb.RequestOp{putOp(string(make([]byte, MaxRequestBytes)))}, rpctypes.ErrGRPCRequestTooLarge},
	} {
		if err := new(Request).Parse(shardapi.OpTxn, marshal(t, &pb.TxnRequest{Success: c.ops})); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestParseDoesNotAllocate(t *testing.T) {
	body := marshal(t, &pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("a")}}, Success: []*pb.RequestOp{putOp("a")}})
	var r Request
	allocations := testing.AllocsPerRun(100, func() {
		if r.Parse(shardapi.OpTxn, body) != nil || len(r.Spans()) != 2 || r.ReadOnly() || r.Serializable() {
			t.Fatalf("parsed %+v", r)
		}
	})
	if allocations != 0 {
		t.Errorf("%v allocations", allocations)
	}
}

func TestEventsAreProtobuf(t *testing.T) {
	old := KeyValue{Key: []byte("k"), Value: make([]byte, 200), Create: 2, Mod: 3, Version: 2, Lease: -7}
	events := AppendEvent(AppendEvent(nil, &KeyValue{Key: old.Key, Mod: 9}, &old), &old, nil)
	wantOld := &mvccpb.KeyValue{Key: old.Key, Value: old.Value, CreateRevision: 2, ModRevision: 3, Version: 2, Lease: -7}
	deletion := &mvccpb.Event{Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: old.Key, ModRevision: 9}, PrevKv: wantOld}
	want := &pb.WatchResponse{
		Header: &pb.ResponseHeader{ClusterId: 1 << 63, MemberId: 2, Revision: 9, RaftTerm: 4},
		Events: []*mvccpb.Event{deletion, {Kv: wantOld}},
	}
	if got := append(AppendHeader(nil, 1<<63, 2, 9, 4), events...); !bytes.Equal(got, marshal(t, want)) {
		t.Errorf("got %x, want %x", got, marshal(t, want))
	}
	e, rest, err := NextEvent(events)
	if err != nil || !e.Deleted || e.Revision != 9 || string(e.Key) != "k" || !bytes.Equal(slices.Concat(e.Raw, rest), events) {
		t.Fatalf("got %+v, %v", e, err)
	}
	deletion.PrevKv = nil
	if got := append(e.AppendHeadWithoutPrev(nil), e.KV...); !bytes.Equal(got, marshal(t, &pb.WatchResponse{Events: want.Events[:1]})) {
		t.Errorf("without prev_kv: %x", got)
	}
}

func TestATxnIsStaleOnlyIfItsClientAsked(t *testing.T) {
	compares := []*pb.Compare{{Key: []byte("lock")}}
	stale := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("a"), Serializable: true}}}
	for _, ops := range [][]*pb.RequestOp{nil, {stale}} {
		var r Request
		if err := r.Parse(shardapi.OpTxn, marshal(t, &pb.TxnRequest{Compare: compares, Success: ops})); err != nil || r.Serializable() != (ops != nil) {
			t.Errorf("a Txn of %v: serializable is %v, error %v", ops, r.Serializable(), err)
		}
	}
}

// BenchmarkParse parses kube-apiserver's update, which a router, the leader's intake and each replica do for every write.
func BenchmarkParse(b *testing.B) {
	key := []byte("/registry/pods/team-17/web-7d4b9c6f8-x2k9p")
	body := marshal(b, &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: 1 << 30}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: make([]byte, 256)}}}},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}},
	})
	var r Request
	for b.Loop() {
		if err := r.Parse(shardapi.OpTxn, body); err != nil {
			b.Fatal(err)
		}
	}
}

func TestCreates(t *testing.T) {
	mod := func(key string, result pb.Compare_CompareResult, revision int64) []*pb.Compare {
		return []*pb.Compare{{Key: []byte(key), Result: result, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}}
	}
	put := []*pb.RequestOp{putOp("a")}
	for name, txn := range map[string]*pb.TxnRequest{
		"a create":           {Compare: mod("a", pb.Compare_EQUAL, 0), Success: put},
		"an update":          {Compare: mod("a", pb.Compare_EQUAL, 7), Success: put},
		"if it exists":       {Compare: mod("a", pb.Compare_GREATER, 0), Success: put},
		"if another is gone": {Compare: mod("b", pb.Compare_EQUAL, 0), Success: put},
		"the other branch":   {Compare: mod("a", pb.Compare_EQUAL, 0), Failure: put},
	} {
		var r Request
		if err := r.Parse(shardapi.OpTxn, marshal(t, txn)); err != nil || r.Creates(1) != (name == "a create") {
			t.Errorf("%s: got %v and %v", name, r.Creates(1), err)
		}
	}
}
