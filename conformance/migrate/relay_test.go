package migrate

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"example.com/keyspace.git/conformance/harness"
)

// An etcdCall is a request on its way to etcd. Messages are Empty ones, which keep the fields that they do not know.
type etcdCall struct {
	method  string
	request proto.Message
	conn    *grpc.ClientConn
}

func (c etcdCall) is(name string) bool { return strings.HasSuffix(c.method, "/"+name) }

func (c etcdCall) send(ctx context.Context) (proto.Message, error) {
	reply := new(emptypb.Empty)
	return reply, c.conn.Invoke(ctx, c.method, c.request, reply)
}

func as[M proto.Message](from proto.Message, to M) M {
	body, _ := proto.Marshal(from) // it has been a message before
	_ = proto.Unmarshal(body, to)
	return to
}

// relay returns an endpoint for an etcd at which answer handles every call but the streams.
func relay(t *testing.T, cluster *harness.Cluster, endpoint string, answer func(context.Context, etcdCall) (proto.Message, error)) string {
	return slowRelay(t, cluster, endpoint, 0, answer)
}

// slowRelay is a relay whose streams take a while over each request, one after another.
func slowRelay(t *testing.T, cluster *harness.Cluster, endpoint string, each time.Duration, answer func(context.Context, etcdCall) (proto.Message, error)) string {
	conn := cluster.Dial(nil, endpoint).ActiveConnection()
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, in grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(in)
		c := etcdCall{method, new(emptypb.Empty), conn}
		if c.is("Watch") || c.is("LeaseKeepAlive") {
			out, err := conn.NewStream(in.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
			if err != nil {
				return err
			}
			go func() { _ = pass(in.RecvMsg, func(m any) error { time.Sleep(each); return out.SendMsg(m) }) }()
			return pass(out.RecvMsg, in.SendMsg)
		}
		if err := in.RecvMsg(c.request); err != nil {
			return err
		}
		reply, err := answer(in.Context(), c)
		if err != nil {
			return err
		}
		return in.SendMsg(reply)
	}))
	listener := must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))(t)
	go func() { _ = server.Serve(listener) }()
	at := listener.Addr().String()
	relays.Store(at, func() string { server.Stop(); return endpoint })
	t.Cleanup(func() { relays.Delete(at); server.Stop() })
	return at
}

// relays has for each one's endpoint a function that stops it, and returns the endpoint behind it.
var relays sync.Map

// stopEtcd kills the etcd at an endpoint, and stops any relays before it for good.
func stopEtcd(endpoint string) (restart func()) {
	if stop, isRelay := relays.Load(endpoint); isRelay {
		return stopEtcd(stop.(func() string)())
	}
	return harness.StopEtcd(endpoint, syscall.SIGKILL)
}

func pass(receive, send func(any) error) (err error) {
	for err == nil {
		message := new(emptypb.Empty)
		if err = receive(message); err == nil {
			err = send(message)
		}
	}
	return err
}

// A recording has calls that etcd can be given again, as a member does that wakes from a pause.
type recording struct {
	mu    sync.Mutex
	calls []etcdCall
}

func (r *recording) add(c etcdCall) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.calls = append(r.calls, c)
}

func (r *recording) replay(t *testing.T) {
	t.Helper()
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.calls) == 0 {
		t.Fatal("no call was recorded")
	}
	for _, c := range slices.Backward(r.calls) {
		must(c.send(t.Context()))(t)
	}
}

// isCount reports whether a call counts keys, as the last step of a freeze does.
func isCount(c etcdCall) bool { return c.is("Range") && as(c.request, new(pb.RangeRequest)).CountOnly }

// writesKeys reports whether a call is a Txn, other than those that come before and after grants.
func writesKeys(c etcdCall) bool {
	return c.is("Txn") && !strings.Contains(as(c.request, new(pb.TxnRequest)).String(), "keyspace_export_grants")
}
