package state

import (
	"math"
	"slices"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A stripe is told of every TTL lease as it begins, but forgets those that none of its keys use, once they are many.
//
// Invariant: when an entry runs, the stripe has each lease that it names, if the ordering group had that lease when it ordered the entry.
//
// A stripe forgets only leases that are dated before its shardapi.LeaseHorizon, which only its own entries raise. So its leader knows
// which of an entry's leases may be missing by then: those that it lacks now, and those before the latest horizon in its log.
// It lists them in the entry, every report of that entry repeats them, and the ordering group tells them again just before each
// RunEntries. Leases are forgotten only at the end of a RunEntries, so never between the two, and by all replicas alike.

// MostUnusedLeases is how many a stripe holds before it forgets any.
const MostUnusedLeases = 4096

// A leaseNote may precede the ordinary entry within a stripe's, after the byte notedEntry.
type leaseNote struct {
	horizon shardapi.LeaseHorizon
	sweeps  bool // the stripe is to go through its leases, and forget what the horizon allows
	wanted  []int64
}

const notedEntry byte = 0x42

func (n leaseNote) append(b []byte) []byte {
	b = codec.AppendBool(n.horizon.Append(append(b, notedEntry)), n.sweeps)
	return shardapi.AppendLeaseIDs(b, n.wanted)
}

// cutLeaseNote returns the zero note for an entry without one, and no rest if the note is malformed.
func cutLeaseNote(entry []byte) (n leaseNote, rest []byte) {
	if len(entry) == 0 || entry[0] != notedEntry {
		return n, entry
	}
	r := codec.NewReader(entry[1:])
	if n = (leaseNote{shardapi.ReadLeaseHorizon(&r), r.Bool(), shardapi.ReadLeaseIDs(&r)}); r.Err() != nil {
		return leaseNote{}, nil
	}
	return n, r.Rest()
}

// A LeaseNoter writes the notes of one replica's entries, while that leads a stripe.
type LeaseNoter struct {
	Stripes, MostUnused int
	before              int64 // the latest horizon that it has seen or proposed
}

// Note returns an ordinary entry, whose puts name some leases, with any note that it needs.
func (n *LeaseNoter) Note(s *Store, entry []byte, named []int64) []byte {
	if s.stripe == nil {
		return entry
	}
	waiting := s.Progress().Horizon // first, since an entry that runs meanwhile passes its own to the sweep
	s.mu.RLock()
	ls, sweep := &s.leases, s.stripe.sweep
	unused := ls.byID.Len() - int(s.db.LeasesInUse()) - sweep.kept
	note := leaseNote{sweeps: unused > n.MostUnused+sweep.kept/4 && !sweep.underWay && !s.moves.guard.Loading}
	if n.before = max(n.before, waiting.Before, sweep.horizon.Before); note.sweeps {
		n.before = max(n.before, s.revision+1)
	}
	note.horizon = shardapi.LeaseHorizon{Before: n.before, Stripes: n.Stripes}
	for i := 0; n.before > 0 && i < len(named); i++ {
		if l, ok := ls.get(named[i]); !ok || l.date < n.before {
			note.wanted = append(note.wanted, named[i])
		}
	}
	s.mu.RUnlock()
	if !note.sweeps && note.wanted == nil {
		return entry
	}
	slices.Sort(note.wanted)
	note.wanted = slices.Compact(note.wanted)
	return append(note.append(nil), entry...)
}

// A leaseSweep is a stripe's latest pass through its leases. It changes only under the lock.
type leaseSweep struct {
	horizon  shardapi.LeaseHorizon
	underWay bool
	next     int64 // the ID from which it goes on
	kept     int   // the unused leases that it has found and must keep
}

// forgetUnusedLeases ends a RunEntries with a step of the sweep. It begins a new one, if one of those entries had a horizon for that.
func (st *stripe) forgetUnusedLeases(raised shardapi.LeaseHorizon) error {
	const leastStep, mostStep, steps = 1024, 8192, 16
	if raised.Before == 0 && !st.sweep.underWay {
		return nil
	}
	return st.store.change(func() {
		sweep, ls := &st.sweep, st.leases
		if raised.Before != 0 {
			*sweep = leaseSweep{horizon: raised, next: math.MinInt64}
		}
		if sweep.underWay = false; ls.guard.Loading { // a load's entries list no leases
			return
		}
		var unused []int64
		left := min(leastStep+ls.byID.Len()/steps, mostStep)
		ls.byID.Ascend(sweep.next, func(l lease) bool {
			switch left--; {
			case left < 0:
				sweep.underWay, sweep.next = true, l.id
			case st.db.HasKeys(l.id):
			case sweep.horizon.Keeper(l.id) == st.number || ls.seals[l.id] != 0:
				sweep.kept++
			case l.date < sweep.horizon.Before:
				unused = append(unused, l.id)
			}
			return left >= 0
		})
		for _, id := range unused {
			ls.remove(id)
		}
	})
}

// tellWantedLeases precedes each RunEntries. A recovered stripe's entries may have run before, so they get no lease that they cannot have had.
func (o *ordering) tellWantedLeases(l *ledger) {
	r, again := l.reporting, shardapi.Directive{Kind: shardapi.AddLeases}
	if r == nil || len(r.Wanted) == 0 {
		return
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(r.Wanted))) {
		if wanted, ok := o.leases.get(id); ok && (r.Claim == nil || wanted.date < r.Horizon.Before) {
			again.Leases = append(again.Leases, wanted.told())
		}
	}
	if again.Leases != nil {
		l.issue(again)
	}
}
