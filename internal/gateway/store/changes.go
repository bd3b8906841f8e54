package store

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/etcdwire"
)

// Changes are what has become of the keys under a prefix since some revision. A deletion shows only in the Count.
type Changes struct {
	Revision int64           // at which they were read
	Count    int             // of all the keys at that revision
	Written  map[string]Copy // by the rest of their keys, after the prefix
}

// Whole reports whether every key is among those that were written.
func (c Changes) Whole() bool { return len(c.Written) == c.Count }

// Changes makes a linearizable read of the keys that were written after a revision, or of all for 0.
//
// A restore or a recovery can put an older value back, with its older revision. It also ends the shard's history.
// So if the given revision can no longer be read, this returns all the keys.
func (s *Shard) Changes(ctx context.Context, prefix string, since int64) (Changes, error) {
	const countField = 4
	reply, err := s.await(ctx, pb.KV_Range_FullMethodName, etcdwire.EncodeRange(etcdwire.Op{Key: []byte(prefix), End: etcdwire.PrefixEnd(prefix), MinMod: since + 1}))
	if err != nil {
		return Changes{}, err
	}
	kvs, err := etcdwire.ParseKeyValues(reply)
	count, _ := etcdwire.Int(reply, countField) // which is left out when it is 0
	changes := Changes{Revision: revisionOf(reply), Count: int(count), Written: make(map[string]Copy, len(kvs))}
	if err != nil || changes.Revision <= 0 {
		return Changes{}, etcdwire.ErrMalformed
	}
	for _, kv := range kvs {
		changes.Written[string(kv.Key[len(prefix):])] = Copy{kv.Value, kv.Mod}
	}
	if changes.Whole() || changes.Revision == since {
		return changes, nil
	}
	_, err = s.await(ctx, pb.KV_Range_FullMethodName, etcdwire.EncodeRange(etcdwire.Op{Key: []byte(prefix), Revision: since}))
	if err != nil && since > 0 {
		return s.Changes(ctx, prefix, 0)
	}
	return changes, err
}

// Revision makes a linearizable read, and returns the revision of the shard that owns a key.
func (s *Shard) Revision(ctx context.Context, key string) (int64, error) {
	reply, err := s.await(ctx, pb.KV_Range_FullMethodName, rangeOf(key, false))
	if err == nil && revisionOf(reply) <= 0 {
		err = etcdwire.ErrMalformed
	}
	return revisionOf(reply), err
}
