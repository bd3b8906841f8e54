package direct

import (
	"errors"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/gateway/store"
)

// A refusal other than a denial counts for this long. Only the next write could show that it has passed, and none may come.
const refusalLife = time.Minute

// A refusal tells when a shard takes none of the gateway's writes, which no probe shows. It is safe for concurrent use.
type refusal struct {
	first    atomic.Pointer[error] // since a write was last stored, or the first denial
	storedAt atomic.Int64          // in Unix seconds
	lastAt   atomic.Int64          // of the latest refusal, likewise
}

// learn takes the outcome of a write.
func (r *refusal) learn(stored bool, err error) {
	if errors.Is(err, store.ErrUnapplied) {
		r.lastAt.Store(time.Now().Unix())
		if first := r.first.Load(); first == nil || errors.Is(err, store.ErrDenied) && !errors.Is(*first, store.ErrDenied) {
			r.first.CompareAndSwap(first, new(err))
		}
	} else if now := time.Now().Unix(); stored && (r.storedAt.Load() != now || r.first.Load() != nil) {
		r.storedAt.Store(now)
		r.first.Store(nil)
	}
}

// cause is nil while some writes are stored, as they are beside a rule for one namespace.
func (r *refusal) cause() error {
	switch first := r.first.Load(); {
	case first == nil, time.Since(time.Unix(r.storedAt.Load(), 0)) <= clearance.Freshness:
		return nil
	case time.Since(time.Unix(r.lastAt.Load(), 0)) > refusalLife && !errors.Is(*first, store.ErrDenied):
		return nil
	default:
		return *first
	}
}
