package router

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A Txn meets the fence with little of its time left. With more, it would wait 5 s there, or 3 s for a leader of its new shard.
func TestAWriteKeepsItsLimitAcrossACutover(t *testing.T) {
	for _, made := range []bool{false, true} {
		p, cutover := newTestRouter(t, "main-a").newPort(nil), make(chan struct{})
		if made {
			close(cutover)
		}
		server := rpc.NewServer(rpc.ServerOptions{Log: slog.New(slog.DiscardHandler)})
		server.Unary(pb.KV_Txn_FullMethodName, func(call *rpc.Call) {
			c := claim{shard: p.home, start: time.Now().Add(100*time.Millisecond - session.MaxWait), detour: detour{cutover: cutover, port: p, op: shardapi.OpTxn}}
			c.fail(call, outcome{code: shardapi.Fenced})
		})
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() { server.Shutdown(context.Background()) })
		conn, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
		must(t, err)
		t.Cleanup(func() { _ = conn.Close() })

		key, began := []byte("key"), time.Now()
		_, err = pb.NewKVClient(conn).Txn(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{
			{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}},
			{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}},
		}})
		if took := time.Since(began); err == nil || took > 2500*time.Millisecond {
			t.Errorf("cutover made %v: it ended after %v with %v", made, took, err)
		}
	}
}
