// Package client is the drill's etcd v3 client. It uses the public API alone,
// costs a few microseconds a write, and never retries a write by itself, so
// that what the drill counts is what the store did.
//
// A Pool is safe for concurrent use. Callbacks run on a connection's goroutine
// and must not block.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/rpc"
)

const (
	dialTimeout   = 3 * time.Second
	redialPause   = 50 * time.Millisecond
	callTimeout   = time.Minute // kube-apiserver's, for reads
	longestPause  = time.Second // between attempts at a call
	noConnection  = "no connection"
	giveUpRetries = 30 * time.Second
)

// A Pool spreads requests over connections to some endpoints, and replaces those that break.
type Pool struct {
	conns  []atomic.Pointer[rpc.Conn] // nil while being dialed
	turn   atomic.Uint32
	stop   context.CancelFunc
	keeper sync.WaitGroup
}

// Dial opens n connections, and at least one to each endpoint. It fails if no endpoint answers.
func Dial(ctx context.Context, endpoints []string, n int, config *tls.Config) (*Pool, error) {
	p := &Pool{conns: make([]atomic.Pointer[rpc.Conn], max(n, len(endpoints)))}
	ctx, p.stop = context.WithCancel(ctx)
	first := make(chan error, len(p.conns))
	for i := range p.conns {
		dial := func() error {
			ctx, cancel := context.WithTimeout(ctx, dialTimeout)
			defer cancel()
			conn, err := rpc.Dial(ctx, endpoints[i%len(endpoints)], config)
			if err == nil {
				p.conns[i].Store(conn)
			}
			return err
		}
		p.keeper.Go(func() {
			first <- dial()
			keepOpen(ctx, &p.conns[i], dial)
		})
	}
	var failure error
	for range p.conns {
		if err := <-first; err != nil {
			failure = err
		}
	}
	if p.conn() == nil {
		p.Close()
		return nil, fmt.Errorf("reach the store at %v: %w", endpoints, failure)
	}
	return p, nil
}

// DialOnce opens one connection, which costs nothing while idle and is not replaced if it breaks.
func DialOnce(ctx context.Context, endpoint string, config *tls.Config) (*Pool, error) {
	conn, err := rpc.Dial(ctx, endpoint, config)
	if err != nil {
		return nil, err
	}
	p := &Pool{conns: make([]atomic.Pointer[rpc.Conn], 1), stop: conn.Close}
	p.conns[0].Store(conn)
	return p, nil
}

func keepOpen(ctx context.Context, slot *atomic.Pointer[rpc.Conn], dial func() error) {
	for pause.For(ctx, redialPause) {
		if conn := slot.Load(); conn != nil && conn.Err() != nil {
			slot.Store(nil)
			time.AfterFunc(callTimeout, conn.Close) // a server that is going away still finishes its calls
		}
		if slot.Load() == nil {
			_ = dial() // it is tried again, and meanwhile requests take the other connections
		}
	}
	if conn := slot.Swap(nil); conn != nil {
		conn.Close()
	}
}

// Close ends every connection, call and stream.
func (p *Pool) Close() {
	p.stop()
	p.keeper.Wait()
}

// conn returns the next connection that works, or nil.
func (p *Pool) conn() *rpc.Conn { return p.connFor(0) }

// connFor returns the connection whose turn that is, or the first after it that works. Turn 0 is the next.
func (p *Pool) connFor(turn int) *rpc.Conn {
	if turn == 0 {
		turn = int(p.turn.Add(1))
	}
	for i := range p.conns {
		if conn := p.conns[(turn+i)%len(p.conns)].Load(); conn != nil && conn.Err() == nil {
			return conn
		}
	}
	return nil
}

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

// newStream opens a stream on the next connection.
func (p *Pool) newStream(ctx context.Context, method string) (*rpc.ClientStream, error) {
	conn := p.conn()
	if conn == nil {
		return nil, errors.New(noConnection)
	}
	return conn.NewStream(ctx, method)
}
