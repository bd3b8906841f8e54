package actor

import (
	"math/rand/v2"
	"sync"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/client"
)

// recentLimit is a few seconds of a full flood.
const recentLimit = 1 << 18

// A floodKey is one of a Flood's keys, as its last write left it.
type floodKey struct {
	namespace int
	number    uint64 // the sequence of its create
	sequence  uint64 // of its last write
	revision  int64  // 0 before its create
	lease     int64
	written   int64 // in Unix nanoseconds
	rank      int32 // its place in recentKeys, from 1; 0 if it has none
}

// numbered gives a key that is yet to be created the number of the write that creates it.
func (k floodKey) numbered(sequence uint64) floodKey {
	if k.revision == 0 {
		k.number = sequence
	}
	return k
}

// recentKeys are those that a Flood may update. A key that is taken keeps
// its rank, and is not taken again until it has been put back.
type recentKeys struct {
	mu     sync.Mutex
	keys   []floodKey // by rank
	free   []int32    // the ranks whose keys may be taken
	freeAt []int32    // by rank: its index in free, or -1
	vacant []int32    // the ranks whose keys were dropped
}

// put adds a new key, if need be in place of another, or gives back one that was taken.
func (r *recentKeys) put(key floodKey) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch last := len(r.vacant) - 1; {
	case key.rank != 0:
	case last >= 0:
		key.rank, r.vacant = r.vacant[last], r.vacant[:last]
	case len(r.free) < recentLimit:
		r.keys, r.freeAt = append(r.keys, key), append(r.freeAt, -1)
		key.rank = int32(len(r.keys))
	default:
		key.rank = r.takeFree(int32(key.revision % recentLimit)).rank
	}
	r.keys[key.rank-1], r.freeAt[key.rank-1], r.free = key, int32(len(r.free)), append(r.free, key.rank)
}

// drop gives up a key that was taken.
func (r *recentKeys) drop(key floodKey) {
	if key.rank == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.vacant = append(r.vacant, key.rank)
}

// take draws a key, and drops on the way any that might expire before an update arrives.
// An uneven draw falls on the first thousandth of the ranks one time in ten, and on the first eighth
// half of the time. If that key is taken already, any other will do.
func (r *recentKeys) take(random *rand.Rand, uneven bool, now time.Time, ttl time.Duration) (floodKey, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.free) > 0 {
		i := int32(-1)
		if uneven {
			u := random.Float64()
			i = r.freeAt[int(u*u*u*float64(len(r.keys)))]
		}
		if i < 0 {
			i = int32(random.IntN(len(r.free)))
		}
		key := r.takeFree(i)
		if ttl == 0 || now.UnixNano()-key.written <= int64(ttl/4) {
			return key, true
		}
		r.vacant = append(r.vacant, key.rank)
	}
	return floodKey{}, false
}

func (r *recentKeys) takeFree(i int32) floodKey {
	rank, last := r.free[i], r.free[len(r.free)-1]
	r.free[i], r.freeAt[last-1] = last, i
	r.free, r.freeAt[rank-1] = r.free[:len(r.free)-1], -1
	return r.keys[rank-1]
}

// seenKeys counts the keys that exist, by a watch's events.
type seenKeys struct {
	versions bool // a key counts once for each write of it

	mu             sync.Mutex
	keys, revision int64
	lists          int
}

func (s *seenKeys) add(c *client.Change) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch s.revision = c.KV.Mod; {
	case c.Deleted && s.versions:
		s.keys -= c.Prev.Version
	case c.Deleted:
		s.keys--
	case c.KV.Version == 1 || s.versions:
		s.keys++
	}
}

// skip notes that the watch begins, or begins again, from the present.
func (s *seenKeys) skip() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lists++
}

// at returns the count and its revision, for a watch that has reached another. It is whole unless the watch has skipped some events.
func (s *seenKeys) at(reached int64) (keys, revision int64, whole bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.keys, max(s.revision, reached), s.lists == 1
}
