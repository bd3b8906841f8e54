package state

import (
	"bytes"
	"fmt"
	"slices"

	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// This is the stripes' side of the protocol at shardapi.Edition. A mirror and a stripe that has retired get no revisions
// from the ordering group, so they run each entry as soon as it is committed. Package mirror chooses a mirror's steps.

// A standing says whether a store's keys are the shard's. The numbers are stored.
type standing uint8

const (
	holdsKeys standing = iota
	orders             // it has never had any
	mirrors            // they are not yet
	retired            // they are no longer
)

// mirroring is what a snapshot holds of a stripe's part in it.
type mirroring struct {
	edition      shardapi.Edition
	place        shardapi.MirrorPlace
	rankings     rankings
	copiedLeases *leaseIndex // until they are adopted; nil if there are none
	opening      bool        // in the entry that has its last step, whose later writes have no revisions either
}

// NewMirror returns the empty store of a stripe whose edition does not serve yet.
func NewMirror(edition shardapi.Edition, number int) *Store {
	return newStripe(edition, number, mirrors)
}

// Mirror returns how far the stripe has come, if it is still a mirror.
func (p *Progress) Mirror() (place shardapi.MirrorPlace, is bool) {
	return p.place, p.standing == mirrors
}

// Retired reports whether the stripe has handed its keys over to a later edition.
func (p *Progress) Retired() bool { return p.standing == retired }

// History returns the first and the last revision that the stripe holds.
func (p *Progress) History() (kept, revision int64) { return p.kept, p.revision }

// runUnordered runs the entries that a mirror or a retired stripe holds.
func (st *stripe) runUnordered(answerer Answerer) error {
	if st.standing == holdsKeys {
		return nil
	}
	last := st.revision
	err := st.takeHeld(&shardapi.Directive{Through: st.held}, func(e heldEntry) error {
		answer, finish := answerer(e.mark.Index)
		defer finish()
		return st.store.Apply(e.entry, answer)
	})
	if err == nil && st.standing == retired && st.revision != last {
		return fmt.Errorf("%w: a stripe that has retired took a revision", ErrCorrupt)
	}
	if err != nil || !st.opening {
		return err
	}
	return st.store.change(func() { st.standing, st.opening = holdsKeys, false })
}

func (st *stripe) retire(d *shardapi.Directive, answerer Answerer) error {
	if err := st.reach(d.Revision, d.Compacted); err != nil {
		return err
	}
	if err := st.store.change(func() { st.standing = retired }); err != nil {
		return err
	}
	return st.runUnordered(answerer)
}

// Unretires is the cluster version from which a stripe that has retired can serve again.
const Unretires version.Number = 10

// unretire is for a stripe that begins an epoch, since the recovery may take its ordering group back to before the switch. If it does not, that group orders none of its writes.
func (st *stripe) unretire() {
	if st.standing == retired && st.version >= Unretires {
		st.standing = holdsKeys
	}
}

// refusalOfRead returns why a store of this standing does not answer a read, or OK.
func (x *execution) refusalOfRead(op shardapi.Op) shardapi.Code {
	switch {
	case x.standing == holdsKeys || op == shardapi.OpDictionaries || op == shardapi.OpHashCheckpoint:
		return shardapi.OK
	case x.standing == mirrors:
		return shardapi.Resend
	case op == shardapi.OpMirrorRead || !x.store.ofStripe && !usesKeys(op):
		return shardapi.OK
	case x.standing == orders:
		return shardapi.AcrossStripes
	}
	return shardapi.Restriped
}

// refusalOfWrite is the same for a command. A stripe that has retired still runs its leader's own, which change no key.
func (s *Store) refusalOfWrite(c *shardapi.Command) shardapi.Code {
	switch {
	case s.standing == holdsKeys:
		return shardapi.OK
	case s.standing == orders && usesKeys(c.Op):
		return shardapi.AcrossStripes
	case s.standing == retired && (usesKeys(c.Op) || s.ofStripe && c.Session != 0):
		return shardapi.Restriped
	case s.ordering.feedsMirrors() && (c.Op == shardapi.OpCompact || c.Op == shardapi.OpCompactByAge || c.Op == shardapi.OpPassRevision):
		return shardapi.Refused
	}
	return shardapi.OK
}

func (s *Store) takeMirrorStep(body []byte) shardapi.Code {
	step, err := shardapi.ParseMirrorStep(body)
	var kvs []etcdwire.KeyValue
	if err == nil && step.Kind != shardapi.LeaseMirror {
		kvs, err = etcdwire.ParseKeyValues(step.KVs)
	}
	switch {
	case err != nil:
		return shardapi.Malformed
	case s.standing != mirrors || s.stripe.opening || !bytes.Equal(step.From.Append(nil), s.stripe.place.Append(nil)):
		return shardapi.Superseded
	case slices.ContainsFunc(kvs, func(kv etcdwire.KeyValue) bool { return !s.dictionaries.mayStore(kv.Value, kv.Packed) }):
		return shardapi.NoDictionary
	}
	switch st := s.stripe; step.Kind {
	case shardapi.BeginMirror:
		if st.copiedLeases, st.rankings = nil, nil; st.db.DeleteRange(shardapi.KeyRange{}, st.revision+1) > 0 {
			st.endLoadStep()
		}
	case shardapi.LeaseMirror:
		if !st.copyLeases(step.KVs) {
			return shardapi.Malformed
		}
	case shardapi.LoadMirror:
		st.load(kvs)
	default:
		if !st.replay(kvs, step.To.Next-1, step.Compacted) {
			return shardapi.Malformed
		}
	}
	s.stripe.place, s.stripe.opening = step.To, step.Kind == shardapi.OpenMirror
	return shardapi.OK
}

// load takes a revision of the mirror's own, as an import does, so that no snapshot has half of it.
func (st *stripe) load(kvs []etcdwire.KeyValue) {
	for i := range kvs {
		switch kv := &kvs[i]; {
		case len(kv.Key) == 0: // ranks, of history that it does not keep
		case kv.Version > 0:
			st.db.Load(kv, st.revision+1)
		case st.db.Latest(kv.Key) != nil:
			st.db.Write(&etcdwire.KeyValue{Key: kv.Key, Mod: st.revision + 1})
		}
	}
	if len(kvs) > 0 {
		st.endLoadStep()
	}
}

func (st *stripe) endLoadStep() {
	st.advance()
	st.restartAt(st.revision)
}

// replay reports false, and changes nothing, unless the changes are in order and follow those that the mirror has.
// Its history begins with the first revision that it replays. The keys may show that one already, but a watch needs its events.
func (st *stripe) replay(kvs []etcdwire.KeyValue, through, compacted int64) bool {
	first := st.place.Next
	last := first
	for i := range kvs {
		if kvs[i].Mod < last || kvs[i].Mod > through {
			return false
		}
		last = kvs[i].Mod
	}
	if first <= st.revision || through < st.revision || !st.place.Exact && through < first {
		return false
	}
	for i := range kvs {
		if kv := &kvs[i]; len(kv.Key) == 0 {
			st.rankings = st.rankings.with(kv.Mod, kv.Value)
		} else {
			st.db.Write(kv)
		}
		if i+1 == len(kvs) || kvs[i+1].Mod > kvs[i].Mod {
			st.revision = kvs[i].Mod - 1
			st.advance()
		}
	}
	if st.revision = through; !st.place.Exact {
		st.compacted, st.kept = first, first
	}
	if compacted = min(compacted, through); compacted > st.compacted {
		st.compactTo(compacted)
	}
	return true
}

// readForMirror answers OpMirrorRead.
func (x *execution) readForMirror(body []byte) shardapi.Code {
	const mostVisited = 64 << 10 // keys, for one page
	q, err := shardapi.ParseMirrorRead(body)
	switch {
	case err != nil || q.Stripes < 1:
		return shardapi.Malformed
	case x.store.moves.guard.Loading:
		return shardapi.Fenced
	case max(q.From, q.Through) > x.revision:
		return shardapi.FutureRevision
	case q.From < x.kept:
		return shardapi.Compacted
	}
	add := func(v *mvcc.Version) {
		if shardapi.StripeOf(v.Key(), q.Stripes) == q.Stripe {
			x.appendKeyValue(new(etcdwire.Op), v)
		}
	}
	var page shardapi.MirrorPage
	if q.Through == 0 {
		visited := 0
		x.reader.Scan(q.Keys, mvcc.At(q.From), func(v *mvcc.Version) bool {
			if visited++; len(x.out) >= q.MaxBytes || visited > mostVisited {
				page.Next = bytes.Clone(v.Key())
			} else {
				add(v)
			}
			return page.Next == nil
		})
	} else if page.Through = x.addChangesForMirror(q, add); page.Through < q.From {
		return shardapi.ResponseTooLarge
	}
	x.unlocked(func() { x.out = slices.Insert(x.out, 0, page.Append(nil)...) })
	return shardapi.OK
}

// addChangesForMirror ends before a revision that is too large, and returns the last that it covers.
func (x *execution) addChangesForMirror(q shardapi.MirrorRead, add func(*mvcc.Version)) int64 {
	revision, began := int64(0), 0
	tooLarge := func() bool { return len(x.out)-began > q.RevisionBytes }
	ranker := x.newRanker()
	addRanks := func() {
		if ranker == nil {
			return
		}
		if own := ranker.finish(revision).In(q.Stripe, q.Stripes); len(own) > 0 {
			x.out = (&etcdwire.KeyValue{Mod: revision, Value: own}).Append(x.out, 2)
		}
	}
	through := x.reader.Changes([]shardapi.KeyRange{q.Keys}, q.From, q.Through, func(v *mvcc.Version) bool {
		if v.Mod != revision {
			addRanks()
			revision, began = v.Mod, len(x.out)
		}
		if ranker != nil {
			ranker.see(v.Key())
		}
		if !tooLarge() {
			add(v)
		}
		return len(x.out) < min(q.MaxBytes, q.RevisionBytes)
	})
	if tooLarge() {
		x.out, through = x.out[:began], revision-1
	} else {
		addRanks()
	}
	return through
}
