package state

import "example.com/keyspace.git/internal/wire/shardapi"

// addTold adds TTL leases without deadlines, since the ordering group decides when they end.
// One that is here already keeps its date, by which resetTo finds the keys of an earlier grant.
func (ls *leases) addTold(told []shardapi.LeaseTTL) {
	for _, l := range told {
		if held, ok := ls.get(l.ID); ok {
			l.Granted = held.date
		}
		ls.setTold(l)
	}
}

func (ls *leases) setTold(l shardapi.LeaseTTL) { ls.set(toldLease(l)) }

func toldLease(l shardapi.LeaseTTL) lease {
	return leaseSlot{id: l.ID, ttl: l.TTL, date: l.Granted}.lease()
}

func (ls *leases) dropAt(id, revision int64) {
	ls.remove(id)
	ls.db.DeleteLeased(id, revision)
}

func (ls *leases) resetTo(told []shardapi.LeaseTTL, revision int64) {
	clear(ls.seals)
	exists := make(map[int64]bool, len(told))
	for _, l := range told {
		exists[l.ID] = true
	}
	for _, l := range ls.byID.Items() {
		if !exists[l.id] {
			ls.dropAt(l.id, revision)
		}
	}
	for _, l := range told {
		if held, ok := ls.get(l.ID); ok && held.date < l.Granted {
			ls.db.DeleteLeasedBut(l.ID, revision, func(key []byte) bool { return ls.db.Latest(key).Mod > l.Granted })
		}
		ls.setTold(l)
	}
}
