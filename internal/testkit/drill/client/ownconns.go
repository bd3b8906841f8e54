package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/rpc"
)

const (
	dialTimeout = 3 * time.Second
	redialPause = 50 * time.Millisecond
)

// ownConns spreads requests over connections to some endpoints, and replaces those that break.
type ownConns struct {
	conns  []atomic.Pointer[rpc.Conn] // nil while being dialed
	turn   atomic.Uint32
	stop   context.CancelFunc
	keeper sync.WaitGroup
}

// Dial opens n connections, and at least one to each endpoint. It fails if no endpoint answers.
func Dial(ctx context.Context, endpoints []string, n int, config *tls.Config) (*Pool, error) {
	p := &ownConns{conns: make([]atomic.Pointer[rpc.Conn], max(n, len(endpoints)))}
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
		p.close()
		return nil, fmt.Errorf("reach the store at %v: %w", endpoints, failure)
	}
	return &Pool{p}, nil
}

// DialOnce opens one connection, which costs nothing while idle and is not replaced if it breaks.
func DialOnce(ctx context.Context, endpoint string, config *tls.Config) (*Pool, error) {
	conn, err := rpc.Dial(ctx, endpoint, config)
	if err != nil {
		return nil, err
	}
	p := &ownConns{conns: make([]atomic.Pointer[rpc.Conn], 1), stop: conn.Close}
	p.conns[0].Store(conn)
	return &Pool{p}, nil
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

func (p *ownConns) connected() bool { return p.conn() != nil }

func (p *ownConns) close() {
	p.stop()
	p.keeper.Wait()
}

// conn returns the next connection that works, or nil.
func (p *ownConns) conn() *rpc.Conn { return p.connFor(0) }

// connFor returns the connection whose turn that is, or the first after it that works. Turn 0 is the next.
func (p *ownConns) connFor(turn int) *rpc.Conn {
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

// newStream opens a stream on the next connection.
func (p *ownConns) newStream(ctx context.Context, method string) (stream, error) {
	conn := p.conn()
	if conn == nil {
		return nil, errors.New(noConnection)
	}
	return conn.NewStream(ctx, method)
}
