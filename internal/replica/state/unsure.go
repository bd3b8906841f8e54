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
	k.unsure = k.deletedAfter(sure)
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
	k.unsure.First, k.unsure.Last = first, k.revision
	k.digests.record(k.revision)
}

// Unsure says which keys the end of a recovered log has written.
type Unsure struct {
	Epoch   uint64   `json:"epoch"`
	First   int64    `json:"first"` // the live ones have mod_revisions from First through Last
	Last    int64    `json:"last"`
	Deletes int      `json:"deletes"`
	Deleted [][]byte `json:"deleted,omitempty"` // the keys of the first deletes
}

// Unsure tells of the last recovery whose entry this store has run.
func (s *Store) Unsure() Unsure {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.unsure
}

// deletedAfter reads history that has just been given up, and is not yet freed.
func (k *keys) deletedAfter(sure int64) Unsure {
	const mostKeyBytes = 256 << 10
	found, size := Unsure{Epoch: k.epoch}, 0
	var reader mvcc.Reader
	for reader.Reset(k.db); sure < k.revision; {
		sure = reader.Changes([]shardapi.KeyRange{{}}, sure+1, k.revision, func(v *mvcc.Version) bool {
			if v.Deleted() && k.db.Latest(v.Key()) == nil {
				if found.Deletes, size = found.Deletes+1, size+len(v.Key()); size <= mostKeyBytes {
					found.Deleted = append(found.Deleted, slices.Clone(v.Key()))
				}
			}
			return true
		})
	}
	return found
}
