package direct

import (
	"errors"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/gateway/store"
)

// A refusal tells when a shard takes none of the gateway's writes, which no probe shows. It is safe for concurrent use.
type refusal struct {
	first    atomic.Pointer[error] // since a write was last stored
	storedAt atomic.Int64          // in Unix seconds
}

// learn takes the outcome of a write.
func (r *refusal) learn(stored bool, err error) {
	if errors.Is(err, store.ErrUnapplied) {
		r.first.CompareAndSwap(nil, new(err))
	} else if now := time.Now().Unix(); stored && (r.storedAt.Load() != now || r.first.Load() != nil) {
		r.storedAt.Store(now)
		r.first.Store(nil)
	}
}

// cause is nil while some writes are stored, as they are beside a rule for one namespace.
func (r *refusal) cause() error {
	if first := r.first.Load(); first != nil && time.Since(time.Unix(r.storedAt.Load(), 0)) > clearance.Freshness {
		return *first
	}
	return nil
}
