package state

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestAnEndedLeaseIsTracedToItsLenderAndItsTTL(t *testing.T) {
	const holder = "a"
	save := func(leases []lease, recorded ...lease) *SavedLeases {
		s := New()
		defer s.Close()
		for _, l := range leases {
			s.leases.set(l)
			s.leases.lastSerial = max(s.leases.lastSerial, l.serial)
		}
		for _, l := range recorded {
			s.leases.shared.Set(shardapi.LeaseCopy{ID: l.id, Serial: l.serial, Shard: holder})
		}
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
	it := lease{id: 7, serial: 5, ttl: 30, deadline: 20 * time.Second, granter: 3}
	used, unused, namesake := lease{id: 8, serial: 6, ttl: 600}, lease{id: 9, serial: 7, ttl: 9000}, lease{id: 7, serial: 9, ttl: 5}
	none, lives, ended, other := NoLeases(), save([]lease{it}, it), save(nil, it), save([]lease{namesake})
	known := func(lender string) []EndedLease { return []EndedLease{{lender, 7, 5, 30, 20 * time.Second, 3}} }
	guessed := func(lender string, ttl int64) []EndedLease { return []EndedLease{{lender, 7, 5, ttl, 0, 0}} }
	inStep := func(name string, seen ...*SavedLeases) Lender {
		return Lender{name, save(nil), save([]lease{used}), seen}
	}
	for name, c := range map[string]struct {
		lenders []Lender
		want    []EndedLease
	}{
		"lives":                     {[]Lender{{"d", lives, lives, nil}}, nil},
		"ended":                     {[]Lender{{"d", lives, none, nil}}, known("d")},
		"ended, and not yet swept":  {[]Lender{{"d", lives, ended, nil}}, known("d")},
		"ended before":              {[]Lender{{"d", ended, none, nil}}, nil},
		"granted again":             {[]Lender{{"d", lives, other, nil}}, nil},
		"granted and ended":         {[]Lender{{"d", none, save([]lease{used, unused}, used), nil}}, guessed("d", guessedTTL)},
		"seen at another time":      {[]Lender{{"d", none, none, []*SavedLeases{none, lives, other}}}, []EndedLease{{"d", 7, 5, 30, 0, 3}}},
		"unseen, beside its ID":     {[]Lender{{"b", other, other, nil}, {"d", save(nil), save([]lease{used}), nil}}, guessed("d", guessedTTL)},
		"older than the backup":     {[]Lender{{"b", other, other, nil}, {"d", save([]lease{used}), save([]lease{unused}), nil}}, nil},
		"perhaps older":             {[]Lender{{"b", other, other, nil}, {"d", none, save([]lease{used}), nil}}, nil},
		"no other lease":            {[]Lender{{"b", none, ended, nil}, {"d", none, none, nil}}, guessed("b", guessedTTL)},
		"another lender has its ID": {[]Lender{{"b", lives, none, nil}, {"d", other, other, nil}}, known("b")},
		"awaits an audit":           {[]Lender{{"b", other, other, nil}, {"d", none, none, nil}}, nil},
		"seen, as serials fit both": {[]Lender{inStep("b"), inStep("d", lives)}, []EndedLease{{"d", 7, 5, 30, 0, 3}}},
	} {
		if got := save([]lease{{id: 7, serial: 5}, used}).EndedLeases(holder, c.lenders); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
	drawn := save([]lease{{id: shardapi.FirstDefaultShardsID, serial: 5}})
	if got := drawn.EndedLeases(holder, []Lender{inStep("b"), inStep("d")}); len(got) != 1 || got[0].Lender != "d" {
		t.Errorf("an ID that the default shard drew: got %v", got)
	}
	imported := save([]lease{{id: shardapi.FirstDefaultShardsID, serial: 5, ttl: 3600}})
	if got := drawn.EndedLeases(holder, []Lender{{"b", imported, save(nil), nil}, inStep("d")}); len(got) != 1 || got[0].Lender != "b" || got[0].TTL != 3600 {
		t.Errorf("such an ID that an import gave to another shard: got %v", got)
	}
}
