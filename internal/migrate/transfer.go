package migrate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"keyspace/internal/shardapi"
	"keyspace/internal/topology"
)

// How much runs at once.
const (
	parallelLists  = 4
	parallelWrites = 8
	parallelCalls  = 64 // small ones
)

var errOvertaken = errors.New("it was compacted past the revision that was being read: repeat the command, which keeps what has been copied")

// each calls do for every item, up to limit at a time, and stops at the first error.
func each[T any](ctx context.Context, limit int, items []T, do func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for _, item := range items {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return do(ctx, item)
		})
	}
	return group.Wait()
}

// all calls do for every item at once, and waits for each, whatever the others return.
func all[T any](items []T, do func(T) error) error {
	errs := make([]error, len(items))
	var calls sync.WaitGroup
	for i, item := range items {
		calls.Go(func() { errs[i] = do(item) })
	}
	calls.Wait()
	return errors.Join(errs...)
}

// A route is the keys of one range that go from one part to one other.
type route struct {
	from, to part
	keys     shardapi.KeyRange
}

// A leaseUse is a source's lease that keys in a target have.
type leaseUse struct {
	from, to part
	id       int64
}

// A transfer makes one side's keys those of another, and keeps them so.
type transfer struct {
	cluster  *topology.Cluster
	from, to side
	same     func(original, copied *keyValue) bool
	// hold makes a lease exist in a target for as long as the transfer lasts.
	hold func(ctx context.Context, use leaseUse) error
	// vet, unless it is nil, refuses a key that the target could not serve as the source does.
	vet func(*keyValue) error

	sources []*source
	held    sync.Map     // leaseUse to a func() error that calls hold once
	read    atomic.Int64 // keys, in the present pass
}

// A source is a part that is being followed.
type source struct {
	part
	changes *follower
	copied  int64 // the revision that the target has, once a step is over
}

func (t *transfer) routes() (routes []route) {
	for _, keys := range t.stretches() {
		for _, from := range t.from.holders(keys) {
			for _, to := range t.to.holders(keys) {
				routes = append(routes, route{from, to, keys})
			}
		}
	}
	return routes
}

func (t *transfer) sourceOf(p part) *source {
	return t.sources[slices.IndexFunc(t.sources, func(s *source) bool { return s.part == p })]
}

// begin follows every source until ctx ends, and calls fail if it cannot.
func (t *transfer) begin(ctx context.Context, fail context.CancelCauseFunc) error {
	for _, p := range t.from.parts() {
		revision, err := p.revision(ctx)
		if err != nil {
			return err
		}
		s := &source{part: p, changes: newFollower(revision), copied: revision}
		t.sources = append(t.sources, s)
		go func() { fail(p.follow(ctx, revision, s.changes.add)) }()
	}
	return nil
}

// compare reads every key of both sides, the source's at the revision that the
// target should have, and calls mend with the changes that the target lacks.
func (t *transfer) compare(ctx context.Context, mend func(context.Context, route, []keyValue) error) error {
	t.read.Store(0)
	return each(ctx, parallelLists, t.routes(), func(ctx context.Context, r route) error {
		return r.from.pages(ctx, r.keys, t.sourceOf(r.from).copied, func(covered shardapi.KeyRange, page []keyValue) error {
			page = slices.DeleteFunc(page, func(kv keyValue) bool { return t.to.owner(kv.Key) != r.to })
			// A key that an earlier run has copied needs this too.
			if err := t.admit(ctx, r, page); err != nil {
				return err
			}
			changes, err := t.differences(ctx, r, covered, page)
			if err != nil {
				return err
			}
			t.read.Add(int64(len(page)))
			return mend(ctx, r, changes)
		})
	})
}

// differences returns the changes that would make the target's keys in a range those of page.
func (t *transfer) differences(ctx context.Context, r route, keys shardapi.KeyRange, page []keyValue) (changes []keyValue, err error) {
	err = r.to.pages(ctx, keys, 0, func(_ shardapi.KeyRange, copies []keyValue) error {
		for i := range copies {
			copied := &copies[i]
			for len(page) > 0 && string(page[0].Key) < string(copied.Key) {
				changes, page = append(changes, page[0]), page[1:]
			}
			if len(page) > 0 && string(page[0].Key) == string(copied.Key) {
				if !t.same(&page[0], copied) {
					changes = append(changes, page[0])
				}
				page = page[1:]
			} else if t.from.owner(copied.Key) == r.from {
				changes = append(changes, keyValue{Key: slices.Clone(copied.Key)})
			}
		}
		return nil
	})
	return append(changes, page...), err
}

func (t *transfer) copyAll(ctx context.Context) error { return t.compare(ctx, t.write) }

func (t *transfer) verifyAll(ctx context.Context) error {
	return t.compare(ctx, func(_ context.Context, r route, changes []keyValue) error {
		if len(changes) > 0 {
			return fmt.Errorf("the key %q differs between %v and %v: is something else writing to the latter?", changes[0].Key, r.from, r.to)
		}
		return nil
	})
}

// admit vets keys, and holds their leases in the target.
func (t *transfer) admit(ctx context.Context, r route, kvs []keyValue) error {
	var ids []int64
	for i := range kvs {
		kv := &kvs[i]
		if t.vet != nil && kv.Version > 0 {
			if err := t.vet(kv); err != nil {
				return err
			}
		}
		if kv.Lease != 0 {
			ids = append(ids, kv.Lease)
		}
	}
	slices.Sort(ids)
	return each(ctx, parallelCalls, slices.Compact(ids), func(ctx context.Context, id int64) error {
		return t.holdOnce(ctx, leaseUse{r.from, r.to, id})
	})
}

func (t *transfer) holdOnce(ctx context.Context, use leaseUse) error {
	once, _ := t.held.LoadOrStore(use, sync.OnceValue(func() error { return t.hold(ctx, use) }))
	return once.(func() error)()
}

func (t *transfer) write(ctx context.Context, r route, changes []keyValue) error {
	var batches [][]keyValue
	for len(changes) > 0 {
		n, size := 0, 0
		for ; n < min(len(changes), maxBatchKeys); n++ {
			if size += len(changes[n].Key) + len(changes[n].Value); size > maxBatchBytes && n > 0 {
				break
			}
		}
		batches, changes = append(batches, changes[:n]), changes[n:]
	}
	return each(ctx, parallelWrites, batches, r.to.write)
}

// catchUp brings the target up to the revisions that the sources have now, or later ones.
func (t *transfer) catchUp(ctx context.Context) error {
	return each(ctx, parallelCalls, t.sources, func(ctx context.Context, s *source) error {
		now, err := s.revision(ctx)
		if err != nil {
			return err
		}
		changes, through, err := s.changes.take(ctx, now)
		if err != nil {
			return err
		}
		byTarget := map[part][]keyValue{}
		for _, kv := range changes {
			if to := t.to.owner(kv.Key); !t.staysBehind(kv.Key) && t.from.owner(kv.Key) == s.part {
				byTarget[to] = append(byTarget[to], kv)
			}
		}
		s.copied = through
		return each(ctx, parallelLists, t.to.parts(), func(ctx context.Context, to part) error {
			r := route{from: s.part, to: to}
			if err := t.admit(ctx, r, byTarget[to]); err != nil {
				return err
			}
			return t.write(ctx, r, byTarget[to])
		})
	})
}

// verifyFrozen checks that the fenced sources stand where the copy does, with as many keys, and returns that number.
func (t *transfer) verifyFrozen(ctx context.Context) (int64, error) {
	var total atomic.Int64
	err := each(ctx, parallelCalls, t.stretches(), func(ctx context.Context, keys shardapi.KeyRange) error {
		var counts [2]int64
		for i, s := range []side{t.from, t.to} {
			for _, p := range s.holders(keys) {
				n, err := p.count(ctx, keys)
				if err != nil {
					return err
				}
				counts[i] += n
			}
		}
		if total.Add(counts[0]); counts[0] != counts[1] {
			return fmt.Errorf("from %q on there are %d keys, and %d in the copy", keys.Start, counts[0], counts[1])
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	return total.Load(), each(ctx, parallelCalls, t.sources, func(ctx context.Context, s *source) error {
		now, err := s.revision(ctx)
		if err == nil && now != s.copied {
			err = fmt.Errorf("%v took a write in spite of its fence", s.part)
		}
		return err
	})
}
