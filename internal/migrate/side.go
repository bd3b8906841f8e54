// Package migrate moves a running cluster's keys from etcd into Keyspace, or back.
//
// Both directions take the same steps. While the source serves, its changes are
// followed and its keys are copied at one revision. The changes are applied, and
// every key is compared at a second revision. Then the source is fenced, the
// last changes are applied, and the keys are counted. Only then does the target
// open, so there are never two stores that take the clients' writes.
//
// All progress is kept in the two stores. A run that is repeated compares again,
// and writes only what differs. One run at a time may work on a pair of stores.
package migrate

import (
	"bytes"
	"context"
	"slices"

	"keyspace/internal/etcdwire"
	"keyspace/internal/shardapi"
)

// A keyValue with no Version is a deletion.
type keyValue = etcdwire.KeyValue

// A part is one ordered store: an etcd cluster or a shard. Its errors name it.
type part interface {
	revision(ctx context.Context) (int64, error)
	count(ctx context.Context, keys shardapi.KeyRange) (int64, error)
	// pages lists a range at a revision, or at 0 as it is now. Each page comes with the range that it covers.
	pages(ctx context.Context, keys shardapi.KeyRange, revision int64, use func(shardapi.KeyRange, []keyValue) error) error
	// follow delivers every change after a revision, until it fails.
	follow(ctx context.Context, after int64, deliver func(changes []keyValue, through int64) error) error
	// write takes at most maxBatchKeys distinct keys, of about maxBatchBytes.
	write(ctx context.Context, batch []keyValue) error
}

// These fit a Txn of an etcd with default settings.
const (
	maxBatchKeys  = etcdwire.MaxTxnOps
	maxBatchBytes = 1 << 20
)

// A side is a set of parts that share out the keys.
type side interface {
	parts() []part
	owner(key []byte) part
	// bounds returns the keys at which holders changes.
	bounds() [][]byte
	// holders returns the parts that share a range which no bound cuts.
	holders(keys shardapi.KeyRange) []part
}

// exportMark is the key that marks an etcd as the target of an unfinished export.
const exportMark = "keyspace_export_key"

// staysBehind reports whether a key describes a store, and so means nothing in another.
func (t *transfer) staysBehind(key []byte) bool {
	return t.cluster.EveryShardKey(key) || string(key) == exportMark
}

// stretches cuts all keys into ranges within which neither side changes hands.
func (t *transfer) stretches() (ranges []shardapi.KeyRange) {
	bounds := slices.Concat([][]byte{{0}}, t.from.bounds(), t.to.bounds())
	for _, key := range append(t.cluster.EveryShardKeys(), exportMark) {
		bounds = append(bounds, []byte(key), []byte(key+"\x00"))
	}
	slices.SortFunc(bounds, bytes.Compare)
	bounds = append(slices.CompactFunc(bounds, bytes.Equal), nil)
	for i, start := range bounds[:len(bounds)-1] {
		if !t.staysBehind(start) {
			ranges = append(ranges, shardapi.KeyRange{Start: start, End: bounds[i+1]})
		}
	}
	return ranges
}

// rangeEnd returns a range's end in etcd's convention.
func rangeEnd(keys shardapi.KeyRange) []byte {
	if len(keys.End) == 0 {
		return []byte{0}
	}
	return keys.End
}

var allKeys = shardapi.KeyRange{Start: []byte{0}}
