package wal

import (
	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/wire/codec"
)

// An entryID names an entry of the Raft log.
type entryID struct{ index, term uint64 }

// A manifest is all that the log knows besides its entries. Every write repeats it.
type manifest struct {
	run         uint64 // drawn by each Open, so that two histories never share a write
	priorRun    uint64 // of the write before this one
	term        uint64
	vote        uint64
	commit      uint64
	snapshot    entryID // zero if there is none
	base        entryID // the entry before the first that is kept; at most snapshot, unless it ends a gap
	headEnd     uint64  // the last entry before the gap, or 0 if there is none
	last        uint64  // the log's last index, or 0 if that is where the newest entries end
	firstWrite  uint64  // earlier writes are void, and their segments need not exist
	lineage     Lineage
	seal        Seal
	copied      uint64 // Standing.Copied
	mileages    string // Standing.Mileages
	gapRoster   string // Gap.Roster; void if there is no gap
	lost        bool
	endsSegment bool // and the next segment exists
}

func (m *manifest) numbers() [11]*uint64 {
	return [...]*uint64{
		&m.run, &m.priorRun, &m.term, &m.vote, &m.commit, &m.snapshot.index, &m.snapshot.term,
		&m.base.index, &m.base.term, &m.firstWrite, &m.lineage.Epoch,
	}
}

// trailer returns the numbers that follow a write's entries. Format 1 has none.
func (m *manifest) trailer() []*uint64 {
	return []*uint64{&m.lineage.ID, &m.lineage.Origin, &m.lineage.Token, &m.seal.Keepers, &m.seal.Sum, &m.copied, &m.last, &m.headEnd}
}

// A slot says where one entry is.
type slot struct {
	term    uint64
	segment uint64
	offset  int64 // of the entry's data, counting only the segment's payload
	size    uint32
	kind    raftpb.EntryType
}

func (s slot) follows(before slot) bool {
	return s.segment == before.segment && s.offset > before.offset
}

// A record is the payload of one write.
type record struct {
	manifest
	firstIndex uint64 // of slots
	slots      []slot
}

// encodeRecord lays out in buf the write that goes at fileOffset of a segment,
// and appends a slot for each entry to slots.
func encodeRecord(buf *sectorBuffer, m manifest, entries []*raftpb.Entry, segment uint64, fileOffset int64, slots []slot) []slot {
	b := make([]byte, 0, 128)
	for _, field := range m.numbers() {
		b = codec.AppendUint(b, *field)
	}
	b = codec.AppendBool(codec.AppendBool(b, m.lost), m.endsSegment)
	var firstIndex uint64
	if len(entries) > 0 {
		firstIndex = entries[0].GetIndex()
	}
	buf.add(codec.AppendUint(codec.AppendUint(b, firstIndex), uint64(len(entries))))
	for _, e := range entries {
		b = append(codec.AppendUint(b[:0], e.GetTerm()), byte(e.GetType()))
		buf.add(codec.AppendUint(b, uint64(len(e.Data))))
		slots = append(slots, slot{e.GetTerm(), segment, payloadOffset(fileOffset) + buf.payload, uint32(len(e.Data)), e.GetType()})
		buf.add(e.Data)
	}
	b = b[:0]
	for _, field := range m.trailer() {
		if field == &m.copied && m.copied|m.last|m.headEnd == 0 && m.mileages == "" { // they are the last, and seldom set
			break
		}
		b = codec.AppendUint(b, *field)
	}
	if m.headEnd != 0 && m.gapRoster != "" {
		b = codec.AppendBytes(codec.AppendBytes(b, m.mileages), m.gapRoster)
	} else if m.mileages != "" {
		b = codec.AppendBytes(b, m.mileages)
	}
	buf.add(b)
	return slots
}

// parseRecord decodes the payload of the write at fileOffset of a segment.
func parseRecord(payload []byte, segment uint64, fileOffset int64) (record, error) {
	var rec record
	r := codec.NewReader(payload)
	for _, field := range rec.numbers() {
		*field = r.Uint()
	}
	rec.lost, rec.endsSegment, rec.firstIndex = r.Bool(), r.Bool(), r.Uint()
	rec.slots = make([]slot, r.Count())
	for i := range rec.slots {
		term, kind, size := r.Uint(), raftpb.EntryType(r.Byte()), len(r.Bytes())
		offset := payloadOffset(fileOffset) + int64(len(payload)-r.Len()-size)
		rec.slots[i] = slot{term, segment, offset, uint32(size), kind}
	}
	for _, field := range rec.trailer() {
		if r.Len() > 0 { // format 1 ends here, or has the zeros that fill its sector
			*field = r.Uint()
		}
	}
	for _, field := range []*string{&rec.mileages, &rec.gapRoster} {
		if r.Len() > 0 {
			*field = string(r.Bytes())
		}
	}
	return rec, r.Err()
}
