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

	"example.com/keyspace.git/internal/wire/rpc"
)

// The stream's queue alone takes 8 KiB, with no renewal in it.
func TestAnIdleKeepAliveStreamCountsAgainstItsConnection(t *testing.T) {
	p := newTestRouter(t, "main-a").newPort(nil)
	for roomBytes, want := range map[int]error{12 << 10: rpctypes.ErrGRPCRequestTooManyRequests, 32 << 10: io.EOF} {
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
		must(t, stream.CloseSend())
		if _, err := stream.Recv(); !errors.Is(err, want) {
			t.Errorf("with room for %d bytes it ended with %v, not %v", roomBytes, err, want)
		}
	}
}
