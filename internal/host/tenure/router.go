// Package tenure ends a router that the cluster has dropped without its supervisor's knowledge. No change reaches such a router, so its rules may be old.
//
// A router says who it is when it dials, and a replica whose file has dropped it turns it away. One such refusal ends the router,
// so it does not matter that another replica, whose supervisor is dead too, would still serve it. A router dials every replica
// several times a second, and one that has been paused opens no connection for reads until it has had time to be refused.
//
// A router that is cut off hears no refusal, so its rules lapse: see lapse.go.
package tenure

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	tickEvery = time.Second
	// A pause this long may have outlasted the router's connections, and the replicas' memory of it. After it, the router is in doubt for a while.
	longPause, doubtFor = 3 * time.Second, time.Second
)

// An identity is how a router that started from a file names itself.
type identity struct {
	generation  int
	id, machine string
}

const nameFormat = "%d %q %q"

// verdict begins the refusal of a dropped router. It names the lineage, since a replica that has none may have been left behind by a restore, and refuse sound routers too.
func verdict(lineage uint64) string { return fmt.Sprintf("dropped in lineage %x:", lineage) }

// A Router is a router's side. It implements shardclient.Tenure.
type Router struct {
	name    string
	lineage func() uint64
	running context.Context
	end     context.CancelCauseFunc

	outdated atomic.Bool

	mu               sync.Mutex
	tickedAt, wokeAt time.Time
	confirmedAt      atomic.Pointer[time.Time] // may be read without the lock
}

// ErrDropped is the cause with which a router's context ends.
var ErrDropped = errors.New("the cluster no longer has this router")

// ErrOutdated is the cause with which it ends if the router is to begin again from a later file.
var ErrOutdated = errors.New("this router has missed a change of layout")

// NewRouter also returns a context that ends with one of those.
func NewRouter(ctx context.Context, file *topology.Cluster, self topology.Process) (*Router, context.Context) {
	r := &Router{name: fmt.Sprintf(nameFormat, file.Generation, self.ID, self.Machine.Name), lineage: file.Kin.Lineage, tickedAt: time.Now()}
	r.running, r.end = context.WithCancelCause(ctx)
	go func() {
		for pause.For(r.running, tickEvery) {
			r.tick()
		}
	}()
	return r, r.running
}

// tick returns how long ago the router woke from its last long pause.
func (r *Router) tick() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if now.Sub(r.tickedAt) > longPause {
		r.wokeAt = now
	}
	r.tickedAt = now
	return now.Sub(r.wokeAt)
}

// Name implements shardclient.Tenure.
func (r *Router) Name() string { return r.name }

// Refused implements shardclient.Tenure.
func (r *Router) Refused(err error) {
	if lineage := r.lineage(); lineage != 0 && strings.Contains(err.Error(), verdict(lineage)) {
		r.end(ErrDropped)
	}
}

// Outdate implements shardclient.Tenure.
func (r *Router) Outdate() { r.outdated.Store(true) }

// IsOutdated reports whether a replica has turned the router away for its layout.
func (r *Router) IsOutdated() bool { return r.outdated.Load() }

// GiveWay ends the router, so that it can begin again.
func (r *Router) GiveWay() { r.end(ErrOutdated) }

// Await implements shardclient.Tenure. A router that is stopping for another reason still finishes its calls.
func (r *Router) Await(ctx context.Context) bool {
	doubt := doubtFor - r.tick()
	return (doubt <= 0 || pause.For(ctx, doubt)) && !errors.Is(context.Cause(r.running), ErrDropped)
}
