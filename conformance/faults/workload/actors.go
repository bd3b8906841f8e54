package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/faults/history"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	contenders    = 6
	contendedKeys = 3
	// generation is how long contended keys are used, which bounds the search of each one's history.
	generation = 10 * time.Second
	// renewEvery is how often each uncontended key is written.
	renewEvery = 10 * time.Second
)

// spawn starts an actor that has dice of its own.
func (r *Run) spawn(act func(dice *rand.Rand)) {
	r.spawned++
	dice := rand.New(rand.NewPCG(r.Seed, r.spawned))
	r.actors.Go(func() { act(dice) })
}

func (r *Run) startActors() {
	for i := range contenders {
		r.spawn(func(dice *rand.Rand) { r.contend(r.pinned[i%len(r.pinned)], dice) })
	}
	revisions := make([]atomic.Int64, r.Renewals*int(renewEvery/time.Second))
	r.every(time.Second/time.Duration(r.Renewals), func(n int) { r.renew(n%len(revisions), &revisions[n%len(revisions)]) })
	r.every(10*time.Millisecond, r.look)
	r.every(20*time.Millisecond, r.writeInHaste)
	r.every(300*time.Millisecond, r.holdLease)
	if !r.KeepHistory {
		r.every(2*time.Second, r.compact)
	}
	r.spawn(r.roam)
}

// every starts act on a schedule, whatever became of the earlier ones.
func (r *Run) every(interval time.Duration, act func(n int)) {
	start := time.Now()
	r.actors.Go(func() {
		for n := 0; pause.For(r.stopping, time.Until(start.Add(time.Duration(n)*interval))); n++ {
			r.actors.Go(func() { act(n) })
		}
	})
}

func (r *Run) contended() string { return fmt.Sprintf("%scontended/%d/", r.Prefix, r.Now()/generation) }

// look keeps reads going to a router whose contenders are all stuck in writes.
// Their revisions show if they are stale. Overlapping gets of one key would swamp porcupine's search.
func (r *Run) look(n int) {
	op := history.Op{Kind: history.List, Key: r.contended()}
	if n/len(r.pinned)%2 == 0 {
		op = history.Op{Kind: history.Get, Key: fmt.Sprint(r.Prefix, "unwritten/", n)}
	}
	r.do(r.pinned[n%len(r.pinned)], op)
}

// contend sends every kind of request to a few keys that others use too.
func (r *Run) contend(client *clientv3.Client, dice *rand.Rand) {
	kinds := []history.Kind{history.Get, history.Get, history.Get, history.List, history.Put, history.Swap, history.Swap, history.Delete}
	known := map[string]int64{}
	for pause.For(r.stopping, time.Duration(dice.IntN(20))*time.Millisecond) {
		op := history.Op{Kind: kinds[dice.IntN(len(kinds))], Key: r.contended()}
		if op.Kind != history.List {
			op.Key += fmt.Sprint(dice.IntN(contendedKeys))
		}
		op.Stale = !op.IsWrite() && dice.IntN(5) == 0
		if op.Kind == history.Swap {
			op.Expect = known[op.Key]
		}
		op = r.do(client, op)
		known[op.Key] = revisionAfter(op)
	}
}

// revisionAfter returns the key's revision, as far as the client can tell.
func revisionAfter(op history.Op) int64 {
	switch {
	case op.Outcome != history.Answered:
		return op.Expect
	case op.Wrote && op.Kind != history.Delete:
		return op.Revision
	case !op.Wrote && len(op.Saw) > 0:
		return op.Saw[0].Revision
	}
	return 0
}

// renew is a node's renewal of its lease object.
func (r *Run) renew(node int, revision *atomic.Int64) {
	op := history.Op{Kind: history.Swap, Key: fmt.Sprint(r.Prefix, "nodes/", node), Expect: revision.Load()}
	revision.Store(revisionAfter(r.do(r.any, op)))
}

// writeInHaste writes a new key with a deadline that a failover outlasts, and
// if it times out, reads it through each router in turn.
func (r *Run) writeInHaste(n int) {
	client, limit := r.pinned[n%len(r.pinned)], time.Duration(100+n%5*100)*time.Millisecond
	op := r.send(r.ended, limit, client, history.Op{Kind: history.Put, Key: fmt.Sprint(r.Prefix, "hasty/", n), Hasty: true})
	r.note(op)
	if op.InDoubt() {
		read := history.Op{Kind: []history.Kind{history.Get, history.Get, history.List}[n%3], Key: op.Key}
		r.insist(r.pinned[n/len(r.pinned)%len(r.pinned)], read)
	}
}

// hurry seeks the deadline that half of its puts miss, and follows each put with a get through any router.
func (r *Run) hurry(router int, dice *rand.Rand) {
	client, limit := r.pinned[router], 5*time.Millisecond
	for n := 0; pause.For(r.stopping, 5*time.Millisecond); n++ {
		op := r.send(r.ended, time.Duration(dice.Int64N(int64(2*limit))), client, history.Op{Kind: history.Put, Key: fmt.Sprint(r.Prefix, "hurried/", router, "/", n%500), Hasty: true})
		if r.note(op); op.InDoubt() {
			limit = min(limit*11/10, 100*time.Millisecond)
		} else {
			limit = limit * 10 / 11
		}
		r.do(r.pinned[dice.IntN(len(r.pinned))], history.Op{Kind: history.Get, Key: []string{op.Key, op.Key + "/unwritten"}[n%2]})
		_ = client.RequestProgress(r.stopping) // the router may be down
	}
}

// holdLease puts a key on a TTL lease, keeps that alive a few times, and looks until the key is gone.
func (r *Run) holdLease(n int) {
	lease := history.Lease{Key: fmt.Sprint(r.Prefix, "ttl/", n)}
	var id clientv3.LeaseID
	grant, err := r.call(r.ended, timeout, func(ctx context.Context) error {
		granted, err := r.any.Grant(ctx, 2)
		if err == nil {
			id, lease.TTL = granted.ID, time.Duration(granted.TTL)*time.Second
		}
		return err
	})
	if err != nil {
		return
	}
	lease.Renewals = append(lease.Renewals, grant)
	r.do(r.any, history.Op{Kind: history.Put, Key: lease.Key, Hasty: true}, clientv3.WithLease(id))
	// Some keep-alives come early, and some just as the lease ends.
	for left := n % 4; left > 0 && pause.For(r.stopping, lease.TTL*time.Duration(1+n%5)/5); left-- {
		renewal, err := r.call(r.ended, timeout, func(ctx context.Context) error {
			_, err := r.any.KeepAliveOnce(ctx, id)
			return err
		})
		if errors.Is(err, rpctypes.ErrLeaseNotFound) {
			lease.NotFound = renewal.Returned
			break
		}
		lease.Renewals = append(lease.Renewals, renewal)
	}
	if r.Mix == Varied && n%3 == 0 {
		lease.Revoke, _ = r.call(r.ended, timeout, func(ctx context.Context) error { // the Call has the error
			_, err := r.any.Revoke(ctx, id)
			if errors.Is(err, rpctypes.ErrLeaseNotFound) {
				return errors.New("the lease is gone") // perhaps by this call, which clientv3 repeats
			}
			return err
		})
		r.do(r.any, history.Op{Kind: history.Get, Key: lease.Key})
	}
	for looks := patience / (50 * time.Millisecond); looks > 0 && pause.For(r.ended, 50*time.Millisecond); looks-- {
		if read, ok := r.insist(r.any, history.Op{Kind: history.Get, Key: lease.Key}); !ok || len(read.Saw) == 0 {
			break
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Leases = append(r.record.Leases, lease)
}
