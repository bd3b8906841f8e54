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
func (ls *leases) sparesKeysOf(id int64) bool {
	return ls.guard.sparesAny() && ls.db.HasKeys(id) && !ls.exists(id)
}

// deleteKeysOf deletes in one revision the keys of a lease that has ended, and returns their number.
func (ls *leases) deleteKeysOf(id int64) (deleted int64) {
	if ls.guard.sparesAny() {
		deleted = ls.db.DeleteLeasedBut(id, ls.revision+1, ls.guard.spares)
	} else {
		deleted = ls.db.DeleteLeased(id, ls.revision+1)
	}
	if deleted > 0 {
		ls.advance()
	}
	return deleted
}

// changeFences runs change. If that lifts a fence, it ends any freeze, and deletes the keys that no fence spares any longer.
func (m *moves) changeFences(change func()) {
	before := m.guard.Fences
	if change(); len(m.guard.Fences) >= len(before) {
		return
	}
	m.thaw()
	for _, id := range slices.Sorted(m.db.Leases) {
		if l, ok := m.leases.get(id); !ok {
			m.leases.deleteKeysOf(id)
		} else if spared := m.leases.sparedThrough(l); spared != 0 {
			stays := func(key []byte) bool { return m.guard.spares(key) || m.db.Latest(key).Mod > spared }
			if m.db.DeleteLeasedBut(id, m.revision+1, stays) > 0 {
				m.advance()
			}
		}
	}
}

// sparedThrough returns the revision up to which keys that name a lease are those that an earlier one has left, or 0.
func (ls *leases) sparedThrough(l lease) int64 {
	if ls.ordering.ledgers != nil || ls.ofStripe { // no split takes keys from stripes, which date all leases
		return 0
	}
	return l.date
}

// dateOf returns the date of a lease that begins now.
func (ls *leases) dateOf(id int64) int64 {
	if ls.sparesKeysOf(id) {
		return ls.revision
	}
	return ls.ordering.dateOfGrant()
}
