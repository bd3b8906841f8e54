package state

import (
	"slices"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// This is a shard's side of the rule at shardapi.LeaseSeal.

// changeSeal seals a lease or lifts its seal. For its reply, a sealing returns the seal's number.
func (s *Store) changeSeal(command *shardapi.Command) (code shardapi.Code, number int64) {
	seal, err := shardapi.ParseLeaseSeal(command.Body)
	switch {
	case err != nil || seal.ID == 0:
		return shardapi.Malformed, 0
	case s.guard.frozen() && !s.guard.Loading:
		return shardapi.Fenced, 0
	case command.Op == shardapi.OpLeaseUnseal:
		if s.leases.seals[seal.ID] == seal.Number {
			s.unseal(seal.ID)
		}
		return shardapi.OK, 0
	case slices.ContainsFunc(s.ledgers, func(l ledger) bool { return l.away(s.clock) }):
		return shardapi.StripeAway, 0
	case seal.Shard != "": // a copy that is on record may not have been made yet
		if code := s.adopt(seal.LeaseCopy, seal.LeaseCopy); code != shardapi.OK {
			return code, 0
		}
	default:
		if l, ok := s.leases.get(seal.ID); !ok || l.isCopy() {
			return shardapi.LeaseNotFound, 0
		}
		if s.leases.seals[seal.ID] == 0 { // or else two revokes share one seal
			s.leases.lastSerial++
			seal.Number = int64(s.leases.lastSerial)
		}
	}
	number = max(seal.Number, s.leases.seals[seal.ID])
	s.setSeal(seal.ID, number)
	return shardapi.OK, number
}

func (s *Store) unseal(id int64) {
	if s.leases.seals[id] != 0 {
		s.setSeal(id, 0)
	}
}

// setSeal lifts the seal if number is 0. An ordering group tells its stripes.
func (s *Store) setSeal(id, number int64) {
	if s.leases.seals[id] = number; number == 0 {
		delete(s.leases.seals, id)
	}
	for i := range s.ledgers {
		s.ledgers[i].issue(shardapi.Directive{Kind: shardapi.SealLease, Leases: []shardapi.LeaseTTL{{ID: id, TTL: number}}})
	}
}

func (x *execution) appendSeal(id int64) {
	l, _ := x.store.leases.get(id)
	x.out = codec.AppendBool(codec.AppendInt(x.out, x.store.leases.seals[id]), l.isCopy())
}
