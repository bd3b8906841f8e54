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
	revision  int64  // 0 before that
	lease     int64
	written   int64 // in Unix nanoseconds
}

// recentKeys are those that a Flood may update. A key is out of it while its update is in flight.
type recentKeys struct {
	mu   sync.Mutex
	keys []floodKey
}

func (r *recentKeys) put(key floodKey) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.keys) < recentLimit {
		r.keys = append(r.keys, key)
	} else {
		r.keys[key.revision%recentLimit] = key
	}
}

// take removes a key at random. It drops one that might expire before an update arrives.
func (r *recentKeys) take(random *rand.Rand, now time.Time, ttl time.Duration) (floodKey, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.keys) == 0 {
		return floodKey{}, false
	}
	i, last := random.IntN(len(r.keys)), len(r.keys)-1
	key := r.keys[i]
	r.keys[i], r.keys = r.keys[last], r.keys[:last]
	if ttl > 0 && now.UnixNano()-key.written > int64(ttl/4) {
		return floodKey{}, false
	}
	return key, true
}

// seenKeys counts the keys that exist, by a watch's events.
type seenKeys struct {
	mu             sync.Mutex
	keys, revision int64
	lists          int
}

func (s *seenKeys) add(c *client.Change) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.revision = c.KV.Mod; c.Deleted {
		s.keys--
	} else if c.KV.Version == 1 {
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
