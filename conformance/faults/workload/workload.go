// Package workload puts a mixed load on one shard through stock clientv3, and
// records every request, reply and watch event as a history. It writes only
// under a prefix of its own, but it compacts the shard.
package workload

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"example.com/keyspace.git/conformance/faults/history"
)

const (
	// timeout is longer than a router waits, so that the store decides when a request fails.
	timeout = 10 * time.Second
	// patience bounds the wait for a shard that should be up.
	patience = time.Minute
)

// Options describe a load.
type Options struct {
	Endpoints []string // one shard's ports
	// Narrow may name ports of other routers that serve the shard. They get only narrow watches, so their feeds are narrow.
	Narrow   []string
	TLS      *tls.Config
	Prefix   string // one that the shard owns
	Renewals int    // compare-and-swaps a second on keys that nobody contends for
	Mix      Mix
	Seed     uint64
	Stripes  int // the shard's, if it has several
	// Impatient adds a client of each router that gives its writes up within milliseconds, and keeps asking for the whole watch's progress.
	Impatient bool
	// KeepHistory leaves compaction to the store, so that other clients' watches may lag as far as it allows.
	KeepHistory bool
	// LeftBehind is for keys that a split moves, which ends their watches with a compaction. It returns the
	// old shard's last changes under a prefix, from a revision on, so that the whole watches are still a log.
	LeftBehind func(ctx context.Context, prefix string, from, compacted int64) ([]*clientv3.Event, error)
}

// A Run is a load in progress. Its methods may be called from any goroutine.
type Run struct {
	Options
	began   time.Time
	first   int64              // the first revision that the run can have written
	any     *clientv3.Client   // balances over the routers
	pinned  []*clientv3.Client // one for each router
	narrow  []*clientv3.Client
	reached []atomic.Int64 // by the whole watch on each router

	stopping, ended context.Context // no new requests; no requests at all
	stop, end       context.CancelFunc
	actors, watches sync.WaitGroup
	spawned         uint64

	facts     sync.Map // by ID
	lastID    atomic.Int64
	lastWrite atomic.Int64 // when the latest write that has been acknowledged was sent

	mu     sync.Mutex
	record history.History
}

// Start begins the load. Call Finish to end it.
func Start(o Options) (*Run, error) {
	o.Prefix += "check-" + rand.Text()[:8] + "/"
	r := &Run{Options: o, began: time.Now(), reached: make([]atomic.Int64, len(o.Endpoints))}
	r.ended, r.end = context.WithCancel(context.Background())
	r.stopping, r.stop = context.WithCancel(r.ended)
	if err := r.connect(); err != nil {
		r.end()
		return nil, err
	}
	start, ok := r.insist(r.any, history.Op{Kind: history.List, Key: r.Prefix})
	if !ok {
		r.end()
		return nil, fmt.Errorf("list %s: %s", r.Prefix, start.Error)
	}
	r.first = start.Revision + 1
	r.record.Watches = make([]history.Watch, len(r.pinned))
	for i := range r.pinned {
		r.watches.Go(func() { r.watchWhole(i) })
	}
	r.startMix()
	return r, nil
}

func (r *Run) connect() (err error) {
	dial := func(endpoints ...string) *clientv3.Client {
		// gRPC's own delay between dials grows to two minutes, which would hide a router that is back.
		redial := grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1, MaxDelay: time.Second}, MinConnectTimeout: timeout}
		client, failure := clientv3.New(clientv3.Config{
			Endpoints: endpoints, TLS: r.TLS, Logger: zap.NewNop(),
			DialKeepAliveTime: timeout, DialKeepAliveTimeout: timeout, // or an idle watch never learns that its router has lost power
			DialOptions: []grpc.DialOption{grpc.WithConnectParams(redial)},
		})
		if err = errors.Join(err, failure); failure == nil {
			context.AfterFunc(r.ended, func() { _ = client.Close() }) // which only reports its own cancellation
		}
		return client
	}
	r.any = dial(r.Endpoints...)
	for _, endpoint := range r.Endpoints {
		r.pinned = append(r.pinned, dial(endpoint))
	}
	r.narrow = slices.Clone(r.pinned)
	for _, endpoint := range r.Narrow {
		r.narrow = append(r.narrow, dial(endpoint))
	}
	return err
}

// Now reads the history's clock.
func (r *Run) Now() time.Duration { return time.Since(r.began) }

// WroteSince reports whether a write that was sent after t has been acknowledged.
func (r *Run) WroteSince(t time.Duration) bool { return time.Duration(r.lastWrite.Load()) > t }

// Finish ends the load, reads everything back, and returns the history. The
// shard and all its routers must be up, or come up within a minute.
func (r *Run) Finish() (*history.History, error) {
	r.stop()
	r.actors.Wait()
	last, ok := r.insist(r.any, history.Op{Kind: history.List, Key: r.Prefix})
	if ok {
		last, ok = r.insist(r.any, history.Op{Kind: history.Put, Key: r.Prefix + "end"})
	}
	for deadline := time.Now().Add(patience); ok && r.slowestWatch() < last.Revision && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	r.Abandon()
	if !ok {
		return nil, fmt.Errorf("the shard does not answer at the end: %s", last.Error)
	}
	r.record.End = last.Revision
	return &r.record, nil
}

// Abandon ends the load at once.
func (r *Run) Abandon() {
	r.end()
	r.actors.Wait()
	r.watches.Wait()
}

func (r *Run) slowestWatch() int64 {
	revisions := make([]int64, len(r.reached))
	for i := range r.reached {
		revisions[i] = r.reached[i].Load()
	}
	return slices.Min(revisions)
}
