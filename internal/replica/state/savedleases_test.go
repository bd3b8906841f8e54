package state

import (
	"bytes"
	"slices"
	"testing"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestASavedCopyHasEndedOnlyIfNoLenderCanHaveLostItsRecord(t *testing.T) {
	const id, holder = 7, "a"
	// save returns the leases of s, after a recovery unless audited is nil.
	save := func(s *Store, audited []string) *SavedLeases {
		if audited != nil {
			s.epoch, s.leases.audited = 1, audited
		}
		defer s.Close()
		snapshot := s.Snapshot()
		defer snapshot.Close()
		var b bytes.Buffer
		if _, err := snapshot.WriteTo(&b); err != nil {
			t.Fatal(err)
		}
		saved, err := ReadLeases(&b)
		if err != nil {
			t.Fatal(err)
		}
		return saved
	}
	lender := func(serial, recorded uint64, audited []string) *SavedLeases {
		s := New()
		s.leases.renew(lease{id: id, serial: serial, ttl: 600}, 0)
		if recorded != 0 {
			s.leases.shared.Set(shardapi.LeaseCopy{ID: id, Serial: recorded, Shard: holder})
		}
		return save(s, audited)
	}
	due, done := []string{}, []string{holder}
	for name, c := range map[string]struct {
		audited []string
		lenders []*SavedLeases
		ended   bool
	}{
		"on record":                       {nil, []*SavedLeases{lender(5, 5, nil)}, false},
		"on another lender's record":      {nil, []*SavedLeases{lender(9, 0, nil), lender(2, 5, done)}, false},
		"granted again":                   {nil, []*SavedLeases{lender(9, 0, nil)}, true},
		"used again, long after recovery": {done, []*SavedLeases{lender(9, 9, done)}, true},
		"only another lender has its ID":  {nil, []*SavedLeases{lender(2, 0, nil), save(New(), nil)}, true},
		"the lender waits for an audit":   {nil, []*SavedLeases{lender(9, 0, due)}, false},
		"another lender waits":            {nil, []*SavedLeases{lender(2, 0, due), lender(9, 0, nil)}, false},
		"the holder waits":                {due, []*SavedLeases{lender(9, 9, nil)}, false},
		"given to an earlier grant":       {nil, []*SavedLeases{lender(2, 2, done)}, false},
	} {
		s := New()
		s.leases.set(lease{id: id, serial: 5})
		if got := save(s, c.audited).EndedCopies(holder, c.lenders); slices.Contains(got, id) != c.ended {
			t.Errorf("%s: the ended copies are %v", name, got)
		}
	}
}
