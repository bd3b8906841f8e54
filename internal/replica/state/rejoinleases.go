package state

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// A recovered ordering group may have missed grants, ends and keep-alives, and may have some that were never committed.
// So it ends no lease until it has heard all its stripes, and then gives each lease its whole TTL.

// unknownSerial is that of a copy which only the stripes remembered. It passes for any grant with its ID, until an audit has the true one.
const unknownSerial = math.MaxUint64

// leasesWait reports whether no lease may expire yet. Those in an earlier build's entries did.
func (s *Store) leasesWait() bool {
	return slices.ContainsFunc(s.ledgers, func(l ledger) bool { return l.orphaned && l.dated })
}

// MayLackLease reports whether a command on leases must wait until an ordering group has heard its stripes. Only a keep-alive of a known lease need not.
func (s *Store) MayLackLease(c *shardapi.Command) bool {
	switch c.Op {
	case shardapi.OpLeaseGrant, shardapi.OpLeaseRevoke, shardapi.OpLeaseKeepAlive,
		shardapi.OpLeaseShare, shardapi.OpLeaseReshare, shardapi.OpLeaseAdopt, shardapi.OpLeaseEndCopy, shardapi.OpLeaseRecord, shardapi.OpLeaseUnseal:
	default:
		return false
	}
	id, _ := leaseIDOf(c)
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.hasOrphans() && (c.Op != shardapi.OpLeaseKeepAlive || !s.leaseExists(id))
}

// learnLeases brings the group's leases up to what its stripes know. To end a lease deletes keys, so that
// takes proof: the best informed stripe lacks it, and every stripe that has it stopped before that one did.
func (s *Store) learnLeases(claimants []*ledger, f fork, now time.Duration) {
	witnesses := slices.DeleteFunc(slices.Clone(claimants), func(l *ledger) bool { return !l.overtaken() })
	if len(witnesses) == 0 {
		return
	}
	best := slices.MaxFunc(witnesses, func(a, b *ledger) int { return cmp.Compare(a.claimed.Claim.Informed, b.claimed.Claim.Informed) })
	lives := map[int64]bool{}
	for id := range best.owedLeases {
		lives[id] = true
	}
	granted := map[int64]shardapi.LeaseTTL{}
	for _, l := range witnesses {
		claim, ended := l.claimed.Claim, map[int64]bool{}
		for _, id := range l.owedEnds {
			ended[id] = true
		}
		for _, held := range claim.Leases {
			if l != best && claim.Revision < best.claimed.Claim.Informed {
				break
			}
			if lives[held.ID] = true; !ended[held.ID] && held.Granted >= granted[held.ID].Granted {
				granted[held.ID] = held
			}
		}
	}
	for _, l := range s.leases.byID.Items() {
		if !lives[l.id] {
			s.endLease(l)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(granted)) {
		held := granted[id]
		switch known, exists := s.leases.get(id); {
		case exists && held.Granted <= known.date && (known.date < f.revision || held == known.told()):
			known.date = held.Granted
			s.leases.set(known)
		case held.TTL == 0:
			s.leases.set(lease{id: id, serial: unknownSerial, date: held.Granted})
		default:
			s.leases.lastSerial++
			serial := s.leases.lastSerial
			if f.ends[id] && held.Granted <= f.revision {
				serial = cmp.Or(s.leases.reclaimCopies(id), serial)
			}
			s.leases.renew(lease{id: id, serial: serial, ttl: held.TTL, date: held.Granted}, now)
		}
	}
}

// reclaimCopies takes back the end of a lease's copies, and returns the serial that they have, or 0 if there are none.
func (cr *copyRecords) reclaimCopies(id int64) (serial uint64) {
	for _, c := range cr.copiesOf(id) {
		cr.orphans.Delete(c)
		serial = min(cmp.Or(serial, c.Serial), c.Serial)
	}
	return serial
}

// renewLeases starts each lease's TTL anew. With keepLonger it leaves one that has more left, as after an import.
func (s *Store) renewLeases(now time.Duration, keepLonger bool) {
	for _, l := range s.leases.byDeadline.Items() {
		if !keepLonger || l.deadline-now < time.Duration(l.ttl)*time.Second {
			s.leases.renew(l, now)
		}
	}
}
