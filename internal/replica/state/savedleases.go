package state

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// SavedLeases are what a snapshot says of TTL leases.
type SavedLeases struct {
	leases leases
	clock  time.Duration
	unread bool
}

// NoLeases stands for a snapshot that could not be had.
func NoLeases() *SavedLeases { return &SavedLeases{leases: newLeases(), unread: true} }

// ReadLeases reads a snapshot only as far as its keys.
func ReadLeases(r io.Reader) (*SavedLeases, error) {
	rs := restoration{store: New(), keyless: true}
	rs.blocks.Start(func(*savedBlock) {})
	defer rs.abandon()
	if err := rs.readAll(r); err != nil {
		return nil, fmt.Errorf("read leases: %w", err)
	}
	return &SavedLeases{leases: rs.store.leases, clock: rs.store.clock}, nil
}

func (s *SavedLeases) own(id int64) (lease, bool) {
	l, exists := s.leases.get(id)
	return l, exists && !l.isCopy()
}

func (s *SavedLeases) records(c shardapi.LeaseCopy) bool {
	recorded, _ := s.leases.shared.Get(c)
	return recorded == c
}

// A Lender is a shard's leases before and after another shard was saved, which may have copies of them.
type Lender struct {
	Name          string
	Before, After *SavedLeases
	Seen          []*SavedLeases // at any time during the backup
}

// hasEndedSince reports whether the lender issued a copy's serial between Before and After, and is left with no lease of its ID.
func (l Lender) hasEndedSince(c shardapi.LeaseCopy) bool {
	_, taken := l.After.leases.get(c.ID)
	return !taken && !l.Before.unread && l.Before.leases.lastSerial < c.Serial && c.Serial <= l.After.leases.lastSerial
}

// An EndedLease lived when a shard with its copy was saved, and no longer when its lender was.
type EndedLease struct {
	Lender  string        `json:"lender"`
	ID      int64         `json:"id"`
	Serial  uint64        `json:"serial"`
	TTL     int64         `json:"ttl"`
	Left    time.Duration `json:"left,omitempty"` // 0 for the whole TTL
	Granter int64         `json:"granter,omitempty"`
}

// guessedTTL, in seconds, is for a lease that began and ended unseen. Its key may be a lock, which nobody can take until then.
const guessedTTL = 60

// EndedLeases returns the leases whose copies s, the state of holder, has in vain. The default shard is the last lender.
func (s *SavedLeases) EndedLeases(holder string, lenders []Lender) (ended []EndedLease) {
	for held := range s.leases.byID.Scan {
		c := shardapi.LeaseCopy{ID: held.id, Serial: held.serial, Shard: holder}
		if !held.isCopy() {
			continue
		}
		lender := lenderOf(c, lenders)
		if _, taken := lender.After.leases.get(c.ID); taken {
			continue // the audit ties the copy to that lease
		}
		e := EndedLease{Lender: lender.Name, ID: c.ID, Serial: c.Serial, TTL: guessedTTL}
		for _, seen := range lender.Seen {
			if l, lived := seen.own(c.ID); lived && l.serial == c.Serial {
				e.TTL, e.Granter = l.ttl, l.granter
			}
		}
		if l, lived := lender.Before.own(c.ID); lived && (l.serial == c.Serial || lender.Before.records(c)) {
			e.Serial, e.TTL, e.Left, e.Granter = l.serial, l.ttl, max(l.deadline-lender.Before.clock, 1), l.granter
		} else if lender.Before.records(c) {
			continue // it had ended, and its keys were about to go
		}
		ended = append(ended, e)
	}
	return ended
}

// lenderOf goes by the best sign that there is, since several lenders may have leases with one ID.
func lenderOf(c shardapi.LeaseCopy, lenders []Lender) Lender {
	last := lenders[len(lenders)-1]
	hasGranted := func(s *SavedLeases) bool {
		l, exists := s.own(c.ID)
		return exists && l.serial == c.Serial
	}
	for _, isIt := range []func(Lender) bool{
		func(l Lender) bool { return l.After.records(c) },
		func(l Lender) bool { return l.Before.records(c) },
		func(l Lender) bool {
			return hasGranted(l.After) || hasGranted(l.Before) || slices.ContainsFunc(l.Seen, hasGranted)
		},
		func(l Lender) bool { return l.Name == last.Name && shardapi.IsDefaultShardsID(c.ID) }, // unless it was imported
		func(l Lender) bool { return l.hasEndedSince(c) },
		func(l Lender) bool { _, exists := l.After.own(c.ID); return exists },
	} {
		if i := slices.IndexFunc(lenders, isIt); i >= 0 {
			return lenders[i]
		}
	}
	return last
}

// Revive gives ended leases back to their lender's store, which has been restored only to be saved again.
func (s *Store) Revive(ended []EndedLease) {
	s.leases.began = nil
	for _, e := range ended {
		l, known := s.leases.get(e.ID) // from another holder
		if !known {
			if e.Serial == unknownSerial {
				e.Serial = s.leases.lastSerial + 1
			}
			l = lease{id: e.ID, serial: e.Serial, granter: e.Granter}
			s.leases.lastSerial = max(s.leases.lastSerial, e.Serial)
		}
		left := cmp.Or(e.Left, time.Duration(e.TTL)*time.Second)
		l.ttl, l.deadline = max(l.ttl, e.TTL), max(l.deadline, s.clock+min(left, math.MaxInt64-s.clock))
		s.leases.set(l)
	}
}
