package livecopy

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	maxRounds   = 100
	reportEvery = 2 * time.Second
)

// A Route is a range whose keys all go from one store to one other.
type Route struct {
	From, To Store
	Keys     shardapi.KeyRange
}

// A LeaseUse is a source's lease that keys in a target have.
type LeaseUse struct {
	From, To Store
	ID       int64
}

// A StandInError is an ErrNoLease that names the target's lease which the ended one's keys are to have instead.
type StandInError int64

func (StandInError) Error() string { return ErrNoLease.Error() }
func (StandInError) Unwrap() error { return ErrNoLease }

// A Copier makes the targets' keys those of the sources, and keeps them so. Its steps are called one at a time.
type Copier struct {
	Routes []Route
	// Owners returns the stores that a key goes from and to, or nils if it is not to be copied.
	Owners func(key []byte) (from, to Store)
	Same   func(original, copied *KeyValue) bool
	// Hold makes a lease exist in a target for as long as the copy lasts. If it
	// returns ErrNoLease, the source is deleting the lease's keys, and they are left out, unless it is a StandInError.
	Hold func(ctx context.Context, use LeaseUse) error
	// Outlasted, unless it is nil, reports whether a key had an earlier lease with the ID that has been held. Such a key is left out.
	// Hold is then called again for each round of changes, in case an ID has passed to another lease.
	Outlasted func(*KeyValue) bool
	// Vet, unless it is nil, refuses a key that the target could not serve as the source does.
	Vet func(*KeyValue) error
	// Note, unless it is nil, is shown each key and deletion, from many goroutines. After a CatchUp, the last for a key is what the target has.
	Note func(*KeyValue)
	// Tidy, unless it is nil, comes before each round of CloseIn and after its last, and is not timed with them.
	Tidy func(context.Context) error
	// Say reports progress.
	Say func(format string, args ...any)

	sources map[Store]*source
	held    sync.Map // LeaseUse to a func() error that calls Hold once
	// unequal has the Route of each key that the comparison found to differ, until a change of that key explains it.
	unequal sync.Map
}

// A source is a store that is being followed.
type source struct {
	changes Changes
	copied  int64 // the revision that the targets have, once a step is over
}

// Prepare copies and verifies every key. It follows the sources until ctx ends, and calls fail if it cannot.
func (c *Copier) Prepare(ctx context.Context, fail func(error)) error {
	c.sources = map[Store]*source{}
	for _, r := range c.Routes {
		if c.sources[r.From] == nil {
			revision, err := r.From.Revision(ctx)
			if err != nil {
				return err
			}
			c.sources[r.From] = &source{r.From.Follow(ctx, revision, fail), revision}
		}
	}
	if err := c.compare(ctx, "copied", c.write); err != nil {
		return err
	}
	if err := c.CatchUp(ctx); err != nil {
		return err
	}
	return c.verify(ctx)
}

// verify compares every key. The source has moved on meanwhile, so a key may differ if it is among the changes since.
func (c *Copier) verify(ctx context.Context) error {
	err := c.compare(ctx, "verified", func(_ context.Context, r Route, changes []KeyValue) error {
		for _, kv := range changes {
			c.unequal.Store(string(kv.Key), r)
		}
		return nil
	})
	if err == nil {
		err = c.CatchUp(ctx)
	}
	if err != nil {
		return err
	}
	for key, r := range c.unequal.Range {
		return fmt.Errorf("the key %q differs between %v and %v: is something else writing to the latter?", key, r.(Route).From, r.(Route).To)
	}
	return nil
}

// Copied returns the revision of a source that the targets have reached.
func (c *Copier) Copied(from Store) int64 { return c.sources[from].copied }

// compare reads every key of both sides, and calls mend with the changes that the target lacks.
func (c *Copier) compare(ctx context.Context, verb string, mend func(context.Context, Route, []KeyValue) error) error {
	var read, reports atomic.Int64
	began := time.Now()
	err := Each(ctx, parallelLists, c.Routes, func(ctx context.Context, r Route) error {
		return r.From.Pages(ctx, r.Keys, func(covered shardapi.KeyRange, page []KeyValue) error {
			if err := c.admit(ctx, r, page); err != nil { // a key that an earlier run has copied needs this too
				return err
			}
			changes, err := c.differences(ctx, r, covered, slices.DeleteFunc(page, func(kv KeyValue) bool { return kv.Version == 0 }))
			if err != nil {
				return err
			}
			if n, due := read.Add(int64(len(page))), int64(time.Since(began)/reportEvery); reports.Swap(due) < due {
				c.Say("%s %d keys so far", verb, n)
			}
			return mend(ctx, r, changes)
		})
	})
	if err == nil {
		c.Say("%s %d keys in %v", verb, read.Load(), time.Since(began).Round(time.Millisecond))
	}
	return err
}

// differences returns the changes that would make the target's keys in a range those of page.
func (c *Copier) differences(ctx context.Context, r Route, keys shardapi.KeyRange, page []KeyValue) (changes []KeyValue, err error) {
	err = r.To.Pages(ctx, keys, func(_ shardapi.KeyRange, copies []KeyValue) error {
		for i := range copies {
			copied := &copies[i]
			for len(page) > 0 && string(page[0].Key) < string(copied.Key) {
				changes, page = append(changes, page[0]), page[1:]
			}
			if len(page) > 0 && string(page[0].Key) == string(copied.Key) {
				if !c.Same(&page[0], copied) {
					changes = append(changes, page[0])
				}
				page = page[1:]
			} else {
				changes = append(changes, KeyValue{Key: slices.Clone(copied.Key)})
			}
		}
		return nil
	})
	return append(changes, page...), err
}

// admit vets keys and holds their leases in the target. It turns a key whose lease has ended into a deletion, unless that has a stand-in.
func (c *Copier) admit(ctx context.Context, r Route, kvs []KeyValue) error {
	byLease := map[int64][]*KeyValue{}
	for i := range kvs {
		kv := &kvs[i]
		if c.Vet != nil && kv.Version > 0 {
			if err := c.Vet(kv); err != nil {
				return err
			}
		}
		if kv.Lease != 0 {
			byLease[kv.Lease] = append(byLease[kv.Lease], kv)
		}
	}
	err := Each(ctx, ParallelCalls, slices.Collect(maps.Keys(byLease)), func(ctx context.Context, id int64) error {
		err := c.HoldOnce(ctx, LeaseUse{r.From, r.To, id})
		for _, kv := range byLease[id] {
			if c.Outlasted != nil && c.Outlasted(kv) {
				*kv = KeyValue{Key: kv.Key}
			}
		}
		if !errors.Is(err, ErrNoLease) {
			return err
		}
		var standIn StandInError
		kept := errors.As(err, &standIn)
		for _, kv := range byLease[id] {
			if kv.Lease = int64(standIn); !kept {
				*kv = KeyValue{Key: kv.Key}
			}
		}
		return nil
	})
	if c.Note != nil {
		for i := range kvs {
			c.Note(&kvs[i])
		}
	}
	return err
}

// HoldOnce calls Hold, unless the lease is held already.
func (c *Copier) HoldOnce(ctx context.Context, use LeaseUse) error {
	once, _ := c.held.LoadOrStore(use, sync.OnceValue(func() error { return c.Hold(ctx, use) }))
	err := once.(func() error)()
	if errors.Is(err, ErrNoLease) {
		c.held.Delete(use) // its ID can be granted again
	}
	return err
}

// Release has the next key with that lease call Hold again.
func (c *Copier) Release(use LeaseUse) { c.held.Delete(use) }

// Held returns the leases that are held.
func (c *Copier) Held() (uses []LeaseUse) {
	for use := range c.held.Range {
		uses = append(uses, use.(LeaseUse))
	}
	return uses
}

// Batches cuts changes into what a Store's Write takes.
func Batches(changes []KeyValue) (batches [][]KeyValue) {
	for len(changes) > 0 {
		n, size := 0, 0
		for ; n < min(len(changes), MaxBatchKeys); n++ {
			if size += len(changes[n].Key) + len(changes[n].Value); size > MaxBatchBytes && n > 0 {
				break
			}
		}
		batches, changes = append(batches, changes[:n]), changes[n:]
	}
	return batches
}

func (c *Copier) write(ctx context.Context, r Route, changes []KeyValue) error {
	return Each(ctx, parallelWrites, Batches(changes), r.To.Write)
}

// CloseIn catches up until a round takes less than short, so that about as little is left for clients to wait for.
func (c *Copier) CloseIn(ctx context.Context, short time.Duration) error {
	tidy := c.Tidy
	if tidy == nil {
		tidy = func(context.Context) error { return nil }
	}
	for range maxRounds {
		if err := tidy(ctx); err != nil {
			return err
		}
		began := time.Now()
		if err := c.CatchUp(ctx); err != nil {
			return err
		}
		if time.Since(began) < short {
			return tidy(ctx)
		}
	}
	return ErrOutpaced
}

// CatchUp brings the targets up to the revisions that the sources have now, or later ones.
func (c *Copier) CatchUp(ctx context.Context) error {
	return Each(ctx, ParallelCalls, slices.Collect(maps.Keys(c.sources)), func(ctx context.Context, from Store) error {
		now, err := from.Revision(ctx)
		if s := c.sources[from]; err == nil && s.copied < now {
			var latest map[string]KeyValue
			if latest, s.copied, err = s.changes(ctx, now); err == nil {
				err = c.apply(ctx, from, latest)
			}
		}
		return err
	})
}

func (c *Copier) apply(ctx context.Context, from Store, latest map[string]KeyValue) error {
	byTarget := map[Store][]KeyValue{}
	for _, kv := range latest {
		if owner, to := c.Owners(kv.Key); owner == from {
			c.unequal.Delete(string(kv.Key))
			byTarget[to] = append(byTarget[to], kv)
			if c.Outlasted != nil {
				c.Release(LeaseUse{from, to, kv.Lease})
			}
		}
	}
	return Each(ctx, parallelLists, slices.Collect(maps.Keys(byTarget)), func(ctx context.Context, to Store) error {
		r := Route{From: from, To: to}
		if err := c.admit(ctx, r, byTarget[to]); err != nil {
			return err
		}
		return c.write(ctx, r, byTarget[to])
	})
}

// CheckStill fails if a source has changed since the last CatchUp. Its revision
// alone does not tell, since a striped shard spends revisions on writes that it refuses.
func (c *Copier) CheckStill(ctx context.Context) error {
	return Each(ctx, ParallelCalls, slices.Collect(maps.Keys(c.sources)), func(ctx context.Context, from Store) error {
		now, err := from.Revision(ctx)
		if s := c.sources[from]; err == nil && s.copied < now {
			var latest map[string]KeyValue
			if latest, s.copied, err = s.changes(ctx, now); len(latest) > 0 {
				return fmt.Errorf("%v took a write in spite of its fence", from)
			}
		}
		return err
	})
}
