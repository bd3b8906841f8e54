package state

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// Restore returns the store whose snapshot r holds. It reads no further than the snapshot's end.
func Restore(r io.Reader) (*Store, error) {
	rs := restoration{store: New()}
	rs.blocks.Start(rs.addVersions)
	if err := rs.readAll(r); err != nil {
		rs.abandon()
		return nil, fmt.Errorf("restore state: %w", err)
	}
	rs.store.digests.record(rs.store.revision)
	rs.store.freezeLocked()
	rs.store.publish(rs.store.statsLocked())
	return rs.store, nil
}

// A restoration fills a store that nobody else can see yet. It reads one block while another goroutine copies the versions of the last.
type restoration struct {
	store   *Store
	format  byte
	lean    bool
	kind    byte // of the last record
	session *session
	blocks  mvcc.Relay[savedBlock]

	// Once there is a version, these belong to that goroutine until it has finished.
	versions     *mvcc.Restorer
	inconsistent bool
}

func (rs *restoration) abandon() {
	if rs.blocks.Finish(); rs.versions != nil {
		rs.versions.Close()
	}
	rs.store.Close()
}

type savedBlock struct {
	bytes    []byte
	versions []savedVersion // which point into bytes
}

type savedVersion struct {
	etcdwire.KeyValue
	mod, rank int64
}

func (rs *restoration) addVersions(b *savedBlock) {
	for i := range b.versions {
		v := &b.versions[i]
		rs.inconsistent = rs.inconsistent || rs.versions.Add(&v.KeyValue, v.mod, v.rank) != nil
	}
	b.versions = b.versions[:0]
}

func (rs *restoration) readAll(r io.Reader) error {
	start := make([]byte, len(snapshotMagic)+1)
	if _, err := io.ReadFull(r, start); err != nil {
		return err
	}
	if string(start[:len(snapshotMagic)]) != snapshotMagic {
		return fmt.Errorf("%w: not a snapshot", ErrCorrupt)
	}
	if rs.format = start[len(snapshotMagic)]; rs.format < firstFormat {
		return fmt.Errorf("%w: snapshot has no format", ErrCorrupt)
	}
	if rs.store.version = version.OfFormat(uint64(rs.format)); rs.store.version > version.Newest {
		return fmt.Errorf("snapshot has format %d, which %s", rs.format, rs.store.version.TooNew())
	}
	if rs.lean = rs.format == firstLeanFormat; rs.format > firstLeanFormat {
		if _, err := io.ReadFull(r, start[:1]); err != nil {
			return err
		}
		rs.lean = start[0] == 1
	}
	for {
		if err := rs.readBlock(r, rs.blocks.Batch); err != nil || rs.kind == endRecord {
			return err
		}
		rs.blocks.Pass()
	}
}

func (rs *restoration) readBlock(r io.Reader, b *savedBlock) error {
	var length [blockLengthBytes]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return err
	}
	size := int(binary.LittleEndian.Uint32(length[:]))
	if size > maxBlockBytes {
		return fmt.Errorf("%w: block of %d bytes", ErrCorrupt, size)
	}
	b.bytes = slices.Grow(b.bytes[:0], size)[:size]
	if _, err := io.ReadFull(r, b.bytes); err != nil {
		return err
	}
	for fields := codec.NewReader(b.bytes); fields.Len() > 0; {
		if !rs.readRecord(&fields) || fields.Err() != nil {
			return fmt.Errorf("%w: bad record of kind %d", ErrCorrupt, rs.kind)
		}
	}
	return nil
}

// readRecord reports whether the record is in its place and agrees with those before it.
func (rs *restoration) readRecord(r *codec.Reader) bool {
	previous := rs.kind
	rs.kind = r.Byte()
	if sectionOf(rs.kind) < sectionOf(previous) || previous == endRecord || (previous == 0) != (rs.kind == headRecord) {
		return false
	}
	s := rs.store
	instant := func() time.Duration { return time.Duration(r.Int()) }
	switch rs.kind {
	case headRecord:
		s.position = position{version: s.version, epoch: r.Uint(), clock: instant(), revision: r.Int(), compacted: r.Int(), kept: r.Int()}
		s.timeline.retired, s.sessions.sweptAt, s.leases.lastSerial = r.Int(), instant(), r.Uint()
		if s.heldFrom = s.kept; rs.lean {
			s.heldFrom = r.Int()
		}
		s.dropUnsavedBefore(s.compacted) // a client may have asked for that
		rs.versions = mvcc.NewRestorer(s.db, s.heldFrom, s.revision)
		return s.clock >= 0 && s.kept <= s.heldFrom && s.heldFrom <= s.revision && -1 <= s.kept && s.kept <= s.compacted && s.compacted <= s.revision &&
			1 <= s.revision && s.revision <= maxRevision
	case periodRecord:
		p := period{from: instant(), to: instant(), revision: r.Int(), retiredFrom: r.Int(), retiredTo: r.Int()}
		s.timeline.periods = append(s.timeline.periods, p)
		return p.revision <= s.revision
	case compactionRecord:
		c := compaction{at: instant(), revision: r.Int()}
		s.timeline.compactions = append(s.timeline.compactions, c)
		return s.kept < c.revision && c.revision <= s.compacted
	case sessionRecord:
		rs.session = s.sessions.open(r.Uint(), instant())
		rs.session.setFloor(r.Uint())
	case outcomeRecord:
		o := newNumbered(r.Uint(), outcome{code: shardapi.Code(r.Uint()), revision: r.Int(), detail: r.Int()})
		if rs.session == nil || o.revision < 1 || o.revision > s.revision {
			return false
		}
		rs.session.outcomes = append(rs.session.outcomes, o)
	case leaseRecord, datedLeaseRecord, granterRecord, fullLeaseRecord, partNumbersRecord, expiredPartRecord,
		grantedAtRecord, datedExpiredPartRecord, intentRecord, deciderRecord, listingRecord, listedExpiredPartRecord,
		lostDatesRecord, forgottenPartRecord,
		listedPartRecord, endedCopyRecord, sealRecord, auditRecord:
		return s.leases.readRecord(rs.kind, r)
	case moveStateRecord:
		return rs.readMoveState(r)
	case runRecord:
		s.moves.guard.Run = shardapi.ReadRun(r)
		s.moves.guard.reopening = s.moves.guard.Run.Reopening()
	case freezeRecord:
		s.moves.guard.frozenAt = instant()
	case verdictRecord:
		s.comparison.verdict = shardapi.ReadVerdict(r)
	case unsureCreatesRecord:
		s.unsureCreates = shardapi.ReadUnsureCreates(r)
	case sweptRecord:
		s.dictionaries.sweptAt = instant()
	case ownershipRecord:
		return s.moves.own(r.Bytes()) == shardapi.OK
	case openDictionaryRecord:
		return s.dictionaries.add(r.Bytes()) == shardapi.OK
	case dictionaryRecord:
		return s.dictionaries.hold(r.Bytes()) != nil
	case versionRecord, loadedVersionRecord, packedVersionRecord, packedLoadedVersionRecord:
		return rs.readVersion(r)
	case endRecord:
		return rs.finish() && s.finishStriping()
	default:
		return s.readStripingRecord(rs.kind, r)
	}
	return true
}

func (rs *restoration) readMoveState(r *codec.Reader) bool {
	g := &rs.store.moves.guard
	g.loadedRevision = r.Int()
	saved := shardapi.ReadGates(r)
	g.Load, g.Loading = saved.Load, saved.Loading
	for _, f := range saved.Fences {
		if !g.setFence(f) {
			return false
		}
	}
	for _, m := range saved.Advisories {
		if !g.changeAdvisories(shardapi.AdvisoryChange{Advisory: m, Set: true}) {
			return false
		}
	}
	return g.loadedRevision <= maxStartRevision
}

func (rs *restoration) readVersion(r *codec.Reader) bool {
	var shown int64
	if rs.kind == loadedVersionRecord || rs.kind == packedLoadedVersionRecord {
		shown = r.Int()
	}
	rank, mod := r.Int(), r.Int()
	shown = cmp.Or(shown, mod)
	kv := etcdwire.KeyValue{Mod: shown, Create: shown - r.Int(), Version: r.Int(), Lease: r.Int(), Key: r.Bytes(), Value: r.Bytes()}
	if kv.Packed = rs.kind == packedVersionRecord || rs.kind == packedLoadedVersionRecord; kv.Packed {
		if id, _ := packing.Header(kv.Value); rs.store.Dictionaries().For(id) == nil {
			return false
		}
	}
	b := rs.blocks.Batch
	b.versions = append(b.versions, savedVersion{kv, mod, rank})
	return true
}

func (rs *restoration) finish() bool {
	s := rs.store
	if rs.blocks.Finish(); rs.inconsistent || rs.versions.Finish() != nil {
		return false
	}
	s.db.RetiredBytes = s.timeline.retired
	if s.stripe != nil && s.stripe.place.Steps > 0 && s.stripe.done == 0 {
		return true // a mirror's first directive brings its leases
	}
	for id := range s.db.Leases {
		if _, ok := s.leases.get(id); !ok && !s.moves.guard.sparesAny() {
			return false
		}
	}
	return true
}
