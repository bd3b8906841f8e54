// Package locks serves etcd's Lock and Election services. Each call takes its steps by calling the port
// itself on its client's behalf, so that they are routed, admitted and tied to that client like any other call.
//
// The keys are those of clientv3's concurrency package, so a name may be shared with clients that use that.
// The services' message types come only with etcd's server, so their fields are named by number.
package locks

import (
	"context"
	"errors"
	"net"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
)

const (
	// windowBytes is how far a call's watch may run ahead of it. The rest waits in the port, which bounds what is unread.
	windowBytes = 64 << 10
	// A call is charged for this many copies of its request, which its steps and its watch keep, and for its goroutines.
	requestCopies, callBytes = 12, 32 << 10
)

var errNoLeaderKey = errors.New(`"leader" field must be provided`)

// A Port is where the services run.
type Port struct {
	Server *rpc.Server
	// ShardOf refuses keys that are not all in one of the port's shards.
	ShardOf func(key, end []byte) (string, error)
	// CheckLease refuses a key's lease with FailedPrecondition if that is from before a loss of writes.
	// It returns rpctypes.ErrGRPCLeaseNotFound if the lease has ended.
	CheckLease func(ctx context.Context, key []byte, lease int64) error
}

// Serve registers the two services. Calls that wait for other clients end with stopping, and the rest may finish.
func Serve(stopping context.Context, port Port) error {
	conn, err := grpc.NewClient("passthrough:pipe",
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return port.Server.Pipe(), nil }),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)))
	if err != nil {
		return err
	}
	arriving := &arrivals{doors: map[source]*door{}}
	for method, serve := range map[string]func(*call) error{
		"/v3lockpb.Lock/Lock":             (*call).lock,
		"/v3lockpb.Lock/Unlock":           (*call).unlock,
		"/v3electionpb.Election/Campaign": (*call).campaign,
		"/v3electionpb.Election/Proclaim": (*call).proclaim,
		"/v3electionpb.Election/Leader":   (*call).leader,
		"/v3electionpb.Election/Observe":  (*call).observe,
		"/v3electionpb.Election/Resign":   (*call).resign,
	} {
		port.Server.Stream(method, func(stream *rpc.Stream) error {
			body, err := stream.Recv()
			if err != nil {
				return err
			}
			if !stream.Charge(callBytes + requestCopies*len(body)) {
				return rpctypes.ErrGRPCRequestTooManyRequests
			}
			c := &call{port: port, conn: conn, arrivals: arriving, arrived: func() {}, stopping: stopping, stream: stream}
			if c.request, err = etcdwire.ParseMessage(body); err != nil {
				return err
			}
			var end func()
			c.name, end = stream.Delegate()
			defer end()
			return likeEtcd(serve(c))
		})
	}
	return nil
}

// likeEtcd drops the code of an error in the request, which etcd's services give as Unknown. Refusals keep theirs.
func likeEtcd(err error) error {
	if code := status.Code(err); code == codes.InvalidArgument || code == codes.NotFound {
		return rpctypes.Error(err)
	}
	return err
}

// reply sends a response with these messages as its first fields, followed by rest.
func (c *call) reply(rest []byte, fields ...proto.Message) error {
	var response []byte
	for i, field := range fields {
		encoded, err := proto.Marshal(field)
		if err != nil {
			return err
		}
		response = etcdwire.AppendBytes(response, byte(i+1), encoded)
	}
	return c.stream.Send(response, rest)
}

// lock takes a name and a lease, and gives the key that holds the lock.
func (c *call) lock() error {
	p, err := c.takeTurn(nil)
	if err != nil {
		return err
	}
	return c.reply(etcdwire.AppendBytes(nil, 2, p.key), p.header)
}

// unlock takes that key.
func (c *call) unlock() error {
	deleted, err := c.kv().DeleteRange(c.writing(), &pb.DeleteRangeRequest{Key: c.request.Bytes[1]})
	if err != nil {
		return err
	}
	return c.reply(nil, deleted.Header)
}

// campaign takes a name, a lease and a value. It gives a LeaderKey: the name, a key, its revision and the lease.
func (c *call) campaign() error {
	p, err := c.takeTurn(c.request.Bytes[3])
	if err != nil {
		return err
	}
	won := etcdwire.AppendBytes(etcdwire.AppendBytes(nil, 1, c.request.Bytes[1]), 2, p.key)
	won = etcdwire.AppendInt(etcdwire.AppendInt(won, 3, p.created), 4, p.lease)
	return c.reply(etcdwire.AppendBytes(nil, 2, won), p.header)
}

// leaderKey returns the place that the request's LeaderKey names.
func (c *call) leaderKey() (place, error) {
	if c.request.Bytes[1] == nil {
		return place{}, errNoLeaderKey
	}
	won, err := etcdwire.ParseMessage(c.request.Bytes[1])
	return place{key: won.Bytes[2], created: won.Ints[3], lease: won.Ints[4]}, err
}

// proclaim takes a LeaderKey and a new value.
func (c *call) proclaim() error {
	p, err := c.leaderKey()
	if err != nil {
		return err
	}
	done, err := c.kv().Txn(c.writing(), p.ifKept(put(&pb.PutRequest{Key: p.key, Value: c.request.Bytes[2], Lease: p.lease, IgnoreLease: p.lease == 0})))
	switch {
	case err != nil:
		return err
	case !done.Succeeded:
		return concurrency.ErrElectionNotLeader
	}
	return c.reply(nil, done.Header)
}

// resign takes a LeaderKey.
func (c *call) resign() error {
	p, err := c.leaderKey()
	if err != nil {
		return err
	}
	done, err := c.kv().Txn(c.writing(), p.ifKept(remove(p.key)))
	if err != nil {
		return err
	}
	return c.reply(nil, done.Header)
}
