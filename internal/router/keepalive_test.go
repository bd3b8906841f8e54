package router

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// keepAliveWithRoom opens a stream whose connection may take only so many bytes more.
func keepAliveWithRoom(t *testing.T, p *port, roomBytes int) pb.Lease_LeaseKeepAliveClient {
	server := rpc.NewServer(rpc.ServerOptions{Log: slog.New(slog.DiscardHandler)})
	server.Stream(pb.Lease_LeaseKeepAlive_FullMethodName, func(stream *rpc.Stream) error {
		for fits := true; fits; { // in place of the connection's other streams
			fits = stream.Charge(1 << 10)
		}
		stream.Charge(-roomBytes)
		return p.leaseKeepAlive(stream)
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Shutdown(context.Background()) })
	conn, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	t.Cleanup(func() { _ = conn.Close() })

	stream, err := pb.NewLeaseClient(conn).LeaseKeepAlive(t.Context())
	must(t, err)
	return stream
}

// The stream's queue alone takes 8 KiB, with no renewal in it.
func TestAnIdleKeepAliveStreamCountsAgainstItsConnection(t *testing.T) {
	p := newTestRouter(t, "main-a").newPort(nil)
	for roomBytes, want := range map[int]error{12 << 10: rpctypes.ErrGRPCRequestTooManyRequests, 32 << 10: io.EOF} {
		stream := keepAliveWithRoom(t, p, roomBytes)
		must(t, stream.CloseSend())
		if _, err := stream.Recv(); !errors.Is(err, want) {
			t.Errorf("with room for %d bytes it ended with %v, not %v", roomBytes, err, want)
		}
	}
}

// The home renews a lease with a part, and the router then has no room to renew that part.
func TestAKeepAliveThatWasAppliedIsNotCalledRefused(t *testing.T) {
	const whole, inParts = 1, 2
	replies := make(chan shardapi.Reply)
	r := newFakeRouter(t, func(string) fakeShard { return fakeShard{write: func() shardapi.Reply { return <-replies }} })
	p := r.newPort(nil)
	p.home.waitingOthers.Store(maxWaiting) // which other clients' calls have filled
	renew := func(stream pb.Lease_LeaseKeepAliveClient, id int64) {
		facts := shardapi.LeaseFacts{ID: id, Kind: shardapi.WholeLease}
		if id == inParts {
			facts.Parts = []shardapi.LeasePart{{ID: id, Shard: "events", Number: shardapi.FirstPartNumber}}
		}
		must(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: id}))
		replies <- shardapi.Reply{Body: etcdwire.AppendBytes(encodeInts(0, id, 60), shardapi.FactsField, facts.Append(nil))}
	}
	const room = streamBytes + waitingRenewalBytes/2

	alone := keepAliveWithRoom(t, p, room)
	renew(alone, inParts)
	if _, err := alone.Recv(); !errors.Is(err, rpctypes.ErrGRPCTimeout) {
		t.Fatalf("the keep-alive got %v", err)
	}

	shared := keepAliveWithRoom(t, p, room)
	for _, id := range []int64{whole, inParts, whole} {
		if renew(shared, id); id == inParts {
			continue
		}
		if reply, err := shared.Recv(); err != nil || reply.ID != whole || reply.TTL != 60 {
			t.Fatalf("another lease on its stream got %v and %v", reply, err)
		}
	}
}
