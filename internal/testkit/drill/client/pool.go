// Package client is the drill's etcd v3 client. It uses the public API alone,
// and never retries a write by itself, so that what the drill counts is what the store did.
// Over its own connections a write costs a few microseconds. Over clientv3 it costs
// many times that, but reaches the store as an apiserver's would.
//
// A Pool is safe for concurrent use. Callbacks run on a connection's goroutine
// and must not block.
package client

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	callTimeout   = time.Minute // kube-apiserver's, for reads
	longestPause  = time.Second // between attempts at a call
	noConnection  = "no connection"
	giveUpRetries = 30 * time.Second
)

// A Pool makes calls over some connections to a store.
type Pool struct{ transport }

// A transport is a Pool's connections: the drill's own, or those of clientv3.
type transport interface {
	write(w *Write, timeout time.Duration, done func(Answer))
	get(key []byte, turn int, timeout time.Duration, done func(Answer, etcdwire.KeyValue))
	newStream(ctx context.Context, method string) (stream, error)
	connected() bool
	close()
}

// A stream carries encoded messages. Its methods are those of rpc.ClientStream.
type stream interface {
	Send(parts ...[]byte) error
	CloseSend()
	Recv() ([]byte, error)
	Each(func(message []byte))
	Wait() error
	Reuse(message []byte)
	Widen()
	Close()
}

// Close ends every connection, call and stream.
func (p *Pool) Close() { p.close() }

// Call makes a request that is safe to repeat. While the store is busy or away, it tries again for a while.
func (p *Pool) Call(ctx context.Context, method string, request, response proto.Message) error {
	return p.call(ctx, method, request, func(reply []byte) error { return proto.Unmarshal(reply, response) })
}

// call is Call with a function that borrows the encoded response.
func (p *Pool) call(ctx context.Context, method string, request proto.Message, read func([]byte) error) error {
	body, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	began := time.Now()
	for wait := 10 * time.Millisecond; ; wait = min(2*wait, longestPause) {
		err := p.callOnce(ctx, method, body, read)
		if st := status.Convert(err); st.Code() != codes.Unavailable && !refusal(st) || time.Since(began) > giveUpRetries || !pause.For(ctx, wait) {
			return err
		}
	}
}

var replies = sync.Pool{New: func() any { return new([]byte) }}

// callOnce uses a stream, since a page of a list needs a stock client's window, and memory that is used again.
func (p *Pool) callOnce(ctx context.Context, method string, body []byte, read func([]byte) error) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	stream, err := p.newStream(ctx, method)
	if err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	defer stream.Close()
	reply := replies.Get().(*[]byte)
	defer replies.Put(reply)
	stream.Reuse(*reply)
	stream.Widen()
	_ = stream.Send(body) // Recv says why it failed
	stream.CloseSend()
	if *reply, err = stream.Recv(); err == nil {
		err = stream.Wait()
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	return read(*reply)
}
