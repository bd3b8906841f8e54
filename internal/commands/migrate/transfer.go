package migrate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// each calls do for every item, many at a time, and stops at the first error.
func each[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	return livecopy.Each(ctx, livecopy.ParallelCalls, items, do)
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

// sayTo returns what prints a report as a sentence.
func sayTo(progress io.Writer) func(format string, args ...any) {
	return func(format string, args ...any) {
		text := fmt.Sprintf(format, args...)
		fmt.Fprintf(progress, "%s%s.\n", strings.ToUpper(text[:1]), text[1:])
	}
}

// A transfer is a copy of all of one side's keys to another.
type transfer struct {
	livecopy.Copier
	cluster  *topology.Cluster
	from, to side
}

// newTransfer leaves Hold for the caller to set.
func newTransfer(cluster *topology.Cluster, from, to side, same func(a, b *keyValue) bool, progress io.Writer) *transfer {
	t := &transfer{cluster: cluster, from: from, to: to}
	t.Same, t.Say = same, sayTo(progress)
	t.Owners = func(key []byte) (livecopy.Store, livecopy.Store) {
		if t.staysBehind(key) {
			return nil, nil
		}
		return from.owner(key), to.owner(key)
	}
	for _, keys := range t.stretches() {
		t.Routes = append(t.Routes, livecopy.Route{From: from.owner(keys.Start), To: to.owner(keys.Start), Keys: keys})
	}
	return t
}

// verifyFrozen checks that the fenced sources stand where the copy does, with as many keys, and returns that number.
func (t *transfer) verifyFrozen(ctx context.Context) (int64, error) {
	var total atomic.Int64
	err := each(ctx, t.stretches(), func(ctx context.Context, keys shardapi.KeyRange) error {
		var counts [2]int64
		for i, s := range []side{t.from, t.to} {
			n, err := s.owner(keys.Start).count(ctx, keys)
			if counts[i] = n; err != nil {
				return err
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
	return total.Load(), t.CheckStill(ctx)
}
