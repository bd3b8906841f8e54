package migrate

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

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

type fakeMember interface {
	pb.KVServer
	pb.LeaseServer
}

// etcdOf serves some members, and connects to them as to one etcd.
func etcdOf(t *testing.T, members ...fakeMember) *etcd {
	var config Etcds
	for _, member := range members {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server := grpc.NewServer()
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
	t.Cleanup(etcds.close)
	return etcds.all[0]
}

func TestLeasesAreListedByAMemberThatHasCaughtUp(t *testing.T) {
	var granted atomic.Int64
	var members []fakeMember
	for id := range uint64(3) {
		members = append(members, &laggingMember{id: id + 1, granted: &granted, listed: new(atomic.Int64)})
	}
	source := etcdOf(t, members...)
	for range 30 {
		newest := granted.Add(1)
		if listed, err := source.currentLeases(t.Context()); err != nil || int64(listed[0].ID) != newest {
			t.Fatalf("after lease %d was granted, the list is %v, with the error %v", newest, listed, err)
		}
	}
}

// An overdueMember is a fenced etcd with a lease of 10 s that has run out, and that it cannot revoke.
type overdueMember struct{ laggingMember }

func (*overdueMember) LeaseTimeToLive(_ context.Context, r *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	return &pb.LeaseTimeToLiveResponse{Header: &pb.ResponseHeader{}, ID: r.ID, TTL: -3, GrantedTTL: 10}, nil
}

func TestALeaseThatRanOutBehindTheFenceOutlastsItsRenewals(t *testing.T) {
	member := &overdueMember{laggingMember{id: 1, granted: new(atomic.Int64), listed: new(atomic.Int64)}}
	source := etcdOf(t, member)
	for renewable, want := range map[bool]time.Duration{true: 10*time.Second + timeToMove, false: 0} {
		leases, err := source.timedLeases(t.Context(), func(int64) bool { return renewable })
		if err != nil || len(leases) != 1 || leases[0].Remaining != want {
			t.Errorf("renewable %v: got %+v and the error %v, want one lease with %v left", renewable, leases, err, want)
		}
	}
}
