package store

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/rpc"
)

// longSilence is how long a router may give no answer before its urgent calls are also sent through another.
const longSilence = 30 * time.Millisecond

// An urgentCall goes through a second router if the first falls silent. See journal/gateway-faults.md.
//
// It succeeds as soon as either try does. It fails only when both have ended, and is in doubt if either is.
type urgentCall[R any] struct {
	routers []router
	try     func(via *router, conn *rpc.Conn, second bool) // which leads to one call of ended
	first   *router

	mu      sync.Mutex
	timer   *time.Timer
	tries   int            // under way
	failure error          // of those that have ended
	done    func(R, error) // nil once it has been called
}

func (u *urgentCall[R]) start() {
	var conn *rpc.Conn
	if u.first, conn = choose(u.routers); conn == nil {
		u.done(*new(R), ErrUnapplied)
		return
	}
	u.mu.Lock()
	u.tries, u.timer = 1, time.AfterFunc(longSilence, u.look)
	u.mu.Unlock()
	u.try(u.first, conn, false)
}

// look makes the second try, if that can help. While all routers are silent it is the shard that is slow, and it needs no more calls.
func (u *urgentCall[R]) look() {
	other, conn := choose(u.routers)
	helps := conn != nil && other != u.first && u.first.SilentFor(longSilence) && !other.SilentFor(shortSilence)
	u.mu.Lock()
	open := u.done != nil
	if helps {
		u.tries++
	} else if open {
		u.timer.Reset(longSilence)
	}
	u.mu.Unlock()
	if open && helps {
		u.try(other, conn, true)
	}
}

func (u *urgentCall[R]) ended(succeeded bool, result R, err error) {
	u.mu.Lock()
	if u.tries--; succeeded || !InDoubt(u.failure) {
		u.failure = err
	}
	done, failure := u.done, u.failure
	over := done != nil && (succeeded || u.tries == 0)
	if over {
		u.done = nil
		u.timer.Stop()
	}
	u.mu.Unlock()
	if over {
		done(result, failure)
	}
}

// ask makes an urgent call that writes no key. It keeps the request, and lends done the reply.
func (s *Shard) ask(ctx context.Context, method string, request []byte, done func(reply []byte, err error)) {
	u := &urgentCall[[]byte]{routers: s.routers, done: done}
	u.try = func(via *router, conn *rpc.Conn, _ bool) {
		via.call(ctx, conn, method, request, func(reply []byte, err error) { u.ended(err == nil, reply, err) })
	}
	u.start()
}

// SwapUrgently is Swap for a key that exists and has no TTL lease. It does not wait for a router that has frozen.
// It is applied at most once: both tries expect the same revision, and whichever is applied changes that.
func (s *Shard) SwapUrgently(ctx context.Context, key string, expected int64, value []byte, done func(revision int64, err error)) {
	const framingBytes = 64
	request := appendSwap(make([]byte, 0, 3*len(key)+len(value)+framingBytes), key, expected, 0, value)
	u := &urgentCall[int64]{routers: s.routers, done: func(revision int64, err error) { s.finishers.add(func() { done(revision, err) }) }}
	wrote := func(found Copy) bool {
		u.mu.Lock()
		defer u.mu.Unlock()
		return u.done != nil && found.Revision > expected && bytes.Equal(found.Value, value) // which is the caller's again after done
	}
	u.try = func(via *router, conn *rpc.Conn, second bool) {
		via.call(ctx, conn, pb.KV_Txn_FullMethodName, request, func(reply []byte, err error) {
			if revision, err := swappedAt(reply, err); revision > 0 || err != nil || !second {
				u.ended(revision > 0, revision, err)
				return
			}
			// The key has changed. If it holds this very value, only the first try's answer is missing.
			via.call(ctx, conn, pb.KV_Range_FullMethodName, rangeOf(key, true), func(reply []byte, err error) {
				found, _, err := copyIn(reply, err)
				if err != nil || !wrote(found) {
					found.Revision = 0
				}
				u.ended(found.Revision > 0, found.Revision, nil)
			})
		})
	}
	u.start()
}

// InDoubt reports whether a write that has ended with err may have been applied.
func InDoubt(err error) bool {
	return err != nil && !errors.Is(err, ErrBusy) && !errors.Is(err, ErrUnapplied)
}
