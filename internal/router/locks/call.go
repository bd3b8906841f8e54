package locks

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/rpc"
)

// retryPause is the mean hint of a refusal for overload.
const retryPause = 500 * time.Millisecond

// A call is one client's call of either service.
type call struct {
	port     Port
	conn     *grpc.ClientConn
	arrivals *arrivals
	stopping context.Context
	stream   *rpc.Stream
	request  etcdwire.Message
	name     string // by which the port knows its steps
	arrived  func() // ends its turn among the arrivals, if it has one
	joined   bool   // it has put a key in a line, so only takeTurn may refuse it
}

func (c *call) kv() pb.KVClient { return pb.NewKVClient(c.conn) }

// reading is for a step that ends with the call.
func (c *call) reading() context.Context {
	return metadata.AppendToOutgoingContext(c.stream.Context(), rpc.StepHeader, c.name)
}

// writing is for a step that the port drops if the client has given up. Its outcome is awaited even then.
func (c *call) writing() context.Context { return context.WithoutCancel(c.reading()) }

// cleaningUp is for a step that must run although the client has given up.
func (c *call) cleaningUp() context.Context {
	return metadata.AppendToOutgoingContext(context.Background(), rpc.CleanUpHeader, c.name)
}

// persist repeats a step that is safe to repeat while its shard is down or overloaded, until ctx ends or the router stops.
func (c *call) persist(ctx context.Context, step func() error) error {
	for {
		err := step()
		switch c.arrived(); {
		case status.Code(err) != codes.Unavailable && !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests):
			return err
		case c.stopping.Err() != nil:
			return rpctypes.ErrGRPCStopped
		case !pause.For(ctx, retryPause):
			return err
		}
	}
}

// look is a linearizable read for a call that waits anyway.
func (c *call) look(request *pb.RangeRequest) (found *pb.RangeResponse, err error) {
	err = c.persist(c.reading(), func() (err error) {
		found, err = c.kv().Range(c.reading(), request)
		return err
	})
	return found, err
}

// follow gives visit each change after a revision, until it asks for no more. The watch has a stream of
// its own, so that it neither waits for another call's nor is read faster than this call's client reads.
func (c *call) follow(key, end []byte, after int64, visit func(*pb.ResponseHeader, *mvccpb.Event) (more bool, err error)) error {
	return c.persist(c.reading(), func() error {
		ctx, cancel := context.WithCancel(c.reading())
		defer cancel()
		watch, err := pb.NewWatchClient(c.conn).Watch(ctx)
		if err != nil {
			return err
		}
		create := &pb.WatchCreateRequest{Key: key, RangeEnd: end, StartRevision: after + 1}
		_ = watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}) // Recv has the error
		for {
			changes, err := watch.Recv()
			switch {
			case err != nil:
				return err
			case changes.Canceled:
				return whyCanceled(changes)
			}
			held := proto.Size(changes)
			if !c.stream.Charge(held) && !c.joined { // a waiter drops the changes at once
				c.stream.Abort(rpctypes.ErrGRPCRequestTooManyRequests)
			}
			for _, change := range changes.Events {
				if more, err := visit(changes.Header, change); !more || err != nil {
					c.stream.Charge(-held)
					return err
				}
				after = change.Kv.ModRevision
			}
			c.stream.Charge(-held)
		}
	})
}

// whyCanceled restores the code of a watch's refusal, of which only the text is sent.
func whyCanceled(last *pb.WatchResponse) error {
	if last.CompactRevision != 0 {
		return rpctypes.ErrGRPCCompacted
	}
	code := codes.InvalidArgument
	if known, ok := errors.AsType[rpctypes.EtcdError](rpctypes.Error(errors.New(last.CancelReason))); ok {
		code = known.Code()
	}
	return status.Error(code, last.CancelReason)
}

func put(request *pb.PutRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: request}}
}

func remove(key []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}}
}
