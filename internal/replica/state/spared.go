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

// sparesKeysOf reports whether a lease has ended and left keys. A new one with its ID is dated, so as not to take them for its own.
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
	for _, id := range slices.Sorted(s.db.Leases) {
		if l, ok := s.leases.get(id); !ok {
			s.deleteLeased(id)
		} else if spared := s.leases.sparedThrough(l); spared != 0 {
			stays := func(key []byte) bool { return s.guard.spares(key) || s.db.Latest(key).Mod > spared }
			if s.db.DeleteLeasedBut(id, s.revision+1, stays) > 0 {
				s.advance()
			}
		}
	}
}

// sparedThrough returns the revision up to which keys that name a lease are those that an earlier one has left, or 0.
func (ls *leases) sparedThrough(l lease) int64 {
	if ls.shard.ledgers != nil || ls.shard.stripe != nil { // no split takes keys from stripes, which date all leases
		return 0
	}
	return l.date
}

// dateOf returns the date of a lease that begins now.
func (ls *leases) dateOf(id int64) int64 {
	if ls.shard.sparesKeysOf(id) {
		return ls.shard.revision
	}
	return ls.shard.dateOfGrant()
}
