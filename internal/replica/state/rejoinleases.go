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

// unknownSerial is that of a part which only the stripes remembered. It passes for any part with its ID, until its home has been found.
const unknownSerial = math.MaxUint64

// leasesWait reports whether no lease may expire yet. Those in an earlier build's entries did.
func (o *ordering) leasesWait() bool {
	return slices.ContainsFunc(o.ledgers, func(l ledger) bool { return l.orphaned && l.dated })
}

// MayLackLease reports whether a command on leases must wait until an ordering group has heard its stripes. Only a keep-alive of a known lease need not.
func (s *Store) MayLackLease(c *shardapi.Command) bool {
	switch c.Op {
	case shardapi.OpLeaseGrant, shardapi.OpLeaseRevoke, shardapi.OpLeaseKeepAlive,
		shardapi.OpLeaseForget, shardapi.OpPartMake, shardapi.OpPartList, shardapi.OpPartRenew, shardapi.OpPartEnd, shardapi.OpPartsListed, shardapi.OpSeal, shardapi.OpIntend:
	default:
		return false
	}
	id, _ := leaseIDOf(c)
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.ordering.hasOrphans() && (c.Op != shardapi.OpLeaseKeepAlive || !s.leases.exists(id))
}

// learn brings the group's leases up to what its stripes know. To end a lease deletes keys, so that
// takes proof: its judge lacks it, and every stripe that has it stopped before that one did.
func (ls *leases) learn(claimants []*ledger, f fork, now time.Duration) {
	witnesses := slices.DeleteFunc(slices.Clone(claimants), func(l *ledger) bool { return !l.overtaken() })
	if len(witnesses) == 0 {
		return
	}
	judgeOf, lives := judges(witnesses), map[int64]bool{}
	granted := map[int64]shardapi.LeaseTTL{}
	for _, l := range witnesses {
		claim, ended := l.claimed.Claim, map[int64]bool{}
		for _, id := range l.owedEnds {
			ended[id] = true
		}
		for _, held := range claim.Leases {
			if judge := judgeOf(held.ID, held.Granted); judge != nil && l != judge && claim.Revision < judge.claimed.Claim.Informed {
				continue
			}
			if lives[held.ID] = true; !ended[held.ID] && held.Granted >= granted[held.ID].Granted {
				granted[held.ID] = held
			}
		}
	}
	for _, l := range ls.byID.Items() {
		judge := judgeOf(l.id, l.date)
		if judge == nil || lives[l.id] || l.closed {
			continue
		}
		if _, neverTold := judge.owedLeases[l.id]; !neverTold {
			ls.end(l)
			ls.unlist(l.id)
			// Its home may lose the listing too. A part from after the fork may never have opened, and its lease may live.
			if l.home != "" && l.date < f.revision && ls.version >= datesListings {
				ls.noteExpiry(l)
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(granted)) {
		held := granted[id]
		switch known, exists := ls.get(id); {
		case exists && held.Granted <= known.date && (known.date < f.revision || held == known.told()):
			known.date = held.Granted
			ls.set(known)
		case held.TTL == 0:
			ls.set(lease{id: id, serial: unknownSerial, date: held.Granted})
		default:
			ls.lastSerial++
			serial := ls.lastSerial
			ls.unlist(id) // they may be of another grant. Those of this one are found again
			if f.ends[id] && held.Granted <= f.revision {
				serial = cmp.Or(ls.serialOfCopies(id), serial)
			}
			ls.renew(lease{id: id, serial: serial, ttl: held.TTL, date: held.Granted}, now)
		}
	}
}

// judges returns a function that finds the witness which can say whether a lease has ended, or nil.
// That is the best informed one, unless it may have forgotten the lease.
func judges(witnesses []*ledger) func(id, date int64) *ledger {
	best := slices.MaxFunc(witnesses, func(a, b *ledger) int { return cmp.Compare(a.claimed.Claim.Informed, b.claimed.Claim.Informed) })
	byStripe := map[int]*ledger{}
	for _, l := range witnesses {
		byStripe[l.claimed.Stripe] = l
	}
	return func(id, date int64) *ledger {
		if horizon := best.claimed.Horizon; date < horizon.Before {
			return byStripe[horizon.Keeper(id)]
		}
		return best
	}
}

// told returns what stripes are told of a lease. They know a part by its TTL of 0.
func (l lease) told() shardapi.LeaseTTL {
	if l.isPart() {
		l.ttl = 0
	}
	return shardapi.LeaseTTL{ID: l.id, TTL: l.ttl, Granted: l.date}
}

func (ls *leases) told() []shardapi.LeaseTTL {
	all := make([]shardapi.LeaseTTL, 0, ls.byID.Len())
	for l := range ls.byID.Scan {
		if !l.closed {
			all = append(all, l.told())
		}
	}
	return all
}
