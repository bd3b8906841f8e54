package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/wire/etcdwire"
)

// ListStream reads every key with a prefix in one RangeStream, as kube-apiserver 1.37 fills its caches.
func (p *Pool) ListStream(ctx context.Context, prefix string, each func(key, value []byte)) error {
	const countField = 4
	request, err := proto.Marshal(&pb.RangeRequest{Key: []byte(prefix), RangeEnd: PrefixEnd(prefix)})
	if err != nil {
		return err
	}
	stream, err := p.newStream(ctx, pb.KV_RangeStream_FullMethodName)
	if err != nil {
		return err
	}
	defer stream.Close()
	if err := stream.Send(request); err != nil {
		return err
	}
	stream.CloseSend()
	var keys, count int64
	for last := []byte(prefix); ; {
		message, err := stream.Recv()
		switch {
		case errors.Is(err, io.EOF) && keys == count:
			return nil
		case errors.Is(err, io.EOF):
			return fmt.Errorf("%w: a stream of %d keys has a count of %d", ErrWrongList, keys, count)
		case err != nil:
			return err
		}
		_, _, tagBytes := protowire.ConsumeTag(message) // of its one field, a RangeResponse
		chunk, _ := protowire.ConsumeBytes(message[max(0, tagBytes):])
		kvs, err := etcdwire.ParseKeyValues(chunk)
		if err != nil {
			return fmt.Errorf("%w: a chunk is malformed", ErrWrongList)
		}
		for _, kv := range kvs {
			if bytes.Compare(kv.Key, last) <= 0 || !bytes.HasPrefix(kv.Key, []byte(prefix)) {
				return fmt.Errorf("%w: %q follows %q in a stream of %s", ErrWrongList, kv.Key, last, prefix)
			}
			last = kv.Key
			keys++
			each(kv.Key, kv.Value)
		}
		count, _ = etcdwire.Int(chunk, countField)
	}
}
