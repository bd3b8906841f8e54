package state

import (
	"slices"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// Keys inside a Leaving fence outlast their lease. Another shard may have them already, and will delete them in its own
// order of revisions, so a watcher who heard of it here could list them again there. They go if the fence is lifted.

func (g *guard) sparesAny() bool {
	return slices.ContainsFunc(g.Fences, func(f shardapi.Fence) bool { return f.Level == shardapi.Leaving })
}

func (g *guard) spares(key []byte) bool {
	return slices.ContainsFunc(g.Fences, func(f shardapi.Fence) bool {
		return f.Level == shardapi.Leaving && overlaps(etcdwire.Span{Key: key}, f.Keys)
	})
}

// sparesKeysOf reports whether a lease has ended and left keys, which a new one with its ID would take for its own.
func (s *Store) sparesKeysOf(id int64) bool {
	return s.guard.sparesAny() && s.db.HasKeys(id) && !s.leaseExists(id)
}

// deleteLeased deletes in one revision the keys of a lease that has ended, and returns their number.
func (s *Store) deleteLeased(id int64) (deleted int64) {
	if s.guard.sparesAny() {
		deleted = s.db.DeleteLeasedBut(id, s.revision+1, s.guard.spares)
	} else {
		deleted = s.db.DeleteLeased(id, s.revision+1)
	}
	if deleted > 0 {
		s.advance()
	}
	return deleted
}

// changeFences runs change. If that lifts a fence, it ends any freeze, and deletes the keys that no fence spares any longer.
func (s *Store) changeFences(change func()) {
	before := s.guard.Fences
	if change(); len(s.guard.Fences) >= len(before) {
		return
	}
	s.thaw()
	var ended []int64
	for id := range s.db.Leases {
		if _, ok := s.leases.get(id); !ok {
			ended = append(ended, id)
		}
	}
	slices.Sort(ended)
	for _, id := range ended {
		s.deleteLeased(id)
	}
}
