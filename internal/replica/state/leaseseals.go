package state

import (
	"bytes"
	"slices"
	"sort"
	"time"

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
	case !seal.Former && s.guard.Advisories.Has(shardapi.CorruptAlarm): // the copy could not be ended
		return shardapi.AlarmedCorrupt, 0
	case slices.ContainsFunc(s.ledgers, func(l ledger) bool { return l.rejoins() || seal.Former && l.away(s.clock) }):
		return shardapi.StripeAway, 0 // one that rejoins drops its seals. Any other hears of this before it answers a linearizable read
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
	before := s.leases.seals[id]
	if s.leases.seals[id] = number; number == 0 {
		delete(s.leases.seals, id)
	} else if l, ok := s.leases.get(id); ok && l.isCopy() && number != before && s.leases.sealClock != nil {
		s.leases.young = append(s.leases.stillYoung(s.leases.young), youngSeal{id, number, s.leases.sealClock()})
	}
	for i := range s.ledgers {
		l := &s.ledgers[i]
		if _, neverTold := l.owedLeases[id]; !neverTold || !l.away(s.clock) { // or else payOwed does
			l.issueSeal(id, number)
		}
	}
}

func (l *ledger) issueSeal(id, number int64) {
	l.issue(shardapi.Directive{Kind: shardapi.SealLease, Leases: []shardapi.LeaseTTL{{ID: id, TTL: number}}})
}

// A youngSeal says when this replica saw a copy sealed. It only makes reads wait, and is no part of the replicated state.
type youngSeal struct {
	id, number int64
	at         time.Duration
}

// TimeSealsBy gives a store that is not yet in use the clock by which seals grow old. Without one, none is young.
func (s *Store) TimeSealsBy(clock func() time.Duration) { s.leases.sealClock = clock }

// stillYoung cuts off the front of a list the seals that have gone or grown old.
func (ls *leases) stillYoung(list []youngSeal) []youngSeal {
	for len(list) > 0 && (ls.seals[list[0].id] != list[0].number || ls.sealClock()-list[0].at >= shardapi.SealYouth) {
		list = list[1:]
	}
	return list
}

// YoungSeals returns nil if no copy's seal is in its SealYouth. Otherwise it returns a test of whether any of those still is.
func (s *Store) YoungSeals() (remain func() bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.closed || len(s.leases.seals) == 0 {
		return nil
	}
	young := s.leases.stillYoung(s.leases.young)
	if len(young) == 0 {
		return nil
	}
	return func() bool {
		s.mu.RLock()
		defer s.mu.RUnlock()
		young = s.leases.stillYoung(young)
		return len(young) > 0
	}
}

func (x *execution) listSealedCopies() {
	for id, number := range x.store.leases.seals {
		if l, ok := x.store.leases.get(id); ok && l.isCopy() {
			x.out = codec.AppendInt(codec.AppendUint(codec.AppendInt(x.out, id), l.serial), number)
		}
	}
}

func (x *execution) appendSeal(id int64) {
	l, _ := x.store.leases.get(id)
	x.out = codec.AppendBool(codec.AppendInt(x.out, x.store.leases.seals[id]), l.isCopy())
}

// meets reports whether a lease meets the condition of a revoke.
func (ls *leases) meets(id, condition int64) bool {
	if condition == shardapi.NoCopies {
		return len(ls.copiesOf(id)) == 0
	}
	return condition == 0 || condition == ls.seals[id]
}

// SealsOn returns the ID and the seal's number of each sealed copy that has one of a ReadRequest's Keys,
// or is past its SealYouth. It stops once it has over MostSeals.
func (s *Store) SealsOn(keys []byte) (seals []byte) {
	if len(keys) == 0 {
		return nil
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.closed || len(s.leases.seals) == 0 {
		return nil
	}
	covers, young, found := coverOf(keys), map[int64]int64{}, 0
	for _, seal := range s.leases.stillYoung(s.leases.young) {
		young[seal.id] = seal.number
	}
	for id, number := range s.leases.seals {
		if l, _ := s.leases.get(id); l.isCopy() && (young[id] != number || s.db.HasKeyThat(id, covers)) {
			seals = codec.AppendInt(codec.AppendInt(seals, id), number)
			if found++; found > shardapi.MostSeals {
				break
			}
		}
	}
	return seals
}

// coverOf returns a test of whether a key is in a run of KeyRanges. A Txn can have thousands, so it is a search.
func coverOf(run []byte) func(key []byte) bool {
	var ranges []shardapi.KeyRange
	for r := codec.NewReader(run); r.Len() > 0 && r.Err() == nil; {
		ranges = append(ranges, shardapi.ReadKeyRange(&r))
	}
	slices.SortFunc(ranges, func(a, b shardapi.KeyRange) int { return bytes.Compare(a.Start, b.Start) })
	for i := 1; i < len(ranges); i++ { // so that the last to start by a key reaches furthest
		if before := ranges[i-1].End; len(ranges[i].End) > 0 && (len(before) == 0 || bytes.Compare(before, ranges[i].End) > 0) {
			ranges[i].End = before
		}
	}
	return func(key []byte) bool {
		started := sort.Search(len(ranges), func(i int) bool { return bytes.Compare(ranges[i].Start, key) > 0 })
		return started > 0 && (len(ranges[started-1].End) == 0 || bytes.Compare(key, ranges[started-1].End) < 0)
	}
}
