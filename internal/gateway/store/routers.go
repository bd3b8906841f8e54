package store

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/gateway/debt"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/rpc"
)

const (
	dialTimeout = 3 * time.Second
	redialEvery = 100 * time.Millisecond
	// A router that has given no answer for this long is passed over.
	shortSilence = 20 * time.Millisecond
	// The routers on the gateway's own machine are left only after this long, which is more than a bulk shard's commits are apart.
	localSilence = 100 * time.Millisecond
)

// A router is one of a shard's endpoints.
type router struct {
	conn atomic.Pointer[rpc.Conn] // nil while there is none
	debt.Debt
	testing atomic.Bool
}

// keepOpen replaces the connection whenever it has ended.
func (r *router) keepOpen(ctx context.Context, address string, config *tls.Config, log *slog.Logger) {
	for reported := fmt.Sprint(nil); ctx.Err() == nil; pause.For(ctx, redialEvery) {
		dialing, cancel := context.WithTimeout(ctx, dialTimeout)
		conn, err := rpc.Dial(dialing, address, config)
		if cancel(); fmt.Sprint(err) != reported && err != nil {
			log.Warn("a router cannot be reached", "router", address, "error", err)
		}
		if reported = fmt.Sprint(err); err != nil {
			continue
		}
		r.conn.Store(conn)
		for conn.Err() == nil && pause.For(ctx, redialEvery) {
		}
		r.conn.Store(nil)
		time.AfterFunc(Timeout, conn.Close) // a router that is going away still finishes its calls
	}
}

// call cancels the call when ctx ends, and only then tells done. So the router never takes the gateway to wait for a write that it has reported as lost.
func (r *router) call(ctx context.Context, conn *rpc.Conn, method string, request []byte, done func(reply []byte, err error)) {
	if ctx.Err() != nil {
		done(nil, ErrUnapplied)
		return
	}
	var id atomic.Uint32
	cancel := func() {
		if id := id.Load(); id != 0 {
			conn.Cancel(id)
		}
	}
	stillWanted := afterEnd(ctx, cancel)
	r.Add()
	id.Store(conn.Begin(method, request, Timeout, func(reply []byte, failure *status.Status) {
		if !stillWanted() && failure.Code() == codes.Canceled {
			r.test(conn)
			r.Forgive()
		} else {
			r.Settle()
		}
		if failure.Code() == codes.DeadlineExceeded {
			conn.Close()
		}
		done(reply, errorOf(failure))
	}))
	if id.Load() == 0 {
		stillWanted()
		r.Forgive()
		done(nil, ErrUnapplied)
	} else if ctx.Err() != nil { // perhaps before the ID was known
		cancel()
	}
}

// afterEnd is context.AfterFunc, which would make a context of its own even for one that has the method.
func afterEnd(ctx context.Context, f func()) (stop func() bool) {
	if own, ok := ctx.(interface{ AfterFunc(func()) func() bool }); ok {
		return own.AfterFunc(f)
	}
	return context.AfterFunc(ctx, f)
}

// test keeps a router owing one answer in place of the calls that were canceled. Otherwise a frozen one would look idle.
func (r *router) test(conn *rpc.Conn) {
	if !r.testing.Swap(true) {
		r.call(context.Background(), conn, pb.KV_Range_FullMethodName, rangeOf("health", true), func([]byte, error) { r.testing.Store(false) })
	}
}

func (r *router) betterThan(other *router) bool {
	if silent := other.SilentFor(shortSilence); silent != r.SilentFor(shortSilence) {
		return silent
	}
	return r.Owed() < other.Owed()
}

// choose prefers the routers on the gateway's own machine. A call to another machine's router takes more packets, shares fewer with other calls,
// and waits whenever that machine's apiserver has all its cores. See journal/routers-beside-the-gateways.md.
func choose(routers []router) (*router, *rpc.Conn) {
	local, conn := betterOfTwo(routers, (*rpc.Conn).IsLocal)
	if conn != nil && !local.SilentFor(localSilence) {
		return local, conn
	}
	return betterOfTwo(routers, func(*rpc.Conn) bool { return true })
}

// betterOfTwo draws two of the routers that have a wanted connection.
func betterOfTwo(routers []router, wanted func(*rpc.Conn) bool) (best *router, conn *rpc.Conn) {
	first := int(rand.Int32() >> 1)
	for i := range routers {
		r := &routers[(first+i)%len(routers)]
		switch c := r.conn.Load(); {
		case c == nil || !wanted(c):
		case best == nil:
			best, conn = r, c
		case r.betterThan(best):
			return r, c
		default:
			return best, conn
		}
	}
	return best, conn
}
