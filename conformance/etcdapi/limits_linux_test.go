package etcdapi

import (
	"context"
	"flag"
	"fmt"
	"strconv"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/rpc"
)

var statedLimits = flag.Bool("stated-limits", false, "take a router to the stated limits on watches and streams, which needs 4 GB")

// A router that has as many clients as its files allow turns more away at once, and can still reach a new leader.
func TestConnectionsPastTheFileLimitAreRefused(t *testing.T) {
	const files = 400
	cluster := harness.Start(t, harness.Options{Config: "shards: [default]", Args: []string{"--no-restart"}})
	argv, endpoint := harness.Find(cluster.Status(), "main-a").Argv, cluster.Endpoints("")[0]
	cluster.Kill("main-a")
	cluster.Spawn(append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, files), "sh"}, argv...)...)
	cluster.WaitReady()
	client := cluster.Dial(nil, endpoint)
	put(t, client, podKey, "before")

	var open []*rpc.Conn
	ctx := within(t)
	for range 2 * files {
		if conn, err := rpc.Dial(ctx, endpoint, nil); err == nil {
			defer conn.Close()
			open = append(open, conn)
		}
	}
	if ctx.Err() != nil || len(open) < files/2 || len(open) >= files {
		t.Fatalf("%d connections were served; the others waited: %v", len(open), ctx.Err() != nil)
	}
	expectWords(t, cluster.Log("main-a"), "refused a connection", "limit on open files")

	leader := cluster.Leader("default")
	cluster.Kill(leader)
	put(t, client, podKey, "after")
	cluster.WaitFor("the router to answer its host", func(s adminapi.Status) bool { return s.Routers[0].Up })
	open[0].Close()
	eventually(t, "room for one more", func() bool {
		conn, err := rpc.Dial(ctx, endpoint, nil)
		if err == nil {
			conn.Close()
		}
		return err == nil
	})
}

func dialAtStatedLimits(t *testing.T) (dial func() *rpc.Conn, write func(key string)) {
	if !*statedLimits {
		t.Skip("needs -stated-limits")
	}
	cluster := harness.Start(t, harness.Options{Config: "shards: [default]"})
	endpoint := cluster.Endpoints("")[0]
	client := cluster.Dial(nil, endpoint)
	return func() *rpc.Conn {
		conn, err := rpc.Dial(within(t), endpoint, nil)
		must(t, err)
		t.Cleanup(conn.Close)
		return conn
	}, func(key string) { put(t, client, key, "") }
}

func askToWatch(stream *rpc.ClientStream, key string) error {
	request, err := proto.Marshal(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key)}}})
	if err != nil {
		return err
	}
	return stream.Send(request)
}

func nextResponse(stream *rpc.ClientStream) (*pb.WatchResponse, error) {
	message, err := stream.Recv()
	if err != nil {
		return nil, err
	}
	response := new(pb.WatchResponse)
	return response, proto.Unmarshal(message, response)
}

func TestStatedLimitsOnWatches(t *testing.T) {
	const perStream, streams = 1_000_000, 4
	dial, write := dialAtStatedLimits(t)
	conn := dial()
	expectRefusal := func(stream *rpc.ClientStream, reason string) {
		must(t, askToWatch(stream, "one more"))
		response, err := nextResponse(stream)
		must(t, err)
		expectWords(t, response.CancelReason, reason)
	}
	var stream *rpc.ClientStream
	for s := range streams {
		var err error
		stream, err = conn.NewStream(t.Context(), pb.Watch_Watch_FullMethodName)
		must(t, err)
		var asking errgroup.Group
		asking.Go(func() (err error) {
			for i := 0; i < perStream && err == nil; i++ {
				err = askToWatch(stream, strconv.Itoa(s*perStream+i))
			}
			return err
		})
		for range perStream {
			if response, err := nextResponse(stream); err != nil || response.Canceled {
				t.Fatal(response, err)
			}
		}
		must(t, asking.Wait())
		expectRefusal(stream, "too many watches on this stream")
	}
	another, err := conn.NewStream(t.Context(), pb.Watch_Watch_FullMethodName)
	must(t, err)
	expectRefusal(another, "too many watches of this shard on this router")

	write(strconv.Itoa(streams*perStream - 1))
	if response, err := nextResponse(stream); len(response.GetEvents()) != 1 {
		t.Fatal(response, err)
	}
}

func TestStatedLimitsOnStreams(t *testing.T) {
	const perConnection, perPort = 250_000, 500_000
	dial, write := dialAtStatedLimits(t)
	// fill opens streams of one watch each until one fails.
	fill := func(ctx context.Context, conn *rpc.Conn) (n int, err error) {
		for ; ; n++ {
			stream, err := conn.NewStream(ctx, pb.Watch_Watch_FullMethodName)
			if err == nil && n%1000 == 0 {
				if err = askToWatch(stream, "key"); err == nil {
					_, err = nextResponse(stream)
				}
			}
			if err != nil {
				return n, err
			}
		}
	}
	for range perPort / perConnection {
		if n, err := fill(t.Context(), dial()); n != perConnection || err != rpc.ErrBusy { //nolint:errorlint // it is not wrapped
			t.Fatalf("after %d streams: %v", n, err)
		}
	}
	n, err := fill(t.Context(), dial())
	t.Logf("a third connection was refused after %d streams", n)
	expectStatus(t, err, status.Code(rpctypes.ErrGRPCRequestTooManyRequests), "too many requests")
	write("key") // a modest client is still served
}
