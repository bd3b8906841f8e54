package client

import (
	"context"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

// WatchKeys watches each key from now on, all on one stream, and returns once the
// store has created the watches. It then calls each for every event, with the
// index of the key that was watched, until the stream or ctx ends. It does not resume.
// The stream then has no goroutine: waking 60,000 in one process costs more than the store spends on them.
func (p *Pool) WatchKeys(ctx context.Context, keys []string, each func(key int, e *mvccpb.Event)) error {
	stream, err := p.newStream(ctx, pb.Watch_Watch_FullMethodName)
	if err != nil {
		return err
	}
	handle := func(message []byte) (created bool, err error) {
		var response pb.WatchResponse
		err = proto.Unmarshal(message, &response)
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
			var message []byte
			if message, err = stream.Recv(); err == nil {
				created, err = handle(message)
			}
		}
		if err != nil {
			stream.Close()
			return fmt.Errorf("watch %s: %w", key, err)
		}
	}
	stream.Each(func(message []byte) {
		if _, err := handle(message); err != nil {
			stream.Close()
		}
	})
	return nil
}
