package state

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const costKeys, largeBytes = 5000, 100 << 10

func costlyShard(t *testing.T) *shard {
	s := newShard(t)
	for i := range costKeys {
		s.put(fmt.Sprint("/registry/leases/a/", i), make([]byte, 100), 0)
		s.put(fmt.Sprint("/registry/leases/gone/", i), nil, 0)
	}
	s.put("/registry/leases/b/large", make([]byte, largeBytes), 0)
	s.do(shardapi.OpDeleteRange, encode(&pb.DeleteRangeRequest{Key: []byte("/registry/leases/gone/"), RangeEnd: []byte("/registry/leases/gone0")}), shardapi.OK)
	return s
}

func tenantRange(name string) *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte("/registry/leases/" + name + "/"), RangeEnd: []byte("/registry/leases/" + name + "0")}
}

func TestAQuoteIsNearTheWorkOfItsWrite(t *testing.T) {
	s, large := costlyShard(t), []byte("/registry/leases/b/large")
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("k")}}}
	read := func(r *pb.RangeRequest) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: r}}
	}
	compare := func(r *pb.RangeRequest, result pb.Compare_CompareResult) []*pb.Compare {
		return []*pb.Compare{{Key: r.Key, RangeEnd: r.RangeEnd, Target: pb.Compare_MOD, Result: result}}
	}
	for name, c := range map[string]struct {
		txn    *pb.TxnRequest
		costly bool
	}{
		"a small swap":          {&pb.TxnRequest{Success: []*pb.RequestOp{put, read(&pb.RangeRequest{Key: []byte("/registry/leases/a/1")})}}, false},
		"a list of the deleted": {&pb.TxnRequest{Success: []*pb.RequestOp{put, read(tenantRange("gone"))}}, false},
		"a large get":           {&pb.TxnRequest{Success: []*pb.RequestOp{put, read(&pb.RangeRequest{Key: large})}}, true},
		"a list":                {&pb.TxnRequest{Success: []*pb.RequestOp{put, read(tenantRange("a"))}}, true},
		"a range compare":       {&pb.TxnRequest{Compare: compare(tenantRange("a"), pb.Compare_GREATER), Success: []*pb.RequestOp{put}}, true},
		"many empty compares":   {&pb.TxnRequest{Compare: slices.Repeat(compare(tenantRange("gone"), pb.Compare_EQUAL), 100), Success: []*pb.RequestOp{put}}, true},
		"a copy": {&pb.TxnRequest{Success: []*pb.RequestOp{
			{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: large, IgnoreValue: true}}},
		}}, true},
	} {
		var request etcdwire.Request
		if err := request.Parse(shardapi.OpTxn, encode(c.txn)); err != nil {
			t.Fatal(err)
		}
		quoted, took := int(s.Quote(&request).Work), 0
		err := s.Apply(entryOf(s.now, shardapi.Command{Op: shardapi.OpTxn, Body: encode(c.txn)}), func(_ int, r shardapi.Reply) { took = r.Work })
		if err != nil || took >= shardapi.CostlyWork != c.costly || max(quoted, took) > max(2*min(quoted, took), shardapi.CostlyWork) {
			t.Errorf("%s was quoted %d and took %d: %v", name, quoted, took, err)
		}
	}
}

func TestAPackedValueIsQuotedAtItsPlainSize(t *testing.T) {
	s, key := newShard(t), []byte("/registry/leases/b/packed")
	command := packed(shardapi.Command{Op: shardapi.OpPut, Body: encode(&pb.PutRequest{Key: key, Value: make([]byte, largeBytes)})}, s.addDictionary(1))
	if err := s.Apply(entryOf(s.now, command), nil); err != nil || s.Stats().Keys != 1 || s.Stats().Used() > largeBytes/10 {
		t.Fatalf("%d bytes are stored: %v", s.Stats().Used(), err)
	}
	put := func(r *pb.PutRequest) []*pb.RequestOp {
		return []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: r}}}
	}
	compare := []*pb.Compare{{Key: key, Target: pb.Compare_VALUE}}
	for name, txn := range map[string]*pb.TxnRequest{
		"a copy":    {Success: put(&pb.PutRequest{Key: key, IgnoreValue: true})},
		"a compare": {Compare: compare, Success: put(&pb.PutRequest{Key: []byte("k")})},
	} {
		var request etcdwire.Request
		if err := request.Parse(shardapi.OpTxn, encode(txn)); err != nil {
			t.Fatal(err)
		}
		if q := s.Quote(&request); q.Work < largeBytes || q.Copied > largeBytes/10 {
			t.Errorf("%s was quoted %+v", name, q)
		}
	}
	if reply := s.ReadFor(Asker{MostWork: CheapReadWork}, shardapi.OpReadTxn, encode(&pb.TxnRequest{Compare: compare}), nil); reply.Code != shardapi.Underpriced {
		t.Errorf("a cheap read that compares it got code %d", reply.Code)
	}
}

func TestACheapReadGivesUpRatherThanScan(t *testing.T) {
	s := costlyShard(t)
	first, newest, none, past := tenantRange("a"), tenantRange("a"), tenantRange("gone"), tenantRange("gone")
	first.Limit, newest.Limit, newest.SortTarget, newest.SortOrder = 1, 1, pb.RangeRequest_MOD, pb.RangeRequest_DESCEND
	past.Limit, past.Revision = 1, 1
	large := &pb.RangeRequest{Key: []byte("/registry/leases/b/large")}
	few := tenantRange("a")
	few.Limit = 10
	for request, want := range map[*pb.RangeRequest]shardapi.Code{
		first: shardapi.OK, none: shardapi.OK, newest: shardapi.Underpriced, past: shardapi.Underpriced, large: shardapi.Underpriced,
		tenantRange("a"): shardapi.Underpriced, few: shardapi.OK,
	} {
		if reply := s.ReadFor(Asker{MostWork: CheapReadWork, PricesValues: true}, shardapi.OpRange, encode(request), nil); reply.Code != want {
			t.Errorf("%v got code %d", request, reply.Code)
		}
		s.expect(s.Read(shardapi.OpRange, encode(request), nil), shardapi.OK)
	}
}

func TestHoldersAreTheLargestTenants(t *testing.T) {
	s := costlyShard(t)
	for range 2 {
		largest, tenants := s.Holders(5)
		if tenants != 2 || len(largest) != 2 || largest[0].Prefix != "/registry/leases/a/" || largest[0].Bytes+largest[1].Bytes != s.Stats().Used() {
			t.Errorf("of %d tenants and %d bytes: %v", tenants, s.Stats().Used(), largest)
		}
		s.restore(s.save(s.Snapshot()))
	}
}

func TestALargeRevisionsEventsAreNotCopiedAsTheyGrow(t *testing.T) {
	const keys = 50_000
	s := newShard(t)
	s.grant(1, 10, shardapi.OK)
	var puts []shardapi.Command
	for i := range keys {
		puts = append(puts, putCommand(fmt.Sprintf("%0100d", i), nil, 1))
	}
	s.apply(puts...)
	revoked := s.do(shardapi.OpLeaseRevoke, encode(&pb.LeaseRevokeRequest{ID: 1}), shardapi.OK).Revision
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	size := len(s.Read(shardapi.OpChanges, allChanges(revoked), nil).Body)
	runtime.ReadMemStats(&after)
	if allocated := int(after.TotalAlloc - before.TotalAlloc); allocated > 3*size || len(s.events(revoked)) != keys {
		t.Errorf("%d bytes were allocated for %d of events", allocated, size)
	}
}
