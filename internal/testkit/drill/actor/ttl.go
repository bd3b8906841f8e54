package actor

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/testkit/drill/client"
	"example.com/keyspace.git/internal/wire/pause"
)

// kube-apiserver shares one TTL lease among this many writes, for at most this long.
const (
	writesPerLease = 1000
	longestReuse   = time.Minute
)

const (
	// grantsAtOnce stands for the apiservers, each of which grants for itself.
	grantsAtOnce  = 8
	revokesAtOnce = 4
)

// ttlLeases hands out the TTL leases that keys are written with. A flood takes them with
// next, which goes on with the old lease while a grant is under way, so that the store
// cannot slow the load down. Or it takes them with await, which waits as an apiserver does.
type ttlLeases struct {
	pool  *client.Pool
	ttl   time.Duration
	began time.Time

	current  atomic.Int64
	uses     atomic.Int64
	granting chan struct{} // holds a token for each grant under way

	mu      sync.Mutex
	asked   map[int64]time.Time // when each lease was requested, so it may not expire before that plus the TTL
	waiting []func(lease int64) // those who await a grant, which is under way while there are any
}

func newTTLLeases(ctx context.Context, pool *client.Pool, ttl time.Duration) (*ttlLeases, error) {
	l := &ttlLeases{pool: pool, ttl: ttl, began: time.Now(), granting: make(chan struct{}, grantsAtOnce), asked: map[int64]time.Time{}}
	return l, l.grant(ctx)
}

func (l *ttlLeases) grant(ctx context.Context) error {
	asked := time.Now()
	var response pb.LeaseGrantResponse
	if err := l.pool.Call(ctx, pb.Lease_LeaseGrant_FullMethodName, &pb.LeaseGrantRequest{TTL: int64(l.ttl.Seconds())}, &response); err != nil {
		return fmt.Errorf("grant a TTL lease: %w", err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.asked[response.ID] = asked
	l.current.Store(response.ID)
	return nil
}

// renew starts a grant. If it fails, the old lease stays in use until the next.
func (l *ttlLeases) renew(ctx context.Context) {
	select {
	case l.granting <- struct{}{}:
		go func() {
			_ = l.grant(ctx)
			<-l.granting
		}()
	default:
	}
}

// keepFresh replaces the lease from time to time until ctx ends, however few the writes.
func (l *ttlLeases) keepFresh(ctx context.Context) {
	for pause.For(ctx, min(longestReuse, l.ttl/4)) {
		l.renew(ctx)
	}
}

// next returns the lease for one write.
func (l *ttlLeases) next(ctx context.Context) int64 {
	if l.uses.Add(1)%writesPerLease == 0 {
		l.renew(ctx)
	}
	return l.current.Load()
}

// await calls use with the lease for one write: at once, or from another goroutine after a grant.
func (l *ttlLeases) await(ctx context.Context, use func(lease int64)) {
	l.mu.Lock()
	if len(l.waiting) == 0 && l.uses.Add(1) <= writesPerLease {
		l.mu.Unlock()
		use(l.current.Load())
		return
	}
	l.waiting = append(l.waiting, use)
	if len(l.waiting) == 1 {
		go l.grantForWaiting(ctx)
	}
	l.mu.Unlock()
}

// grantForWaiting grants leases until no write waits. If a grant fails, they go on with the old lease.
func (l *ttlLeases) grantForWaiting(ctx context.Context) {
	for more := true; more; {
		_ = l.grant(ctx)
		l.mu.Lock()
		n := min(len(l.waiting), writesPerLease)
		served := l.waiting[:n]
		l.waiting, more = l.waiting[n:], n < len(l.waiting)
		l.uses.Store(int64(n))
		l.mu.Unlock()
		for _, use := range served {
			use(l.current.Load())
		}
	}
}

// mayHaveExpired reports whether a lease's TTL can have run out by then.
func (l *ttlLeases) mayHaveExpired(lease int64, at time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	asked, ok := l.asked[lease]
	return ok && at.Sub(asked) >= l.ttl
}

// revokeAll ends every lease, and with them their keys.
func (l *ttlLeases) revokeAll(ctx context.Context) error {
	l.mu.Lock()
	leases := slices.Collect(maps.Keys(l.asked))
	l.mu.Unlock()
	return Each(len(leases), revokesAtOnce, func(i int) error {
		err := l.pool.Call(ctx, pb.Lease_LeaseRevoke_FullMethodName, &pb.LeaseRevokeRequest{ID: leases[i]}, new(pb.LeaseRevokeResponse))
		if status.Code(err) == codes.NotFound {
			return nil
		}
		return err
	})
}
