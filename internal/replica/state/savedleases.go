package state

import (
	"fmt"
	"io"
	"slices"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// SavedLeases are what a snapshot says of TTL leases.
type SavedLeases struct {
	leases  leases
	epoch   uint64
	striped bool
}

// ReadLeases reads a snapshot only as far as its keys.
func ReadLeases(r io.Reader) (*SavedLeases, error) {
	rs := restoration{store: New(), keyless: true}
	rs.blocks.Start(func(*savedBlock) {})
	defer rs.abandon()
	if err := rs.readAll(r); err != nil {
		return nil, fmt.Errorf("restore state: %w", err)
	}
	return &SavedLeases{rs.store.leases, rs.store.epoch, rs.store.ledgers != nil}, nil
}

// HoldsCopies reports whether any lease is the copy of another shard's.
func (s *SavedLeases) HoldsCopies() bool { return s.leases.byID.Len() > s.leases.byDeadline.Len() }

func (s *SavedLeases) awaitsAudit(holder string) bool {
	return s.epoch != 0 && !slices.Contains(s.leases.audited, holder)
}

// EndedCopies returns the IDs of those copies in s, the state of holder, that have ended and that an audit would give to another lease.
// It takes the states of all the holder's lenders, each saved after s. A lender records a copy from before it is made until it has ended,
// so one that none has on record has ended in between. That is no proof if any of these shards was waiting for an audit of the holder.
func (s *SavedLeases) EndedCopies(holder string, lenders []*SavedLeases) (ids []int64) {
	if s.awaitsAudit(holder) || slices.ContainsFunc(lenders, func(l *SavedLeases) bool { return l.awaitsAudit(holder) }) {
		return nil
	}
	for l := range s.leases.byID.Scan {
		c := shardapi.LeaseCopy{ID: l.id, Serial: l.serial, Shard: holder}
		mayRecord := func(lender *SavedLeases) bool { return lender.mayRecord(c) }
		hasID := func(lender *SavedLeases) bool {
			other, exists := lender.leases.get(c.ID)
			return exists && !other.isCopy()
		}
		if l.isCopy() && !slices.ContainsFunc(lenders, mayRecord) && slices.ContainsFunc(lenders, hasID) {
			ids = append(ids, l.id)
		}
	}
	return ids
}

// mayRecord reports whether c is on record, or a copy to which an audit may have given its keys since c was saved.
// That is a copy of an earlier grant, which a recovery brought back, or of any that an ordering group learnt from its stripes.
func (s *SavedLeases) mayRecord(c shardapi.LeaseCopy) bool {
	recorded, known := s.leases.shared.Get(c)
	return known && (recorded == c || s.epoch != 0 && (recorded.Serial < c.Serial || s.striped))
}

// DropCopies deletes copies and their keys from a whole shard's store that has been restored only to be saved again.
func (s *Store) DropCopies(ids []int64) {
	_ = s.change(func() { // it is not closed
		for _, id := range ids {
			if l, ok := s.leases.get(id); ok && l.isCopy() {
				s.endLease(l)
			}
		}
	})
}
