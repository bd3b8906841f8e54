// Package migrate moves a running cluster's keys from etcd into Keyspace, or back.
//
// Both directions take the same steps. While the source serves, livecopy copies and
// compares its keys. Then the source is fenced, the last changes are applied, and the keys
// are counted. Only then does the target open, so there are never two stores that take
// the clients' writes. An export to a snapshot file has no live copy: it reads the cluster behind the fence.
//
// All progress is kept in the two stores. Each run supersedes the earlier ones there, and its writes hold only until the next does so.
package migrate

import (
	"bytes"
	"context"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/wire/shardapi"
)

type keyValue = livecopy.KeyValue

// A part is an etcd cluster or a shard.
type part interface {
	livecopy.Store
	count(ctx context.Context, keys shardapi.KeyRange) (int64, error)
}

// A side is a set of parts that share out the keys.
type side interface {
	owner(key []byte) part
	// bounds returns the keys at which the owner changes.
	bounds() [][]byte
}

const (
	// exportMark is the key that marks an etcd as the target of an unfinished export.
	exportMark = "keyspace_export_key"
	// revokesKey stands while that export has had no answer to a revoke.
	revokesKey = "keyspace_export_revokes"
	// grantsKey stands while it has had none to a grant.
	grantsKey = "keyspace_export_grants"
)

// storesOwnKeys describe a store, and so mean nothing in another.
var storesOwnKeys = []string{topology.CompactionKey, exportMark, revokesKey, grantsKey}

func (t *transfer) staysBehind(key []byte) bool { return slices.Contains(storesOwnKeys, string(key)) }

// stretches cuts all keys into ranges within which neither side changes hands.
func (t *transfer) stretches() (ranges []shardapi.KeyRange) {
	bounds := slices.Concat([][]byte{{0}}, t.from.bounds(), t.to.bounds())
	for _, key := range storesOwnKeys {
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

var allKeys = shardapi.KeyRange{Start: []byte{0}}
