package store

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/rpc"
)

const (
	dialTimeout = 3 * time.Second
	redialEvery = 100 * time.Millisecond
)

// A router is one of a shard's endpoints.
type router struct {
	conn atomic.Pointer[rpc.Conn] // nil while there is none
	owed atomic.Int32             // answers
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

// choose returns whichever of two connected routers owes fewer answers, so one that has fallen silent gets few calls.
func choose(routers []router) (best *router, conn *rpc.Conn) {
	first := int(rand.Int32() >> 1)
	for i := range routers {
		r := &routers[(first+i)%len(routers)]
		switch c := r.conn.Load(); {
		case c == nil:
		case best == nil:
			best, conn = r, c
		case r.owed.Load() < best.owed.Load():
			return r, c
		default:
			return best, conn
		}
	}
	return best, conn
}
