package state

import (
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// A sealed lease or part takes no put, and a sealed lease lists no new part: see leaseparts.Home.RevokeChecked.

// A seal's number is firstSeal and the time at which it lapses. An earlier release's numbers are lower, so its seals have all lapsed.
const firstSeal = 3 << 61

// sealTime outlasts the Revoke that asked for the seal, and no shard's clock runs fast.
const sealTime = shardapi.ResendWithin + time.Second

// seal returns the number that lifts the seal. That is 0 if there was one already, on which another Revoke may rely.
func (ls *leases) seal(c shardapi.PartChange) (code shardapi.Code, lifter int64) {
	old := ls.seals[c.ID]
	switch l, owned := ls.own(c.ID); {
	case ls.ordering.anyRejoins():
		return shardapi.StripeAway, 0
	case c.Replaces != 0:
		if old == int64(c.Replaces) {
			ls.unseal(c.ID)
		}
		return shardapi.OK, 0
	case c.Shard == "" && (!owned || l.serial != c.Grant), c.Shard != "" && ls.fate(c.ID, c.Number) != shardapi.PartHeld:
		return shardapi.OK, 0 // it takes no put as it is
	}
	if l, _ := ls.find(c.ID); l.closed { // stripes must know a part to keep its seal
		code, _ := ls.renewPart(c)
		if code == shardapi.LeaseSealed {
			return shardapi.LeaseSealed, 0
		}
	}
	number := max(firstSeal+int64(ls.clock+sealTime), old+1)
	if ls.setSeal(c.ID, number); old != 0 {
		return shardapi.OK, 0
	}
	return shardapi.OK, number
}

func (o *ordering) anyRejoins() bool {
	return slices.ContainsFunc(o.ledgers, func(l ledger) bool { return l.rejoins() })
}

// lapsedSeals returns none in a stripe, whose seals are its ordering group's.
func (ls *leases) lapsedSeals() (ids []int64) {
	if len(ls.seals) == 0 || ls.ofStripe || ls.ordering.anyRejoins() {
		return nil
	}
	for id, number := range ls.seals {
		if time.Duration(number-firstSeal) <= ls.clock && !ls.inDoubt(id) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

func (ls *leases) canLiftSeals() bool { return len(ls.lapsedSeals()) > 0 }

func (ls *leases) liftLapsedSeals() {
	for _, id := range ls.lapsedSeals() {
		ls.unseal(id)
	}
}

func (ls *leases) unseal(id int64) {
	if ls.seals[id] != 0 {
		ls.setSeal(id, 0)
	}
}

// setSeal lifts the seal if number is 0. An ordering group tells its stripes.
func (ls *leases) setSeal(id, number int64) {
	if ls.seals[id] = number; number == 0 {
		delete(ls.seals, id)
	}
	ls.tellSeal(id)
}

func (ls *leases) tellSeal(id int64) {
	for i := range ls.ordering.ledgers {
		l := &ls.ordering.ledgers[i]
		if _, neverTold := l.owedLeases[id]; !neverTold || !l.away(ls.clock) { // or else payOwed does
			l.issueSeal(id, ls.sealOf(id))
		}
	}
}

func (l *ledger) issueSeal(id, number int64) {
	l.issue(shardapi.Directive{Kind: shardapi.SealLease, Leases: []shardapi.LeaseTTL{{ID: id, TTL: number}}})
}
