// Package state is the replicated state of one shard: keys and their history,
// TTL leases, sessions and the shard's clock, with etcd's semantics.
//
// It is deterministic. It reads no clock and does no I/O, no result depends on its goroutines, and
// two stores that have applied the same entries give the same replies, whatever
// snapshots were taken or restored and whatever reads ran in between. Only how far back they can read may differ: see unsaved.go.
//
// One goroutine calls Apply and Snapshot. Any may call the rest. A read holds a
// shared lock for steps of about 100 µs, and pins the history that it needs
// in between, so that it neither holds up the writer nor sees its changes.
// Reads of changes and snapshots do their copying beside the writer: see locks.go.
//
// entry.go and snapshot.go give the byte formats.
package state

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// MaxResponseBytes bounds a reply that cannot be paged: a Txn, a sorted Range,
// the previous values of a DeleteRange, or the events of one revision.
const MaxResponseBytes = 128 << 20

// Stats describe a store after some Apply.
type Stats struct {
	Revision        int64
	CompactRevision int64  // 0 before the first compaction
	Sum             uint64 // of the Digest at Revision
	Keys            int64
	LiveBytes       int64         // of keys, and of values as they are stored
	PackedAway      int64         // the bytes by which packing has lowered LiveBytes
	HistoryBytes    int64         // of keys and values that were replaced or deleted and are still held
	UnsavedBytes    int64         // the same for those that no snapshot has, which HistoryBytes leaves out: see unsaved.go
	MemoryBytes     int64         // what holds both, with headers, index and free space
	HistoryAge      time.Duration // since the compaction revision was written
	ServedAge       time.Duration // the same with unsaved history
	Incomplete      bool          // it lacks history that its peers have, and answers every read with Resend
	Leases          int64
	LeaseBytes      int64 // what each counts against a budget
	EmptyLeases     int64 // those with no key here
	LeaseChores     shardapi.LeaseChores
	Sealed          bool // it needs an OpLiftSeals
	Clock           time.Duration
	Epoch           uint64
	Edition         shardapi.Edition    // that it is a stripe of, or orders
	Planned         shardapi.Edition    // that it is to switch to, or has called off if that has no stripes
	Owned           *shardapi.Ownership // nil until a leader has recorded which keys the shard owns
	MoveState       shardapi.MoveState
	Version         version.Number    // in force
	Checkpoint      uint64            // the name of the last, or 0
	Dispute         *shardapi.Verdict // nil unless the group's replicas differ
	Dictionary      packing.ID        // the one that values should be packed with, or 0
	SweptAt         time.Duration     // the Clock when the last sweep began
	Sweepable       bool              // it has held a dictionary since a sweep last finished
}

// AllHistoryBytes is what history takes of memory.
func (s Stats) AllHistoryBytes() int64 { return s.HistoryBytes + s.UnsavedBytes }

// A Store is the state of one shard. It has the locks, and hands each command to the part that runs it.
// A part takes no lock, and reaches only the parts that New gives it. A Store holds memory that only Close frees.
type Store struct {
	mu     sync.RWMutex // guards the fields down to the next blank line
	closed bool
	keys
	leases       leases
	sessions     sessions
	moves        moves
	comparison   comparison
	dictionaries dictionaries
	ordering     ordering // has no ledgers unless the store is an ordering group's
	stripe       *stripe  // nil unless it is a stripe's
	// memorySettled is the clock at the last db.Settle. It differs between replicas.
	memorySettled time.Duration

	history sync.RWMutex // is held, with mu, to free or move what db holds, and to set closed
	frozen  atomic.Pointer[frozenStore]

	writer  writer
	pins    pins
	tenants tenants
	waiters waiters
	edits   sharedEdits
	stats   atomic.Pointer[Stats]
	behind  atomic.Bool
}

// New returns an empty store at revision 1.
func New() *Store {
	s := &Store{keys: keys{position: position{version: version.First, revision: 1, compacted: -1, kept: -1, heldFrom: -1}}}
	s.leases = newLeases(&s.keys, &s.moves.guard, &s.ordering)
	s.moves = moves{keys: &s.keys, leases: &s.leases, dictionaries: &s.dictionaries}
	s.ordering = ordering{keys: &s.keys, leases: &s.leases, guard: &s.moves.guard}
	s.tenants.init()
	s.db = mvcc.New(func(old, now *mvcc.Version) {
		s.tenants.note(old, now)
		s.digests.note(old, now)
	})
	s.dictionaries.db = s.db
	s.dictionaries.held.Store(new(packing.Set))
	s.freezeLocked()
	s.publish(s.statsLocked())
	return s
}

// Close frees the store's memory. Afterwards Read answers Resend, and Apply and
// the writing of a snapshot fail.
func (s *Store) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.history.Lock()
	defer s.history.Unlock()
	if !s.closed {
		s.closed = true
		s.db.Close()
		s.waiters.releaseAll()
	}
}

// Stats never blocks. It reflects every command that has been answered.
func (s *Store) Stats() Stats { return *s.stats.Load() }

// Behind reports whether leases are due or memory can be freed. Each entry does
// a bounded share of that work, so the leader should then propose empty ones.
func (s *Store) Behind() bool {
	if p := s.Progress(); p != nil {
		return p.wantsEntry(s.behind.Load())
	}
	return s.behind.Load()
}

func (s *Store) statsLocked() *Stats {
	leaseBytes, edition := int64(LeaseBytes), s.ordering.edition()
	if s.stripe != nil {
		leaseBytes, edition = StripeLeaseBytes, s.stripe.edition
	}
	unsavedBytes, servedAge := s.measureUnsaved()
	return &Stats{
		Revision: s.revision, Sum: s.digests.sum, CompactRevision: max(s.compacted, 0), Clock: s.clock, Epoch: s.epoch, Edition: edition, Planned: s.ordering.planned,
		Keys: s.db.Keys, LiveBytes: s.db.LiveBytes, PackedAway: s.tenants.packedAway, HistoryBytes: s.db.HistoryBytes - unsavedBytes, UnsavedBytes: unsavedBytes, MemoryBytes: s.db.MemoryBytes(),
		HistoryAge: s.timeline.age(s.clock), ServedAge: servedAge, Incomplete: s.incomplete(), Leases: int64(s.leases.byID.Len()), LeaseBytes: leaseBytes,
		EmptyLeases: max(int64(s.leases.byID.Len())-s.db.LeasesInUse(), 0), LeaseChores: s.leases.chores(), Sealed: s.leases.canLiftSeals(),
		Owned: s.moves.guard.owned, MoveState: s.moves.guard.MoveState, Dictionary: s.dictionaries.newest(),
		SweptAt: s.dictionaries.sweptAt, Sweepable: s.dictionaries.discarded || len(s.Dictionaries()) > 0,
		Version: s.version, Checkpoint: s.comparison.checkpoint.name, Dispute: s.comparison.dispute(s.epoch),
	}
}

func (s *Store) publish(stats *Stats) {
	s.tenants.publish()
	s.stats.Store(stats)
	s.leases.releaseReads()
	s.waiters.release(stats.Revision)
}
