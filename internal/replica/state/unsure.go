package state

import (
	"cmp"
	"slices"

	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// redatesUnsure is the cluster version from which a recovery calls redateAfter.
const redatesUnsure version.Number = 10

// redateAfter gives the live keys new mod_revisions in place of those after sure, in the same order. The history must have just restarted.
//
// A recovery runs the end of a log that may never have been committed. The lost replicas may then have given the
// same revisions to other writes, and a client that saw one of those must not pass a comparison with it.
// A create_revision stays, since the write may as well have been acknowledged, and a lock's clients know their places by it.
func (k *keys) redateAfter(sure int64) {
	var (
		unsure    []etcdwire.KeyValue
		revisions []int64
		reader    mvcc.Reader
	)
	reader.Reset(k.db)
	reader.Scan(shardapi.KeyRange{}, mvcc.At(k.revision), func(v *mvcc.Version) bool {
		if v.Mod > sure && !v.Loaded() {
			unsure, revisions = append(unsure, v.KeyValue()), append(revisions, v.Mod)
		}
		return true
	})
	slices.Sort(revisions)
	revisions, first := slices.Compact(revisions), k.revision+1
	slices.SortStableFunc(unsure, func(a, b etcdwire.KeyValue) int { return cmp.Compare(a.Mod, b.Mod) })
	for _, kv := range unsure {
		i, _ := slices.BinarySearch(revisions, kv.Mod)
		kv.Mod = first + int64(i)
		k.db.Write(&kv)
	}
	k.restartAt(k.revision + int64(len(revisions)))
	k.digests.record(k.revision)
}
