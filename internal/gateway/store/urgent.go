package store

import (
	"bytes"
	"errors"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/rpc"
)

// longSilence is how long a router may give no answer before its urgent swaps are also sent through another.
const longSilence = 30 * time.Millisecond

// An urgentSwap goes through a second router if the first falls silent. See journal/gateway-faults.md.
//
// It is applied at most once: both tries expect the same revision, and whichever is applied changes that. It succeeds as soon
// as either try is known to have been applied. It fails only when both have ended, and is in doubt if either is.
type urgentSwap struct {
	shard          *Shard
	key            string
	expected       int64
	request, value []byte
	first          *router

	mu      sync.Mutex
	timer   *time.Timer
	tries   int                // under way
	failure error              // of those that have ended
	done    func(int64, error) // nil once it has been called
}

// SwapUrgently is Swap for a key that exists and has no TTL lease. It does not wait for a router that has frozen.
func (s *Shard) SwapUrgently(key string, expected int64, value []byte, done func(revision int64, err error)) {
	first, conn := choose(s.routers)
	if conn == nil {
		done(0, ErrUnapplied)
		return
	}
	const framingBytes = 64
	request := appendSwap(make([]byte, 0, 3*len(key)+len(value)+framingBytes), key, expected, 0, value)
	u := &urgentSwap{shard: s, key: key, expected: expected, request: request, value: value, first: first, tries: 1, done: done}
	u.mu.Lock()
	u.timer = time.AfterFunc(longSilence, u.look)
	u.mu.Unlock()
	first.call(conn, pb.KV_Txn_FullMethodName, u.request, func(reply []byte, err error) { u.ended(swappedAt(reply, err)) })
}

// look makes the second try, if that can help. While all routers are silent it is the shard that is slow, and it needs no more calls.
func (u *urgentSwap) look() {
	other, conn := choose(u.shard.routers)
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
		u.tryAgain(other, conn)
	}
}

func (u *urgentSwap) tryAgain(via *router, conn *rpc.Conn) {
	via.call(conn, pb.KV_Txn_FullMethodName, u.request, func(reply []byte, err error) {
		if revision, err := swappedAt(reply, err); revision > 0 || err != nil {
			u.ended(revision, err)
			return
		}
		// The key has changed. If it holds this very value, only the first try's answer is missing.
		via.call(conn, pb.KV_Range_FullMethodName, rangeOf(u.key, true), func(reply []byte, err error) {
			found, _, err := copyIn(reply, err)
			if err != nil || !u.wrote(found) {
				found.Revision = 0
			}
			u.ended(found.Revision, nil)
		})
	})
}

func (u *urgentSwap) wrote(found Copy) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.done != nil && found.Revision > u.expected && bytes.Equal(found.Value, u.value) // which is the caller's again after done
}

func (u *urgentSwap) ended(revision int64, err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.tries--; revision > 0 || !InDoubt(u.failure) {
		u.failure = err
	}
	if done, failure := u.done, u.failure; done != nil && (revision > 0 || u.tries == 0) {
		u.done = nil
		u.timer.Stop()
		u.shard.finishers.add(func() { done(revision, failure) })
	}
}

// InDoubt reports whether a write that has ended with err may have been applied.
func InDoubt(err error) bool {
	return err != nil && !errors.Is(err, ErrBusy) && !errors.Is(err, ErrUnapplied)
}
