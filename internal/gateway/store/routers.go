package store

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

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
)

// A router is one of a shard's endpoints.
type router struct {
	conn atomic.Pointer[rpc.Conn] // nil while there is none
	debt.Debt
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

func (r *router) call(conn *rpc.Conn, method string, request []byte, done func(reply []byte, err error)) {
	r.Add()
	if !conn.Go(method, request, Timeout, func(reply []byte, failure *status.Status) {
		if r.Settle(); failure.Code() == codes.DeadlineExceeded {
			conn.Close()
		}
		done(reply, errorOf(failure))
	}) {
		r.Settle()
		done(nil, ErrUnapplied)
	}
}

func (r *router) betterThan(other *router) bool {
	if silent := other.SilentFor(shortSilence); silent != r.SilentFor(shortSilence) {
		return silent
	}
	return r.Owed() < other.Owed()
}

// choose returns the better of two connected routers.
func choose(routers []router) (best *router, conn *rpc.Conn) {
	first := int(rand.Int32() >> 1)
	for i := range routers {
		r := &routers[(first+i)%len(routers)]
		switch c := r.conn.Load(); {
		case c == nil:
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
