package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sort"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// chunkKeys pods make one message of a stream.
const chunkKeys = shardapi.PageBytes / (podBytes + mostOverhead)

// A replay is a server with no store behind it: its answers are ready in memory.
// A list from it takes the time of the client and the connection, which no store can beat.
type replay struct {
	*fixture
	parts [][]byte // two for each key-value: all before its value, and the value
}

func newReplay(pods int) *replay {
	r, values := &replay{fixture: newFixture(podBytes)}, []byte(noise())
	r.keys = pods
	for i := range r.keys {
		head := etcdwire.AppendLength(etcdwire.AppendBytes(nil, 1, []byte(r.key(i))), 5, podBytes)
		r.parts = append(r.parts, append(etcdwire.AppendLength(nil, 2, len(head)+podBytes), head...), values[r.valueAt(i):][:podBytes])
	}
	return r
}

// timeDecoding times what clientv3 does with a listing's responses once they have come: it decodes
// them one after another. There is no server and no connection, and one response stands for all.
func timeDecoding(o options) (column, error) {
	const frameBytes = 16 << 10 // the most that grpc-go accepts
	c, codec := column{name: "decoding"}, encoding.GetCodecV2(grpcproto.Name)
	for _, l := range listings(o) {
		keys := min(o.pods, cmp.Or(l.pageKeys, o.pods))
		if l.streamed {
			keys = min(keys, chunkKeys)
		}
		var frames mem.BufferSlice
		for frame := range slices.Chunk(bytes.Join(newReplay(keys).page(0, keys, keys), nil), frameBytes) {
			frames = append(frames, mem.SliceBuffer(frame))
		}
		decoded, err := medianTime(func() (err error) {
			for i := 0; i < o.pods/keys && err == nil; i++ {
				err = codec.Unmarshal(frames, new(pb.RangeResponse))
			}
			return err
		})
		if err != nil {
			return column{}, err
		}
		c.lists = append(c.lists, listTime{name: l.name, decoded: decoded})
	}
	return c, nil
}

// timeFloor times the listings against a replay in this process.
func timeFloor(ctx context.Context, o options, certs *certificates) (column, error) {
	r := newReplay(o.pods)
	var config *tls.Config
	if certs != nil {
		pair, err := tls.LoadX509KeyPair(certs.server.Cert, certs.server.Key)
		if err != nil {
			return column{}, err
		}
		config = &tls.Config{Certificates: []tls.Certificate{pair}}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return column{}, err
	}
	server := rpc.NewServer(rpc.ServerOptions{TLS: config})
	server.Unary(pb.KV_Range_FullMethodName, r.answer)
	server.Stream(pb.KV_RangeStream_FullMethodName, r.stream)
	go func() { _ = server.Serve(listener) }() // a failure shows in the client
	defer server.Shutdown(ctx)
	lists, err := r.timeListings(ctx, &store{options: o, certs: certs}, []string{listener.Addr().String()})
	return column{name: "floor", lists: lists}, err
}

// page returns the parts of a RangeResponse.
func (r *replay) page(from, to, count int) [][]byte {
	summary := etcdwire.AppendInt(etcdwire.AppendHeader(nil, 1, 1, 1, 1), 4, int64(count))
	if to < r.keys {
		summary = etcdwire.AppendInt(summary, 3, 1)
	}
	return append([][]byte{summary}, r.parts[2*from:2*to]...)
}

func (r *replay) answer(call *rpc.Call) {
	var request pb.RangeRequest
	if err := proto.Unmarshal(call.Body(), &request); err != nil {
		call.Fail(status.Convert(err), 0)
		return
	}
	from, to := sort.Search(r.keys, func(i int) bool { return r.key(i) >= string(request.Key) }), r.keys
	switch {
	case len(request.RangeEnd) == 0:
		to = from
	case request.Limit > 0:
		to = min(to, from+int(request.Limit))
	}
	call.ReplyOwned(r.page(from, to, r.keys-from), nil)
}

func (r *replay) stream(stream *rpc.Stream) error {
	for from := 0; from < r.keys; from += chunkKeys {
		parts, size := r.page(from, min(from+chunkKeys, r.keys), r.keys), 0
		for _, part := range parts {
			size += len(part)
		}
		if err := stream.Send(slices.Insert(parts, 0, etcdwire.AppendLength(nil, 1, size))...); err != nil {
			return err
		}
	}
	return nil
}
