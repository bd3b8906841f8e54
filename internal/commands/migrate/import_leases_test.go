package migrate

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// A laggingMember learns of a lease only when a linearizable read makes it catch up.
type laggingMember struct {
	pb.UnimplementedKVServer
	pb.UnimplementedLeaseServer
	id              uint64
	granted, listed *atomic.Int64 // the newest lease in the cluster, and in this member
}

func (m *laggingMember) Range(_ context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	if !r.Serializable {
		m.listed.Store(m.granted.Load())
	}
	return &pb.RangeResponse{Header: &pb.ResponseHeader{MemberId: m.id}}, nil
}

func (m *laggingMember) LeaseLeases(context.Context, *pb.LeaseLeasesRequest) (*pb.LeaseLeasesResponse, error) {
	return &pb.LeaseLeasesResponse{Header: &pb.ResponseHeader{MemberId: m.id}, Leases: []*pb.LeaseStatus{{ID: m.listed.Load()}}}, nil
}

func TestLeasesAreListedByAMemberThatHasCaughtUp(t *testing.T) {
	var granted atomic.Int64
	var config Etcds
	for id := range uint64(3) {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server, member := grpc.NewServer(), &laggingMember{id: id + 1, granted: &granted, listed: new(atomic.Int64)}
		pb.RegisterKVServer(server, member)
		pb.RegisterLeaseServer(server, member)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		config.Endpoints = append(config.Endpoints, listener.Addr().String())
	}
	etcds, err := connectEtcds(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer etcds.close()
	for range 30 {
		newest := granted.Add(1)
		if listed, err := etcds.all[0].currentLeases(t.Context()); err != nil || int64(listed[0].ID) != newest {
			t.Fatalf("after lease %d was granted, the list is %v, with the error %v", newest, listed, err)
		}
	}
}
