package wal

import (
	"errors"
	"io"
	"io/fs"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/disk"
)

// segmentTemp is the temporary file in which segments are made, one at a time.
const segmentTemp = 0

// createSegment publishes a segment that holds the given sectors.
func (d directory) createSegment(number, version uint64, sectors []byte) error {
	return d.publish(segmentTemp, d.file(number, segmentSuffix), disk.Foreground, func(f disk.File) error {
		_, err := f.WriteAt(append(encodeHeader(segmentMagic, version, d.id), sectors...), 0)
		return err
	})
}

// createLog publishes a segment whose one write voids all earlier ones.
func (d directory) createLog(m manifest, format uint64, entries []*raftpb.Entry) error {
	var buf sectorBuffer
	m.last, m.headEnd = 0, 0
	encodeRecord(&buf, m, entries, m.firstWrite, headerBytes, nil)
	buf.finish(m.firstWrite, headerBytes)
	return d.createSegment(m.firstWrite, format, buf.sectors)
}

// A tail is what follows a segment's complete writes, from harmless to fatal.
type tail uint8

const (
	tailBlank   tail = iota // nothing was written
	tailTorn                // some sectors of the next write, as a power cut leaves them
	tailGarbled             // where the next write would be, a sector that no power cut leaves
	tailHole                // sectors of a later write, which prove that the next one was synced
)

// A scan is the content of one segment.
type scan struct {
	number    uint64
	version   uint64
	records   []record // of the writes from number on
	lastStart int64    // the last complete write is at [lastStart, end)
	end       int64
	tail      tail
}

func (s *scan) nextWrite() uint64 { return s.number + uint64(len(s.records)) }

func (s *scan) ended() bool { return len(s.records) > 0 && s.records[len(s.records)-1].endsSegment }

// scanSegment reads a segment by way of *buf, which it may grow.
func (d directory) scanSegment(number uint64, buf *[]byte) (*scan, error) {
	path := d.file(number, segmentSuffix)
	f, err := d.fs.Open(path)
	if err != nil {
		return nil, err
	}
	size, err := f.Size()
	if err == nil {
		*buf = slices.Grow((*buf)[:0], int(size))[:size]
		_, err = f.ReadAt(*buf, 0)
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return nil, err
	}
	s := &scan{number: number, end: headerBytes}
	if s.version, err = checkHeader(path, *buf, segmentMagic, d.id); err != nil {
		return nil, err
	}
	var payload []byte
	for {
		end, complete := findWriteEnd(*buf, s.end, s.nextWrite())
		if !complete {
			s.tail = judgeTail(*buf, s.end, s.nextWrite(), s.version)
			return s, nil
		}
		payload = appendPayloads(payload[:0], (*buf)[s.end:end])
		rec, err := parseRecord(payload, number, s.end)
		if err != nil {
			return nil, corrupt(path, s.end, err.Error())
		}
		s.records, s.lastStart, s.end = append(s.records, rec), s.end, end
	}
}

// findWriteEnd returns the end of the write that should begin at start, if it is complete.
func findWriteEnd(file []byte, start int64, write uint64) (int64, bool) {
	var previous sectorHeader
	for at := start; ; at += sectorBytes {
		h, ok := parseSector(file[at:], at)
		if !ok || h.write != write || (at > start && h.left != previous.left-1) {
			return 0, false
		}
		if h.left == 0 {
			return at + sectorBytes, true
		}
		previous = h
	}
}

// judgeTail says what is at start, where the given write is not complete.
func judgeTail(file []byte, start int64, write, version uint64) tail {
	verdict := tailBlank
	reach := start                   // the write, and the start of the one after it, lie at or below this
	firstGarbled := int64(len(file)) // none so far
	firstCut := firstGarbled
	for at := start; at < int64(len(file)); at += sectorBytes {
		switch h, ok := parseSector(file[at:], at); {
		case ok && h.write > write:
			return tailHole
		case ok && h.write == write:
			verdict, reach = tailTorn, max(reach, at+(int64(h.left)+1)*sectorBytes)
		case isBlank(file[at:]):
		case !isCut(file[at:], write):
			firstGarbled = min(firstGarbled, at)
		default:
			firstCut = min(firstCut, at)
		}
	}
	// A sector that stops short may be a spoilt one of a whole write. It cannot be if the write's last sector is
	// missing. Otherwise it is taken for a tear only where the builds of formats 1 and 2 cut their writes.
	const leastStepBytes = 64 << 10
	lastAt := max(reach-sectorBytes, start)
	unfinished := lastAt+sectorBytes > int64(len(file)) || isBlank(file[lastAt:])
	if !unfinished && (version > 2 || firstCut < start+leastStepBytes) {
		firstGarbled = min(firstGarbled, firstCut)
	}
	if firstGarbled <= reach && firstGarbled < int64(len(file)) {
		return tailGarbled
	}
	return verdict
}

// readPayload returns the bytes [from, to) of a segment's payload.
func (d directory) readPayload(segment uint64, from, to int64) ([]byte, error) {
	path := d.file(segment, segmentSuffix)
	f, err := d.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, corrupt(path, 0, "the file is missing")
	} else if err != nil {
		return nil, err
	}
	start := sectorOffset(from)
	sectors := make([]byte, sectorOffset(to+payloadBytes-1)-start)
	_, err = f.ReadAt(sectors, start)
	if err = errors.Join(err, f.Close()); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	for at := int64(0); at < int64(len(sectors)); at += sectorBytes {
		if h, ok := parseSector(sectors[at:], start+at); !ok || h.write < segment {
			return nil, corrupt(path, start+at, "bad sector")
		}
	}
	return appendPayloads(sectors[:0], sectors)[from%payloadBytes:][:to-from], nil
}
