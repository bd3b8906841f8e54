package state

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A Replay brings the saved states of one shard forward by their keys' changes. They are then fit only to be listed or saved.
type Replay struct {
	groups       []*Store      // the shard's own, and then those of any stripes
	dictionaries []packing.Set // that each group held when it gave its latest changes
	renamed      []byte

	MadeUp []int64 // the TTL leases to which Finish has given UnknownTTL
}

// UnknownTTL is for a lease that keys have, and no moment shows. Keys that stay too long can be deleted, and those that go too soon are lost.
const UnknownTTL = 24 * time.Hour

// NewReplay takes stores that nobody else uses.
func NewReplay(groups []*Store) *Replay {
	return &Replay{groups: groups, dictionaries: make([]packing.Set, len(groups))}
}

// UseDictionaries takes a group's answer to OpDictionaries, from an asker that held those of its last.
func (r *Replay) UseDictionaries(group int, answer []byte) {
	r.dictionaries[group] = shardapi.ParseDictionaries(answer, r.dictionaries[group])
}

// Apply makes those of a group's events that it lacks, up to a revision. They are whole revisions, in order.
// It fails at one that does not follow its key's last version, so a change that is missing is not passed over.
func (r *Replay) Apply(group int, events []byte, through int64) error {
	s := r.groups[group]
	last := s.revision
	for len(events) > 0 {
		event, rest, err := etcdwire.NextEvent(events)
		if events = rest; err == nil && s.revision < event.Revision && event.Revision <= through {
			last, err = event.Revision, r.write(group, event.KV)
		}
		if err != nil {
			return err
		}
	}
	s.forgetHistory(last)
	return nil
}

func (r *Replay) write(group int, encoded []byte) error {
	var kv etcdwire.KeyValue
	if err := kv.Parse(encoded); err != nil {
		return err
	}
	s, had := r.groups[group], int64(0)
	if old := s.db.Latest(kv.Key); old != nil {
		had = old.Version()
	}
	if kv.Version != had+1 && (kv.Version != 0 || had == 0) {
		return fmt.Errorf("%w: revision %d has version %d of %q, after version %d", ErrCorrupt, kv.Mod, kv.Version, kv.Key, had)
	}
	if id, _ := packing.Header(kv.Value); kv.Packed {
		d := r.dictionaries[group].For(id)
		if d == nil {
			return fmt.Errorf("%w: revision %d lacks its dictionary", ErrCorrupt, kv.Mod)
		}
		if s.Dictionaries().Find(d.ID()) == nil {
			s.dictionaries.hold(d.Bytes())
		}
		r.renamed = packing.AppendRenamed(r.renamed[:0], kv.Value, d.ID()) // the saved state may have another that stands for it
		kv.Value = r.renamed
	}
	s.db.Write(&kv)
	return nil
}

func (k *keys) forgetHistory(revision int64) {
	const budget = 1 << 20
	for k.restartAt(revision); k.db.Reclaimable(revision); {
		k.db.Reclaim(revision, budget)
	}
}

// Finish leaves the shard at a revision that lies between two moments, and deletes the ranges whose changes were left out.
// The TTL leases are those of the later moment, and any that ended before it and still have keys. None ends sooner than it could have at that revision.
func (r *Replay) Finish(revision int64, before, after Moment, leftOut []shardapi.KeyRange) error {
	shard, final := r.groups[0], revision
	earlier, err := shard.leasesAt(before)
	later, malformed := shard.leasesAt(after)
	if err := cmp.Or(err, malformed); err != nil {
		return err
	}
	shard.leases, shard.clock = later, after.Clock
	if len(later.intents) > 0 { // no earlier version makes or settles them, whatever the saved state's was
		shard.version = max(shard.version, wholeRevokes)
	}
	for l := range shard.leases.byID.Copy().Scan {
		if !l.untimed() && !l.closed && before.Clock < after.Clock {
			l.deadline = max(l.deadline, min(l.renewedAt(after.Clock), l.deadline+after.Clock-before.Clock))
			shard.leases.set(l)
		}
	}
	if shard.moves.guard.Advisories = after.Gates.Advisories; len(shard.moves.guard.Fences) > 0 { // only the copy says when a fence lapses
		shard.moves.guard.Fences = after.Gates.Fences
	}
	for _, s := range r.groups {
		for _, keys := range leftOut {
			if s.db.DeleteRange(keys, revision+1) > 0 {
				final = revision + 1
			}
		}
		for id := range s.db.Leases {
			l, known := shard.leases.get(id)
			if !known {
				if l, known = earlier.get(id); !known { // it began and ended between the two
					l, r.MadeUp = lease{id: id, ttl: int64(UnknownTTL.Seconds())}, append(r.MadeUp, id)
				}
				if !l.untimed() { // it may have been kept alive since
					l.deadline = max(l.deadline, l.renewedAt(after.Clock))
				}
			}
			for _, holder := range []*Store{shard, s} {
				if _, ok := holder.leases.get(id); !ok {
					holder.leases.set(l)
				}
			}
		}
	}
	for _, s := range r.groups {
		err = cmp.Or(err, s.change(func() { s.forgetHistory(final) }))
	}
	return err
}

// renewedAt returns the deadline of a lease that is kept alive at a time.
func (l lease) renewedAt(now time.Duration) time.Duration {
	return after(now, time.Duration(l.ttl)*time.Second)
}

func (s *Store) leasesAt(m Moment) (leases, error) {
	ls := newLeases(&s.keys, &s.moves.guard, &s.ordering)
	ls.lastSerial = m.LastSerial
	for _, record := range slices.Sorted(slices.Values(m.Leases)) {
		fields := codec.NewReader([]byte(record))
		if !ls.readRecord(fields.Byte(), &fields) || fields.Err() != nil {
			return ls, fmt.Errorf("%w: bad record of a lease", ErrCorrupt)
		}
	}
	slices.SortFunc(ls.numbered, func(a, b numberSpan) int { return cmp.Compare(a.first, b.first) })
	return ls, nil
}

// List yields a range's keys with their plain values, in order within each group. Call Finish first.
func (r *Replay) List(keys shardapi.KeyRange, yield func(etcdwire.KeyValue)) error {
	for _, s := range r.groups {
		if s.Orders() {
			continue // it may still have keys from before its stripes
		}
		x := s.beginRead(nil)
		x.reader.Scan(keys, mvcc.At(s.revision), func(v *mvcc.Version) bool {
			kv := v.KeyValue()
			if kv.Value, kv.Packed = x.value(v), false; !x.damaged {
				yield(kv)
			}
			return !x.damaged
		})
		damaged := x.damaged
		if x.endRead(); damaged {
			return fmt.Errorf("%w: a value does not unpack", ErrCorrupt)
		}
	}
	return nil
}
