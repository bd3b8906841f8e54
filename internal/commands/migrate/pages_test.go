package migrate

import (
	"context"
	"net"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// A lopsided etcd has a small key, and then keys so large that a few hundred do not fit in a message.
type lopsided struct{ pb.UnimplementedKVServer }

func (lopsided) Range(_ context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	switch {
	case string(r.Key) == "\x00":
		return &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Key: []byte("a")}}, More: true}, nil
	case r.Limit > 200:
		return nil, status.Error(codes.ResourceExhausted, "grpc: trying to send message larger than max")
	}
	return &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Key: []byte("b")}}}, nil
}

func TestAPageThatIsTooLargeIsAskedForAgain(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	pb.RegisterKVServer(server, lopsided{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	e, err := dial([]string{listener.Addr().String()}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer e.Close()
	var keys string
	err = e.Pages(t.Context(), allKeys, func(_ shardapi.KeyRange, page []keyValue) error {
		keys += string(page[0].Key)
		return nil
	})
	if err != nil || keys != "ab" {
		t.Errorf("got the keys %q and the error %v", keys, err)
	}
}
