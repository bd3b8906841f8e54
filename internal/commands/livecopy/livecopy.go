// Package livecopy copies keys from stores that are in use to stores that are not yet. An import, an export and a split all use it.
//
// It follows the source's changes, copies the keys as it finds them, applies those changes, and compares every key.
// It reads no old revision, so a pass may outlast the source's history. Its caller then fences the source, has the last changes applied, and opens the target.
// It keeps no record of its own: a copy that is repeated compares again, and writes only what differs.
package livecopy

import (
	"bytes"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A KeyValue with no Version is a deletion.
type KeyValue = etcdwire.KeyValue

// A Store is one order of revisions: an etcd cluster or a shard. Its errors name it.
type Store interface {
	Revision(ctx context.Context) (int64, error)
	// Pages lists a range, each page as it is when it is read. Each page comes with the range that it covers.
	Pages(ctx context.Context, keys shardapi.KeyRange, use func(shardapi.KeyRange, []KeyValue) error) error
	// Follow returns the source of the changes after a revision. It works in
	// the background until ctx ends, and may call fail if it cannot go on.
	Follow(ctx context.Context, after int64, fail func(error)) Changes
	// Write takes at most MaxBatchKeys distinct keys, of about MaxBatchBytes.
	Write(ctx context.Context, batch []KeyValue) error
}

// Changes returns the latest state of each key that has changed since its last call, and the revision that
// this brings a copy to. That may be past wanted.
type Changes func(ctx context.Context, wanted int64) (latest map[string]KeyValue, through int64, err error)

// These fit a Txn of an etcd with default settings.
const (
	MaxBatchKeys  = etcdwire.MaxTxnOps
	MaxBatchBytes = 1 << 20
)

// How much runs at once.
const (
	parallelLists  = 4
	parallelWrites = 8
	ParallelCalls  = 64 // small ones
)

var (
	// ErrOvertaken is returned when a source no longer has the changes that are being followed.
	ErrOvertaken = errors.New("it was compacted past the changes that were being followed: repeat the command, which keeps what has been copied")
	// ErrNoLease is returned for a TTL lease that has ended.
	ErrNoLease = errors.New("the lease has ended")
	// ErrOutpaced is returned when rounds of catching up do not get short.
	ErrOutpaced = errors.New("the source changes faster than the copy can follow")
)

// SameContent reports whether two keys have the same value and lease.
func SameContent(a, b *KeyValue) bool { return bytes.Equal(a.Value, b.Value) && a.Lease == b.Lease }

// SameInAll also wants the same revisions and version.
func SameInAll(a, b *KeyValue) bool {
	return SameContent(a, b) && a.Create == b.Create && a.Mod == b.Mod && a.Version == b.Version
}

// Each calls do for every item, up to limit at a time, and stops at the first error.
func Each[T any](ctx context.Context, limit int, items []T, do func(context.Context, T) error) error {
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

// RangeEnd returns a range's end in etcd's convention.
func RangeEnd(keys shardapi.KeyRange) []byte {
	if len(keys.End) == 0 {
		return []byte{0}
	}
	return keys.End
}
