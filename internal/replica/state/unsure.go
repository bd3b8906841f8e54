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

// redateAfter gives the live keys new revisions in place of those after sure, in the same order. The history must have just restarted.
//
// A recovery runs the end of a log that may never have been committed. The lost replicas may then have given the
// same revisions to other writes, and a client that saw one of those must not pass a comparison with it.
func (k *keys) redateAfter(sure int64) {
	var (
		unsure    []etcdwire.KeyValue
		revisions []int64
		reader    mvcc.Reader
	)
	reader.Reset(k.db)
	reader.Scan(shardapi.KeyRange{}, mvcc.At(k.revision), func(v *mvcc.Version) bool {
		if v.Mod > sure && !v.Loaded() {
			unsure, revisions = append(unsure, v.KeyValue()), append(revisions, v.Mod, v.Create())
		}
		return true
	})
	revisions = slices.DeleteFunc(revisions, func(r int64) bool { return r <= sure })
	slices.Sort(revisions)
	revisions, first := slices.Compact(revisions), k.revision+1
	redated := func(revision int64) int64 {
		if i, found := slices.BinarySearch(revisions, revision); found {
			return first + int64(i)
		}
		return revision
	}
	slices.SortStableFunc(unsure, func(a, b etcdwire.KeyValue) int { return cmp.Compare(a.Mod, b.Mod) })
	for _, kv := range unsure {
		kv.Create, kv.Mod = redated(kv.Create), redated(kv.Mod)
		k.db.Write(&kv)
	}
	k.restartAt(k.revision + int64(len(revisions)))
	k.digests.record(k.revision)
}
