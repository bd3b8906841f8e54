package state

import (
	"cmp"
	"fmt"
	"math"

	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A Rebuild makes the state of one Raft group out of saved states that divided the same keys another way.
// The result has no history, and is fit only to be saved.
type Rebuild struct {
	store    *Store
	revision int64
}

// NewRebuild takes over an empty store, of a stripe, an ordering group or a whole shard.
func NewRebuild(empty *Store) *Rebuild {
	empty.leases.began = nil // every stripe is given the same leases
	return &Rebuild{store: empty, revision: empty.revision}
}

// AddLeases takes all of a source but its keys: its leases, what keeps clients out, its cluster version, its unsure creates, and a lower bound on revisions.
// merged gives the new name of any shard that held parts of its leases and has become part of another.
// Leases of several sources that have one ID become one, which ends no sooner than any of them.
func (b *Rebuild) AddLeases(source *Store, merged map[string]string) error {
	s := b.store
	b.revision, s.epoch, s.version = max(b.revision, source.revision), max(s.epoch, source.epoch), max(s.version, source.version)
	s.moves.guard.MoveState, s.leases.lastSerial = source.moves.guard.MoveState, max(s.leases.lastSerial, source.leases.lastSerial)
	s.moves.guard.lapse(math.MaxInt64) // the run that would confirm a fence belongs to the old cluster, and so does its clock
	s.noteUnsureCreates(source.unsureCreates)
	s.leases.numbered = append(s.leases.numbered, source.leases.numbered...)
	if s.stripe == nil {
		s.leases.lost = append(s.leases.lost, source.leases.lost...)
		s.leases.expired.addAll(source.leases.expired)
	}
	for l := range source.leases.byID.Scan {
		switch l.date = source.leases.sparedThrough(l); {
		case s.stripe != nil && l.closed:
			continue
		case s.stripe != nil:
			l = lease{id: l.id, ttl: l.told().TTL, deadline: math.MaxInt64}
		case l.deadline != 0:
			l.deadline = max(l.deadline-source.leases.now(), 1)
		}
		if held, ok := s.leases.get(l.id); ok {
			if held.isPart() != l.isPart() {
				return fmt.Errorf("the TTL lease %x is one partition's own, and in another it is the unified port's: revoke one of the two, and take another backup", l.id)
			}
			l.ttl, l.deadline = max(l.ttl, held.ttl), max(l.deadline, held.deadline)
		}
		s.leases.set(l)
	}
	for c := range source.leases.parts.Scan {
		c.Shard = cmp.Or(merged[c.Shard], c.Shard)
		s.leases.parts.Set(c)
	}
	return nil
}

// AddKeys takes the wanted keys as a source had them at a revision, but for those whose leases have ended. Call AddLeases first.
func (b *Rebuild) AddKeys(source *Store, revision int64, wanted func(key []byte) bool) error {
	if revision < source.oldestHeld() || revision > source.revision {
		return fmt.Errorf("it has revisions %d to %d, and revision %d is needed", source.oldestHeld(), source.revision, revision)
	}
	s := b.store
	for _, d := range source.Dictionaries() {
		s.dictionaries.hold(d.Bytes())
	}
	x := source.beginRead(nil)
	defer x.endRead()
	x.reader.Scan(shardapi.KeyRange{}, mvcc.At(revision), func(v *mvcc.Version) bool {
		if kv := v.KeyValue(); wanted(kv.Key) && (kv.Lease == 0 || s.leases.exists(kv.Lease)) && s.db.Latest(kv.Key) == nil {
			b.revision = max(b.revision, kv.Mod)
			s.db.Write(&kv) // out of order, which only history would show
		}
		return true
	})
	return nil
}

// Snapshot returns the result.
func (b *Rebuild) Snapshot() *Snapshot {
	b.store.restartAt(b.revision + 1)
	b.store.freezeLocked()
	return b.store.Snapshot()
}

// HasPlannedStripes reports whether a change of stripes has used up an edition's number. A Rebuild forgets that.
func (s *Store) HasPlannedStripes() bool { return s.ordering.planned.Number > 0 }

// Covers reports whether the snapshot can be read at a revision.
func (p *Snapshot) Covers(revision int64) bool {
	return p.heldFrom <= revision && revision <= p.revision
}
