package store

import (
	"context"
	"errors"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/etcdwire"
)

// Scan lends visit each key of a prefix from one on, with its value, until that returns false. It reads at a revision, or for 0 at the present one, and returns which.
func (s *Shard) Scan(ctx context.Context, prefix, from string, revision int64, visit func(key, value []byte) bool) (int64, error) {
	const responseField = 1
	if revision == 0 {
		var err error
		revision, err = s.Revision(ctx, from)
		if err != nil {
			return 0, errors.Join(ErrUnapplied, err)
		}
	}
	_, conn := choose(s.routers)
	if conn == nil {
		return 0, ErrUnapplied
	}
	stream, err := conn.NewStream(ctx, pb.KV_RangeStream_FullMethodName)
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	stream.Widen()
	err = stream.Send(etcdwire.EncodeRange(etcdwire.Op{Key: []byte(from), End: etcdwire.PrefixEnd(prefix), Revision: revision}))
	for stream.CloseSend(); err == nil; {
		var message []byte
		var kvs []etcdwire.KeyValue
		if message, err = stream.Recv(); err != nil {
			break
		}
		kvs, err = etcdwire.ParseKeyValues(etcdwire.Bytes(message, responseField))
		for _, kv := range kvs {
			if !visit(kv.Key, kv.Value) {
				return revision, nil
			}
		}
		stream.Reuse(message)
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return revision, err
}
