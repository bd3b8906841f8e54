package state

import (
	"cmp"
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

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
// A comparison with it is refused instead.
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
	k.noteUnsureCreates(createsAfter(sure, unsure))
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

// createsAfter returns the span of those of the keys' create_revisions that are after sure, if there are any.
func createsAfter(sure int64, kvs []etcdwire.KeyValue) shardapi.UnsureCreates {
	span := shardapi.RevisionSpan{First: math.MaxInt64}
	for _, kv := range kvs {
		if kv.Create > sure {
			span.First, span.Last = min(span.First, kv.Create), max(span.Last, kv.Create)
		}
	}
	if span.Last == 0 {
		return nil
	}
	return shardapi.UnsureCreates{span}
}

func (k *keys) noteUnsureCreates(spans shardapi.UnsureCreates) {
	if k.version >= keepsUnsureCreates {
		k.unsureCreates = k.unsureCreates.With(spans)
	}
}

// comparesUnsureCreate reports whether a Txn compares an unsure create_revision with a key that has one. Its client
// may mean a lost key of that name. Once the key has been deleted or created anew, the answer is sure again.
func (x *execution) comparesUnsureCreate(txn *etcdwire.Op) (unsure bool) {
	for i := txn.FirstCompare; i < txn.EndCompare && len(x.store.unsureCreates) > 0 && !unsure; i++ {
		c := &x.request.Compares[i]
		unsure = c.Target == pb.Compare_CREATE && x.store.unsureCreates.Has(c.Number) && x.meetsUnsureCreate(c)
	}
	return unsure
}

// meetsUnsureCreate reports whether one of a compare's keys has an unsure create_revision.
func (x *execution) meetsUnsureCreate(c *etcdwire.Compare) (unsure bool) {
	if spans := x.store.unsureCreates; len(spans) > 0 {
		x.scan(c.Key, c.End, mvcc.At(x.revision), func(v *mvcc.Version) bool {
			unsure = spans.Has(v.Create())
			return !unsure
		})
	}
	return unsure
}

// boundsCreate reports whether a compare puts a bound on create_revisions, and so asks more than whether its keys exist.
func boundsCreate(c etcdwire.Compare) bool {
	return c.Target == pb.Compare_CREATE && (c.Result == pb.Compare_GREATER && c.Number > 0 || c.Result == pb.Compare_LESS && c.Number > 1)
}

// boundsUnsureCreate is comparesUnsureCreate for the bounds in any of a request's branches. However wide they are,
// their client may know that only its own key, which was lost, was created between them.
func (x *execution) boundsUnsureCreate(compares []etcdwire.Compare) bool {
	return slices.ContainsFunc(compares, func(c etcdwire.Compare) bool { return boundsCreate(c) && x.meetsUnsureCreate(&c) })
}

// BoundsUnsureCreate reports whether a leader must refuse a write, since entries run without that rule.
// It need not wait for earlier writes, since none gives a key an unsure create_revision.
func (s *Store) BoundsUnsureCreate(r *etcdwire.Request) bool {
	if !slices.ContainsFunc(r.Compares, boundsCreate) {
		return false // without the lock
	}
	x := s.beginRead(nil)
	defer x.endRead()
	return !s.closed && x.boundsUnsureCreate(r.Compares)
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
