package client

import (
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

// WatchKeys watches each key from now on, all on one stream, and returns once the
// store has created the watches. It then calls each for every event, with the
// index of the key that was watched, until the stream or ctx ends. It does not resume.
func (p *Pool) WatchKeys(ctx context.Context, keys []string, each func(key int, e *mvccpb.Event)) error {
	conn := p.conn()
	if conn == nil {
		return errors.New(noConnection)
	}
	stream, err := conn.NewStream(ctx, pb.Watch_Watch_FullMethodName)
	if err != nil {
		return err
	}
	receive := func() (created bool, err error) {
		message, err := stream.Recv()
		var response pb.WatchResponse
		if err == nil {
			err = proto.Unmarshal(message, &response)
		}
		if response.Canceled {
			return false, fmt.Errorf("canceled by the store: %q", response.CancelReason)
		}
		for _, e := range response.Events {
			each(int(response.WatchId), e)
		}
		return response.Created, err
	}
	// Like clientv3, it waits for each creation before it asks for the next.
	for _, key := range keys {
		request, err := proto.Marshal(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
			CreateRequest: &pb.WatchCreateRequest{Key: []byte(key), PrevKv: true},
		}})
		if err == nil {
			err = stream.Send(request)
		}
		for created := false; err == nil && !created; {
			created, err = receive()
		}
		if err != nil {
			stream.Close()
			return fmt.Errorf("watch %s: %w", key, err)
		}
	}
	go func() {
		defer stream.Close()
		for {
			if _, err := receive(); err != nil {
				return
			}
		}
	}()
	return nil
}
