package state

import (
	"fmt"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// A stripe's store does not run an entry when it is committed. It holds it until a directive of the ordering
// group (order.go) says in which revisions to run it, so all its revisions are the shard's own.
//
// A directive arrives in a later entry of the stripe's log, so the log can be replayed by itself. A replica may also learn
// it sooner, from the ordering group. Both sources give the same numbered steps, and a step is taken only once.

// stripeEntry is the format of a stripe's entries: this byte, the leader's epoch, the number of
// clients' commands, the directives that the leader has done and the log may lack, and an ordinary entry.
// A permittedEntry has its writes' earliest permit before the directives.
const stripeEntry, permittedEntry byte = 0x40, 0x41

// A Claim takes a page of range deletes, with a byte before each.
const claimedDeleteBytes = shardapi.PageBytes * 7 / 8

// A stripe is the part of a Store that only a stripe has. It is the writer's, apart from progress.
type stripe struct {
	*keys
	leases *leases
	store  runner

	stripeRecords
	hindsight
	backlog
	progress atomic.Pointer[Progress]
}

// A runner is the store as a stripe needs it. A stripe's methods run without the lock, and change keys and leases only through these.
type runner interface {
	Apply(entry []byte, answer func(i int, r shardapi.Reply)) error
	change(do func()) error
}

func (s *Store) becomeStripe(records stripeRecords) {
	s.ofStripe, s.stripe = true, &stripe{keys: &s.keys, leases: &s.leases, store: s, stripeRecords: records}
}

// stripeRecords is what a snapshot holds of a stripe. Its lists are only appended to and cut at the front, so they may be shared.
type stripeRecords struct {
	number int
	mirroring
	held, ran    shardapi.Mark
	waiting      []heldEntry               // after ran, through held
	permitted    []shardapi.PermittedEntry // those of them that have a permit
	floors       floors
	done, logged uint64
	epochBegan   uint64               // done, when the last epoch began
	unlogged     []shardapi.Directive // after logged, through done
	deletes      past                 // the latest page of those that have Places or repeat one, for a Claim
	absences     []shardapi.Absence   // Claim.Absences
	epochs       []shardapi.EpochEnd  // Claim.Epochs
	lineage      shardapi.Lineage
	sweep        leaseSweep
	// ForgottenDelete is the revision of the last that has left deletes, or 0.
	ForgottenDelete int64
}

// A backlog sums up a stripe's lists.
type backlog struct {
	WaitingBytes  int64 // of the entries that it holds and has not run
	unloggedBytes int
	wanted        []int64 // by the notes of those entries, in their order
	noted         int     // how many of them have a note
	// FloorKept is the number of the last KeepFloor, if the log may lack that. A linearizable read must wait until it is logged.
	FloorKept uint64
	// RepeatedDelete is the first revision of the last range delete that it has only as a repeat, or 0. That has no Places for other stripes.
	RepeatedDelete int64
}

func (b *backlog) noteDelete(d shardapi.Directive) {
	if d.Repeats != nil {
		b.RepeatedDelete = max(b.RepeatedDelete, d.Repeats.Revision)
	}
}

type heldEntry struct {
	mark  shardapi.Mark
	entry []byte
	note  leaseNote
}

// Progress describes a stripe after some Hold or Learn.
type Progress struct {
	shardapi.Report
	AwaitsOrder    bool          // it has begun an epoch, and has had no directive since
	Outdated       chan struct{} // closed when there is a newer one
	revision, kept int64
	standing       standing
	hindsight
	backlog
	stripeRecords
}

// An Answerer returns Apply's answer function for the entry with an index, or nil, and what to call once that entry has run.
type Answerer func(index uint64) (answer func(i int, r shardapi.Reply), finish func())

// NewStripe returns the empty store of a stripe.
func NewStripe(edition shardapi.Edition, number int) *Store {
	return newStripe(edition, number, holdsKeys)
}

func newStripe(edition shardapi.Edition, number int, first standing) *Store {
	if edition.Number == 0 {
		edition.Stripes = 0 // as in its snapshots and reports
	}
	s := New()
	s.becomeStripe(stripeRecords{number: number, mirroring: mirroring{edition: edition}})
	_ = s.change(func() { s.standing = first }) // it is not closed
	s.stripe.publishProgress()
	return s
}

// Progress never blocks. It returns nil unless the store is a stripe's.
func (s *Store) Progress() *Progress {
	if s.stripe == nil {
		return nil
	}
	return s.stripe.progress.Load()
}

func (st *stripe) publishProgress() {
	horizon := st.sweep.horizon
	for i := 0; st.noted > 0 && i < len(st.waiting); i++ {
		if h := st.waiting[i].note.horizon; h.Before > horizon.Before {
			horizon = h
		}
	}
	old := st.progress.Swap(&Progress{
		Report: shardapi.Report{
			Edition: st.edition, Stripe: st.number, Epoch: st.epoch, Held: st.held, Ran: st.ran, Done: st.done, Logged: st.logged,
			Entries: st.permitted, Wanted: st.wanted, Horizon: horizon,
		},
		AwaitsOrder: st.epoch > 0 && st.done == st.epochBegan,
		Outdated:    make(chan struct{}), revision: st.revision, kept: st.kept, standing: st.standing, hindsight: st.hindsight, backlog: st.backlog, stripeRecords: st.stripeRecords,
	})
	if old != nil {
		close(old.Outdated)
	}
}

// Floor returns the latest that the stripe has heard of.
func (p *Progress) Floor() shardapi.Permit { return p.floors.latest().Permit }

// Wrap makes a stripe's entry of an ordinary one, which has so many commands of clients.
// It repeats any stamp in front, so that a build which could not run the entry does not hold it either.
func (p *Progress) Wrap(entry []byte, epoch uint64, slots int, permit shardapi.Permit) []byte {
	b := append(make([]byte, 0, len(entry)+128), stripeEntry)
	if b = codec.AppendInt(codec.AppendUint(b, epoch), int64(slots)); !permit.IsZero() {
		b[0] = permittedEntry
		b = permit.Append(b)
	}
	b = append(shardapi.AppendDirectives(b, p.unlogged), entry...)
	if n, _, _ := version.CutStamp(entry); n != 0 {
		return n.Stamp(b)
	}
	return b
}

// Hold takes a stripe's next committed entry, which it keeps, and follows the directives in it. It ignores one that it has had.
func (s *Store) Hold(index, term uint64, entry []byte, answerer Answerer) error {
	_, entry, err := version.CutStamp(entry)
	if err != nil {
		return err
	}
	st, r := s.stripe, codec.NewReader(entry)
	format, epoch, slots := r.Byte(), r.Uint(), r.Int()
	var permit shardapi.Permit
	if format == permittedEntry {
		format, permit = stripeEntry, shardapi.ReadPermit(&r)
	}
	directives, ok := shardapi.ReadDirectives(&r)
	if st == nil || format != stripeEntry || slots < 0 || !ok {
		return fmt.Errorf("%w: not an entry of this stripe", ErrCorrupt)
	}
	if index <= st.held.Index {
		return nil
	}
	defer s.stripe.publishProgress()
	if err := s.stripe.follow(directives, answerer); err != nil {
		return err
	}
	if n := len(directives); n > 0 && directives[n-1].Number > st.logged {
		last := directives[n-1].Number
		if last > st.done {
			return fmt.Errorf("%w: directive %d cannot follow %d", ErrCorrupt, last, st.done)
		}
		st.unloggedBytes -= sizeOfDirectives(st.unlogged[:last-st.logged]...)
		st.unlogged, st.logged = st.unlogged[last-st.logged:], last
	}
	if epoch > s.epoch && st.held != st.ran {
		st.epochs = append(st.epochs, shardapi.EpochEnd{Epoch: s.epoch, Last: st.held})
	}
	if st.standing == mirrors {
		slots = 0
	}
	before := st.held
	if st.held = (shardapi.Mark{Index: index, Term: term, Slots: st.held.Slots + slots}); !permit.IsZero() {
		st.permitted = append(st.permitted, shardapi.PermittedEntry{Before: before, At: st.held, Permit: permit})
	}
	st.keep(st.held, r.Rest())
	if epoch > s.epoch {
		st.epochBegan = st.done
		if err := s.change(func() { s.epoch = epoch; st.unretire() }); err != nil {
			return err
		}
	}
	return st.runUnordered(answerer)
}

func (st *stripe) keep(mark shardapi.Mark, entry []byte) {
	_, unstamped, _ := version.CutStamp(entry) // Apply reports any fault
	note, _ := cutLeaseNote(unstamped)
	st.waiting, st.wanted = append(st.waiting, heldEntry{mark, entry, note}), append(st.wanted, note.wanted...)
	if st.WaitingBytes += int64(len(entry)); note.horizon.Before != 0 {
		st.noted++
	}
}

// wantsEntry is Behind for a stripe. An entry does no chores until it runs, so one that waits is enough.
// The ordering group keeps every directive until an entry has brought it into the log.
func (p *Progress) wantsEntry(chores bool) bool {
	return len(p.waiting) == 0 && (chores || p.FloorKept > p.Logged || p.unloggedBytes >= shardapi.PageBytes/4)
}

// HoldOrdered takes entries from the replica's log before Raft says that they are committed, if a directive proves that.
// So the last replica of a stripe that has lost its quorum can still give watchers all that it has.
func (s *Store) HoldOrdered(d shardapi.Directives, read func(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error), answerer Answerer) error {
	const mostBytes = 2 << 20
	for _, directive := range d.List {
		next, through := s.stripe.held.Index+1, directive.Through
		if through.Index < next || d.Epoch != s.epoch {
			continue
		}
		// A log that has the last entry has the right ones before it. If it lacks any, Raft will bring them.
		entries, err := read(through.Index, through.Index+1, mostBytes)
		if err != nil || len(entries) == 0 || entries[0].GetTerm() != through.Term {
			return nil //nolint:nilerr // see above
		}
		for ; next <= through.Index; next += uint64(len(entries)) {
			if entries, err = read(next, through.Index+1, mostBytes); err != nil || len(entries) == 0 {
				return nil //nolint:nilerr // see above
			}
			for _, e := range entries {
				if e.GetType() == raftpb.EntryNormal && len(e.GetData()) > 0 {
					if err := s.Hold(e.GetIndex(), e.GetTerm(), e.GetData(), answerer); err != nil {
						return err
					}
				}
			}
		}
	}
	return nil
}

// Knows reports whether a stripe, after Learn(d), has all that the shard had when the ordering group sent d.
func (p *Progress) Knows(d shardapi.Directives) bool {
	return p.Epoch == d.Epoch && p.Done >= d.Issued && !d.Owed && p.revision >= d.Revision
}

// Learn follows the ordering group's directives as far as the entries that it holds allow.
func (s *Store) Learn(d shardapi.Directives, answerer Answerer) error {
	if d.Epoch != s.epoch || s.standing == mirrors {
		return nil
	}
	defer s.stripe.publishProgress()
	s.learnUnsaved(d)
	if err := s.stripe.follow(d.List, answerer); err != nil || s.stripe.done < d.Issued {
		return err
	}
	return s.stripe.reach(d.Revision, d.Compacted)
}

func (st *stripe) follow(directives []shardapi.Directive, answerer Answerer) error {
	for _, d := range directives {
		if d.Number <= st.done {
			continue
		}
		if d.Number > st.done+1 || d.Through.Index > st.held.Index {
			return nil // the log will bring what is missing
		}
		if err := st.obey(&d, answerer); err != nil {
			return err
		}
		st.done, st.unlogged = d.Number, append(st.unlogged, d)
		st.unloggedBytes += sizeOfDirectives(d)
	}
	return nil
}

func (st *stripe) obey(d *shardapi.Directive, answerer Answerer) error {
	switch {
	case d.Kind == shardapi.AddLeases:
		return st.store.change(func() { st.leases.addTold(d.Leases) })
	case d.Kind == shardapi.AdoptLeases:
		return st.store.change(func() { st.adoptLeases(d.Leases) })
	case d.Kind == shardapi.DropCopiedLeases:
		st.copiedLeases = nil
		return nil
	case d.Kind == shardapi.SealLease:
		return st.store.change(func() { st.leases.setSeal(d.Leases[0].ID, d.Leases[0].TTL) })
	case d.Kind == shardapi.SkipEntries:
		return st.skipHeld(d, answerer)
	case d.Kind == shardapi.Witness:
		st.witness(d)
		return nil
	case d.Kind == shardapi.KeepFloor:
		st.floors, st.FloorKept = st.floors.with(*d.Floor), d.Number
		return nil
	case d.Kind == shardapi.BeginEra:
		st.enterEra(*d.Era)
		return nil
	case d.Kind == shardapi.Retire:
		return st.retire(d, answerer)
	case d.Revision < st.revision || d.Revision == st.revision && d.Kind != shardapi.RunEntries:
		return fmt.Errorf("%w: directive %d is for revision %d, and the stripe is at %d", ErrCorrupt, d.Number, d.Revision, st.revision)
	case d.Kind == shardapi.RunEntries:
		return st.runHeld(d, answerer)
	}
	st.noteChange(d)
	return st.store.change(func() {
		switch d.Kind {
		case shardapi.DeleteKeys:
			st.db.DeleteRange(d.Keys, d.Revision)
			if d.Places != nil || d.Repeats != nil {
				st.ForgottenDelete = max(st.ForgottenDelete, st.deletes.add(d, claimedDeleteBytes))
				st.noteDelete(*d)
			}
		case shardapi.EndLease:
			st.leases.dropAt(d.Leases[0].ID, d.Revision)
		default:
			st.leases.resetTo(d.Leases, d.Revision)
			st.copiedLeases = nil
		}
		st.revision = d.Revision - 1
		st.advance()
	})
}

// runHeld gives each entry as many revisions as it has slots. Those that it does not use are skipped.
func (st *stripe) runHeld(d *shardapi.Directive, answerer Answerer) error {
	if err := st.reach(d.Revision, d.Compacted); err != nil {
		return err
	}
	var raised shardapi.LeaseHorizon
	err := st.takeHeld(d, func(next heldEntry) error {
		if next.note.sweeps {
			raised = next.note.horizon
		}
		end := st.revision + next.mark.Slots - st.ran.Slots
		answer, finish := answerer(next.mark.Index)
		err := st.store.Apply(next.entry, answer)
		if finish(); err != nil {
			return err
		}
		if st.revision > end {
			return fmt.Errorf("%w: entry %d took more revisions than it was given", ErrCorrupt, next.mark.Index)
		}
		return st.reach(end, d.Compacted)
	})
	if st.informed = st.revision; err != nil {
		return err
	}
	return st.forgetUnusedLeases(raised)
}

// takeHeld hands over the entries that a directive is for, and then lets go of each.
func (st *stripe) takeHeld(d *shardapi.Directive, use func(heldEntry) error) error {
	for len(st.waiting) > 0 && st.waiting[0].mark.Index <= d.Through.Index {
		next := st.waiting[0]
		if err := use(next); err != nil {
			return err
		}
		st.waiting, st.wanted, st.ran = st.waiting[1:], st.wanted[len(next.note.wanted):], next.mark
		if st.WaitingBytes -= int64(len(next.entry)); next.note.horizon.Before != 0 {
			st.noted--
		}
	}
	for len(st.permitted) > 0 && st.permitted[0].At.Index <= st.ran.Index {
		st.permitted = st.permitted[1:]
	}
	for len(st.epochs) > 0 && st.epochs[0].Last.Index <= st.ran.Index {
		st.epochs = st.epochs[1:]
	}
	if st.ran != d.Through {
		return fmt.Errorf("%w: directive %d is for other entries than this stripe's", ErrCorrupt, d.Number)
	}
	return nil
}

// reach passes over revisions in which this stripe has no change, and follows the shard's compaction.
func (st *stripe) reach(revision, compacted int64) error {
	if revision <= st.revision && compacted <= st.compacted {
		return nil
	}
	return st.store.change(func() {
		st.revision, st.rankings = max(st.revision, revision), st.rankings.from(st.kept)
		if compacted > st.compacted {
			st.compactTo(compacted)
		}
	})
}
