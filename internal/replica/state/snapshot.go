package state

import (
	"cmp"
	"encoding/binary"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A snapshot is snapshotMagic, a byte of its format, a byte that is 1 if it is lean, and blocks. A block is
// a length of four bytes, little-endian, and whole records. A record is a byte
// of its kind and then fields in the forms of package codec, as the function
// that writes it shows. sectionOf gives their order. Stores that have
// applied the same entries write the same records.
//
// A lean snapshot has one more field in its head record. Formats 1 (whole) and 2 (lean) lack
// the second byte, and are only read. From 5 on, the format says which cluster version is in force.
const (
	snapshotMagic   = "keyspace state\n"
	firstFormat     = 1
	firstLeanFormat = 2

	blockLengthBytes = 4
	blockBytes       = mvcc.StepBytes
	maxBlockBytes    = 64 << 20
)

const (
	headRecord byte = iota + 1
	periodRecord
	compactionRecord
	sessionRecord
	outcomeRecord // of the last session
	leaseRecord
	listedPartRecord
	endedCopyRecord
	versionRecord // in the order of mvcc's Dump
	endRecord
	moveStateRecord // left out if there is none
	loadedVersionRecord
	ownershipRecord // left out if there is none
	openDictionaryRecord
	dictionaryRecord // of any other, before the first version that needs it
	packedVersionRecord
	packedLoadedVersionRecord
	runRecord     // left out if there is none; since format 4
	sealRecord    // since format 4
	granterRecord // of a lease before it, unless that is 0; since format 4
	auditRecord   // since format 4
	freezeRecord  // left out if there is none; since format 4
)

const (
	verdictRecord byte = iota + 36 // left out if there is none; since format 5
	sweptRecord                    // likewise
)

// unsureCreatesRecord is left out if there are none; since format 7.
const unsureCreatesRecord byte = 96

// sectionOf numbers the kinds of record in the order in which they come. Kinds of one section may mix.
func sectionOf(kind byte) byte {
	if isStripingRecord(kind) {
		return endedCopyRecord
	}
	switch kind {
	case outcomeRecord:
		return sessionRecord
	case datedLeaseRecord, granterRecord, fullLeaseRecord, partNumbersRecord, expiredPartRecord,
		grantedAtRecord, datedExpiredPartRecord, intentRecord, deciderRecord, listingRecord, listedExpiredPartRecord,
		lostDatesRecord, forgottenPartRecord:
		return leaseRecord
	case moveStateRecord, runRecord, freezeRecord, sealRecord, auditRecord, ownershipRecord, openDictionaryRecord, verdictRecord, sweptRecord, unsureCreatesRecord:
		return endedCopyRecord
	case loadedVersionRecord, dictionaryRecord, packedVersionRecord, packedLoadedVersionRecord:
		return versionRecord
	}
	return kind
}

// A Snapshot is the whole state at one moment. Until Close, it keeps the
// store from freeing the history of that moment.
type Snapshot struct {
	store *Store
	position
	timeline           timeline
	sessions           sessions
	guard              guard
	verdict            *shardapi.Verdict
	unsureCreates      shardapi.UnsureCreates
	leases             leaseTables
	open, dictionaries packing.Set
	trimmed            map[*packing.Dictionary]*packing.Dictionary // nil unless TrimDictionaries was called
	sweptAt            time.Duration
	striping           striping
	sure               bool // to become complete
	release            sync.Once
}

// Snapshot must be called between calls of Apply. It copies no keys or leases.
func (s *Store) Snapshot() *Snapshot { return s.snapshotFrom(s.oldestHeld()) }

func (s *Store) snapshotFrom(revision int64) *Snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pins.add(revision)
	at := s.position
	at.heldFrom = revision
	return &Snapshot{
		store: s, guard: s.moves.guard, position: at, timeline: s.timeline.clone(), sessions: s.sessions.clone(),
		leases: s.leases.clone(), striping: s.copyStriping(), unsureCreates: s.unsureCreates,
		open: s.dictionaries.open, dictionaries: s.Dictionaries(), sweptAt: s.dictionaries.sweptAt, verdict: s.comparison.verdict,
	}
}

// Close lets the store free what only the snapshot needed. It must not run beside WriteTo.
func (p *Snapshot) Close() { p.release.Do(func() { p.store.pins.remove(p.heldFrom) }) }

// WriteTo writes the snapshot while the store goes on applying. It holds no lock while it waits for w.
func (p *Snapshot) WriteTo(w io.Writer) (int64, error) {
	n, err := w.Write(codec.AppendBool(append([]byte(snapshotMagic), byte(p.version.Format())), p.incomplete()))
	out := blockWriter{w: w, written: int64(n), err: err, block: make([]byte, blockLengthBytes)}
	p.writeBookkeeping(&out)
	p.striping.write(&out)
	p.writeVersions(&out)
	out.record(endRecord)
	out.flush()
	return out.written, out.err
}

func (p *Snapshot) writeBookkeeping(out *blockWriter) {
	out.record(headRecord, int64(p.epoch), int64(p.clock), p.revision, p.compacted, p.kept,
		p.timeline.retired, int64(p.sessions.sweptAt), int64(p.leases.lastSerial))
	if p.incomplete() {
		out.block = codec.AppendInt(out.block, p.heldFrom)
	}
	for _, t := range p.timeline.periods {
		out.record(periodRecord, int64(t.from), int64(t.to), t.revision, t.retiredFrom, t.retiredTo)
	}
	for _, c := range p.timeline.compactions {
		out.record(compactionRecord, int64(c.at), c.revision)
	}
	for _, id := range slices.Sorted(maps.Keys(p.sessions.byID)) {
		s := p.sessions.byID[id]
		out.record(sessionRecord, int64(id), int64(s.usedAt), int64(s.floor))
		for _, o := range s.outcomes {
			out.record(outcomeRecord, int64(o.seq), int64(o.code), o.revision, o.detail)
		}
	}
	p.leases.write(out)
	if p.guard.Load != "" || len(p.guard.Fences)+len(p.guard.Advisories) > 0 {
		out.record(moveStateRecord, p.guard.loadedRevision)
		out.block = p.guard.AppendGates(out.block)
	}
	if p.guard.Run != (shardapi.Run{}) {
		out.record(runRecord)
		out.block = p.guard.Run.Append(out.block)
	}
	if p.guard.frozenAt != 0 {
		out.record(freezeRecord, int64(p.guard.frozenAt))
	}
	if p.verdict != nil {
		out.record(verdictRecord)
		out.block = p.verdict.Append(out.block)
	}
	if len(p.unsureCreates) > 0 {
		out.record(unsureCreatesRecord)
		out.block = p.unsureCreates.AppendLast(out.block)
	}
	if p.sweptAt != 0 {
		out.record(sweptRecord, int64(p.sweptAt))
	}
	for _, d := range p.open {
		out.record(openDictionaryRecord)
		out.block = codec.AppendBytes(out.block, d.Bytes())
	}
	if p.guard.owned != nil {
		out.record(ownershipRecord)
		out.block = codec.AppendBytes(out.block, p.guard.owned.Append(nil))
	}
}

// eachVersion calls between now and then, with no lock held, and ends at its error. visit returns how many bytes' work it did.
func (p *Snapshot) eachVersion(visit func(v *mvcc.Version, rank int64) int, between func() error) (err error) {
	s := p.store
	var reader mvcc.Reader
	h := hold{store: s}
	stopIfUseless := func() {
		if s.closed && err == nil {
			err = ErrClosed
		}
		if err != nil {
			reader.Stop()
		}
	}
	reader.Detach = h.detach
	reader.Pause = func() {
		h.release()
		if err == nil {
			err = between()
		}
		h.take()
		stopIfUseless()
	}
	h.take()
	defer h.release()
	reader.Reset(s.db)
	stopIfUseless()
	reader.Dump(p.heldFrom, p.revision, func(v *mvcc.Version, rank int64) { reader.Copied(visit(v, rank)) })
	return err
}

func (p *Snapshot) writeVersions(out *blockWriter) {
	written, renamed := slices.Clone(p.open), []byte(nil)
	err := p.eachVersion(func(v *mvcc.Version, rank int64) int {
		value, copied := v.Value(), int(v.Size())
		if id, _ := packing.Header(value); v.Packed() {
			d := p.dictionaries.For(id)
			if p.trimmed != nil {
				d = p.trimmed[d]
				renamed = packing.AppendRenamed(renamed[:0], value, d.ID())
				value = renamed
			}
			if written.Find(d.ID()) == nil {
				out.block, written = codec.AppendBytes(append(out.block, dictionaryRecord), d.Bytes()), append(written, d)
				copied += len(d.Bytes())
			}
		}
		out.block = appendVersion(out.block, v, rank, value, v.Packed())
		return copied
	}, func() error {
		out.flushIfFull()
		return out.err
	})
	out.err = cmp.Or(out.err, err)
}

func appendVersion(b []byte, v *mvcc.Version, rank int64, value []byte, packed bool) []byte {
	switch {
	case v.Loaded() && packed:
		b = codec.AppendInt(append(b, packedLoadedVersionRecord), v.ModRevision())
	case v.Loaded():
		b = codec.AppendInt(append(b, loadedVersionRecord), v.ModRevision())
	case packed:
		b = append(b, packedVersionRecord)
	default:
		b = append(b, versionRecord)
	}
	b = codec.AppendInt(codec.AppendInt(b, rank), v.Mod)
	b = codec.AppendInt(codec.AppendInt(codec.AppendInt(b, v.ModRevision()-v.Create()), v.Version()), v.Lease())
	return codec.AppendBytes(codec.AppendBytes(b, v.Key()), value)
}

// A blockWriter does nothing more once it has an error.
type blockWriter struct {
	w       io.Writer
	block   []byte // begins with room for its length
	singly  bool   // each record is a block
	written int64
	err     error
}

func (out *blockWriter) record(kind byte, fields ...int64) {
	out.flushIfFull()
	out.block = append(out.block, kind)
	for _, field := range fields {
		out.block = codec.AppendInt(out.block, field)
	}
}

func (out *blockWriter) flushIfFull() {
	if out.singly || len(out.block) >= blockBytes {
		out.flush()
	}
}

func (out *blockWriter) flush() {
	if out.err == nil && len(out.block) > blockLengthBytes {
		binary.LittleEndian.PutUint32(out.block, uint32(len(out.block)-blockLengthBytes))
		var n int
		n, out.err = out.w.Write(out.block)
		out.written += int64(n)
	}
	out.block = out.block[:blockLengthBytes]
}
