package router

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/rpc"
)

// pacedFlow bars all of one flow but its swaps.
type pacedFlow struct {
	bars
	flow    admission.Flow
	counted int
}

func (f *pacedFlow) WouldBar(t admission.Ticket) bool {
	return t.Flow == f.flow && t.Step != admission.Swap
}

func (f *pacedFlow) CountBarred(_ admission.Ticket, requests int) { f.counted += requests }

func TestAScreenRefusesOnlyWhatIsBarredAndCountsIt(t *testing.T) {
	p, key := newTestRouter(t, "main-a").newPort(nil), []byte("/registry/events/flood/e")
	ticket, _ := p.rules.Classify("", 0, access.Put, key, 0)
	group := &pacedFlow{flow: ticket.Flow}
	p.shards[p.cluster.Owner(key)].getWayOf(key).group = group
	s, refused := p.newScreen(new(rpc.Peer)), 0
	expect := func(want bool, method string, request proto.Message) {
		body, err := proto.Marshal(request)
		must(t, err)
		if retryAfter, got := s.Refuses(method, body, 0); got != want || got != (retryAfter > 0) {
			t.Errorf("%v: refused is %t, for %v", request, got, retryAfter)
		} else if got {
			refused++
		}
	}
	put := &pb.PutRequest{Key: key, Value: []byte("v")}
	for _, spared := range []struct {
		method  string
		request proto.Message
	}{
		{pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte("/registry/events/quiet/e")}},
		{pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key, Serializable: true}},
		{pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key, RangeEnd: []byte("z")}},
		{pb.KV_Range_FullMethodName, &pb.RangeRequest{}},
		{pb.KV_DeleteRange_FullMethodName, &pb.DeleteRangeRequest{Key: key}},
		{pb.KV_Txn_FullMethodName, &pb.TxnRequest{}},
		{pb.KV_Txn_FullMethodName, &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: 7}}},
			Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}},
		}},
	} {
		expect(true, pb.KV_Put_FullMethodName, put)
		for range longestRun * 3 / 2 {
			expect(true, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key})
		}
		expect(false, spared.method, spared.request)
	}
	if s.Settle(); group.counted != refused {
		t.Errorf("%d were refused, and %d counted", refused, group.counted)
	}
}
