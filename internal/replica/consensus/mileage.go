package consensus

import (
	"cmp"
	"slices"

	"example.com/keyspace.git/internal/wire/codec"
)

// A Mileage says how far one member's log has come within a history. See odometer.go.
type Mileage struct {
	Member uint64
	Term   uint64 // the last in which it had a leader
	Starts uint64 // that met a leader
	Writes uint64 // of entries and snapshots
}

// Before reports whether a log with this mileage is older than one with the other.
func (m Mileage) Before(other Mileage) bool {
	return cmp.Or(cmp.Compare(m.Term, other.Term), cmp.Compare(m.Starts, other.Starts), cmp.Compare(m.Writes, other.Writes)) < 0
}

// Mileages has at most one for each member. Messages share it, so it is never changed in place.
type Mileages []Mileage

func (all Mileages) index(member uint64) int {
	return slices.IndexFunc(all, func(m Mileage) bool { return m.Member == member })
}

// Of returns a member's mileage, which is zero if none is known.
func (all Mileages) Of(member uint64) Mileage {
	if i := all.index(member); i >= 0 {
		return all[i]
	}
	return Mileage{Member: member}
}

// raisedTo returns the higher of each wanted member's two mileages. Those of other members stay as they are.
func (all Mileages) raisedTo(heard Mileages, wanted func(member uint64) bool) Mileages {
	shared := true
	for _, m := range heard {
		if !all.Of(m.Member).Before(m) || !wanted(m.Member) {
			continue
		}
		if shared {
			all, shared = slices.Clone(all), false
		}
		if i := all.index(m.Member); i >= 0 {
			all[i] = m
		} else {
			all = append(all, m)
		}
	}
	return all
}

func (all Mileages) with(m Mileage) Mileages {
	return all.raisedTo(Mileages{m}, func(uint64) bool { return true })
}

func (all Mileages) append(b []byte) []byte {
	b = codec.AppendUint(b, uint64(len(all)))
	for _, m := range all {
		b = appendUints(b, m.Member, m.Term, m.Starts, m.Writes)
	}
	return b
}

// ParseMileages decodes those of a wal.Standing.
func ParseMileages(stored string) (Mileages, error) {
	if stored == "" {
		return nil, nil
	}
	r := codec.NewReader([]byte(stored))
	return readMileages(&r), r.Err()
}

func readMileages(r *codec.Reader) Mileages {
	all := make(Mileages, r.Count())
	for i := range all {
		all[i] = Mileage{Member: r.Uint(), Term: r.Uint(), Starts: r.Uint(), Writes: r.Uint()}
	}
	return all
}
