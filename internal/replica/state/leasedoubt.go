package state

import (
	"maps"
	"math"
	"slices"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A lease or part with an intent is in doubt: its Revoke may have committed in another shard. Until it is known whether,
// it is sealed, and no write or linearizable read may name one of its keys. Other reads heed Store.UnsettledRevokes.

// These stand in for the number of its seal, and that is how stripes know of it.
const (
	deciding    = math.MaxInt64 - 1
	longInDoubt = math.MaxInt64 // its intent is overdue
)

// sealOf returns 0 for a lease that takes puts.
func (ls *leases) sealOf(id int64) int64 {
	switch i, ok := ls.intents[id]; {
	case !ok:
		return ls.seals[id]
	case i.overdue():
		return longInDoubt
	}
	return deciding
}

func (ls *leases) inDoubt(id int64) bool { return ls.sealOf(id) >= deciding }

// tellDoubt says nothing of a lease that has ended, which stays sealed in each stripe until its keys go.
func (ls *leases) tellDoubt(id int64) {
	if _, open := ls.get(id); open {
		ls.tellSeal(id)
	}
}

// tellDoubts is for a stripe that has just been given all the leases.
func (ls *leases) tellDoubts(l *ledger) {
	for _, id := range slices.Sorted(maps.Keys(ls.intents)) {
		if _, open := ls.get(id); open {
			l.issueSeal(id, ls.sealOf(id))
		}
	}
}

// doubt returns 0 unless the request names a key that is in doubt, in any branch, and then the highest such seal.
// A range that has waited for the intents that came before it heeds only the overdue. Later ones could follow each other for ever.
func (x *execution) doubt() (doubt int64) {
	ls := &x.store.leases
	if len(ls.intents)+len(ls.seals) == 0 {
		return 0
	}
	var ranges []shardapi.KeyRange
	for _, span := range x.request.Spans() {
		if len(span.End) > 0 {
			ranges = append(ranges, etcdwire.KeyRange(span.Key, span.End))
		} else if v := x.reader.Get(span.Key, x.view()); v != nil && ls.inDoubt(v.Lease()) {
			doubt = max(doubt, ls.sealOf(v.Lease()))
		}
	}
	if ranges == nil {
		return doubt
	}
	hurried := x == &x.store.writer.run && !x.request.HasWaited()
	named := func(key []byte) bool {
		return slices.ContainsFunc(ranges, func(r shardapi.KeyRange) bool { return overlaps(etcdwire.Span{Key: key}, r) })
	}
	for _, id := range slices.AppendSeq(slices.Collect(maps.Keys(ls.intents)), maps.Keys(ls.seals)) {
		if seal := ls.sealOf(id); (seal == longInDoubt || seal == deciding && hurried) && seal > doubt && ls.db.HasKeyThat(id, named) {
			doubt = seal
		}
	}
	return doubt
}

// refusalInDoubt has a read sent again while the Revoke is being decided. After that it must not keep its router's room.
func (x *execution) refusalInDoubt() shardapi.Code {
	if !x.linearizable {
		return shardapi.OK
	}
	switch x.doubt() {
	case deciding:
		return shardapi.Resend
	case longInDoubt:
		return shardapi.NoLeader
	}
	return shardapi.OK
}
