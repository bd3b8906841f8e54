package router

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

func TestAHungStripesGetsLeaveOthersTheirTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var keys [2][]byte
		for i := 0; keys[0] == nil || keys[1] == nil; i++ {
			key := fmt.Append(nil, "/registry/pods/", i)
			keys[topology.StripeOf(key, len(keys))] = key
		}
		turns := newGetTurns(maxGets, len(keys))
		takeTurn := func(key []byte) error {
			_, err := turns.of(key).Enter(t.Context(), admission.Ticket{Level: admission.Normal, Cost: admission.Cost(0)}, 1)
			return err
		}
		for taken := 0; takeTurn(keys[0]) == nil; taken++ {
			if taken > maxGets {
				t.Fatal("a stripe's turns have no bound")
			}
		}
		for _, key := range [][]byte{keys[1], nil} {
			if err := takeTurn(key); err != nil {
				t.Errorf("a read of %q got no turn: %v", key, err)
			}
		}
	})
}

func servePort(t *testing.T, p *port) (address string) {
	server, err := p.newServer(t.Context(), nil, nil, nil)
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Shutdown(t.Context()) })
	return listener.Addr().String()
}

// callerOf serves a port, and returns a function that begins a call on one connection to it.
func callerOf(t *testing.T, p *port) func(method string, request proto.Message) <-chan error {
	conn, err := rpc.Dial(t.Context(), servePort(t, p), nil)
	must(t, err)
	t.Cleanup(conn.Close)
	return func(method string, request proto.Message) <-chan error {
		body, err := proto.Marshal(request)
		must(t, err)
		answer := make(chan error, 1)
		if !conn.Go(method, body, time.Minute, func(_ []byte, st *status.Status) { answer <- st.Err() }) {
			t.Fatal("the connection takes no more calls")
		}
		return answer
	}
}

// The shard holds the linearizable gets of one key, and each compare fails.
func TestHeldGetsKeepNoOtherKindOfReadWaiting(t *testing.T) {
	held := make(chan struct{})
	p := newFakeRouter(t, func(string) fakeShard {
		return fakeShard{
			write: func() shardapi.Reply { return shardapi.Reply{} },
			read: func(_ context.Context, q shardclient.Read) shardapi.Reply {
				if q.Op != shardapi.OpReadTxn && q.Linearizable && !bytes.Contains(q.Body, []byte("health")) {
					<-held
				}
				return shardapi.Reply{Code: shardapi.Compacted} // which shows that the read got here
			},
		}
	}).newPort(nil)
	p.home.gets = newGetTurns(1, 0)
	call := callerOf(t, p)
	defer close(held)

	key := []byte("/a")
	call(pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key})
	call(pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key, KeysOnly: true}) // it takes the only turn, before the next call is read
	get := func(serializable bool) []*pb.RequestOp {
		return []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key, Serializable: serializable}}}}
	}
	put := []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}}}
	for name, answer := range map[string]<-chan error{
		"a serializable get": call(pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key, Serializable: true}),
		"a serializable Txn": call(pb.KV_Txn_FullMethodName, &pb.TxnRequest{Success: get(true)}),
		"a health check":     call(pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte("health")}),
		"a failed swap":      call(pb.KV_Txn_FullMethodName, &pb.TxnRequest{Compare: []*pb.Compare{{Key: key}}, Success: put, Failure: get(false)}),
	} {
		if err := <-answer; !errors.Is(err, rpctypes.ErrGRPCCompacted) {
			t.Errorf("%s did not reach the shard: %v", name, err)
		}
	}
}

// The lease shard holds the reads of one tenant's failed swaps, as it does for a writer's ping. A swap that gets no turn is refused in the end.
func TestHeldSwapsKeepNoOtherSwapWaiting(t *testing.T) {
	t.Parallel()
	const swaps = 360 // 60 ms of 6,000 a second
	const busy, quiet = "/registry/leases/busy/", "/registry/leases/quiet/"
	held, outcomes := make(chan struct{}), make(chan error, 2*swaps)
	r := newFakeRouter(t, func(string) fakeShard {
		return fakeShard{
			write: func() shardapi.Reply { return shardapi.Reply{} },
			read: func(_ context.Context, q shardclient.Read) shardapi.Reply {
				if bytes.Contains(q.Body, []byte(busy)) {
					outcomes <- nil
					<-held
				}
				return shardapi.Reply{Code: shardapi.Compacted} // which shows that the read got here
			},
		}
	})
	call := callerOf(t, r.newPort(r.cluster.Shard("leases")))
	defer close(held)
	swap := func(key []byte) <-chan error {
		put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}}
		return call(pb.KV_Txn_FullMethodName, &pb.TxnRequest{Compare: []*pb.Compare{{Key: key}}, Success: []*pb.RequestOp{put}})
	}
	for i := range swaps {
		answer := swap(fmt.Append(nil, busy, i))
		go func() { outcomes <- <-answer }()
	}
	reached := 0
	for range swaps {
		if err := <-outcomes; err == nil {
			reached++
		} else if !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
			t.Fatal(err)
		}
	}
	if reached < rationedGets {
		t.Errorf("only %d swaps had a turn", reached)
	}
	if err := <-swap([]byte(quiet + "a")); !errors.Is(err, rpctypes.ErrGRPCCompacted) {
		t.Errorf("another tenant's swap did not reach the shard: %v", err)
	}
	var refused error
	if reached < swaps {
		refused = fmt.Errorf("%d of %d swaps reached the shard, and the rest were refused", reached, swaps)
	}
	knownbug.Shows(t, "a failed swap keeps its turn while the leader holds its read", refused)
}
