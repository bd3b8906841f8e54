package state

import (
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A Moment is all of a shard at one revision that its keys' changes do not show.
type Moment struct {
	Revision   int64
	Epoch      uint64
	Clock      time.Duration
	LastSerial uint64
	Gates      shardapi.MoveState
	Owned      string   // an encoded shardapi.Ownership, if it has one
	Leases     []string // a snapshot's records of them, in no order
}

// Moment returns the store's present one.
func (s *Store) Moment() Moment {
	s.mu.Lock()
	m := Moment{Revision: s.revision, Epoch: s.epoch, Clock: s.clock, LastSerial: s.leases.lastSerial, Gates: s.moves.guard.MoveState}
	if owned := s.moves.guard.owned; owned != nil {
		m.Owned = string(owned.Append(nil))
	}
	tables := s.leases.clone()
	s.mu.Unlock()
	out := blockWriter{w: (*recordList)(&m.Leases), block: make([]byte, blockLengthBytes), singly: true}
	tables.write(&out)
	out.flush()
	return m
}

// A recordList takes blocks of one record each.
type recordList []string

func (l *recordList) Write(block []byte) (int, error) {
	*l = append(*l, string(block[blockLengthBytes:]))
	return len(block), nil
}

// AppendAfter appends the moment's encoding to b, with only the leases in which it differs from an earlier one. That may be the zero Moment.
func (m Moment) AppendAfter(b []byte, earlier Moment) []byte {
	b = codec.AppendUint(codec.AppendInt(b, m.Revision), m.Epoch)
	b = m.Gates.AppendGates(codec.AppendUint(codec.AppendInt(b, int64(m.Clock)), m.LastSerial))
	b = codec.AppendBytes(b, m.Owned)
	for _, records := range [][]string{lacking(earlier.Leases, m.Leases), lacking(m.Leases, earlier.Leases)} {
		b = codec.AppendUint(b, uint64(len(records)))
		for _, record := range records {
			b = codec.AppendBytes(b, record)
		}
	}
	return b
}

// Next decodes the moment that was appended after this one.
func (m Moment) Next(encoded []byte) (Moment, error) {
	r := codec.NewReader(slices.Clone(encoded))
	next := Moment{Revision: r.Int(), Epoch: r.Uint(), Clock: time.Duration(r.Int()), LastSerial: r.Uint(), Gates: shardapi.ReadGates(&r), Owned: string(r.Bytes())}
	var gone, added []string
	for _, records := range []*[]string{&gone, &added} {
		for range r.Count() {
			*records = append(*records, string(r.Bytes()))
		}
	}
	if next.Leases = m.Leases; len(gone)+len(added) > 0 {
		next.Leases = append(lacking(m.Leases, gone), added...)
	}
	return next, r.Err()
}

// lacking returns the records that others lack.
func lacking(records, others []string) []string {
	has := make(map[string]bool, len(others))
	for _, record := range others {
		has[record] = true
	}
	return slices.DeleteFunc(slices.Clone(records), func(record string) bool { return has[record] })
}
