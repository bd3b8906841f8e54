package state

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"

	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// An entry, after any version.Stamp and leaseNote, is a format byte, the shard's clock as a varint, and then commands,
// either as they are or as one S2 block. In a split entry the commands' packed values
// come before that block, together and after their length, so that nobody packs them again.
const (
	plainEntry      byte = iota + 1
	compressedEntry      // only read
	splitEntry

	limitedEntry byte = 0x20 // added to a format if Limits follow the clock
)

// MaxEntryBytes bounds the commands of a compressed entry. Larger ones stay plain.
const MaxEntryBytes = 64 << 20

type entryScratch struct {
	heads, block []byte
	values       [][]byte
}

var entryScratches = sync.Pool{New: func() any { return new(entryScratch) }}

// ErrCorrupt is in the chain of any error about an entry or snapshot that cannot be decoded.
var ErrCorrupt = errors.New("corrupt state data")

// EncodeEntry returns a log entry without Limits.
func EncodeEntry(clock time.Duration, commands []byte) []byte {
	return Limits{}.EncodeEntry(clock, commands)
}

// EncodeEntry returns a log entry of the shard's clock and any number of encoded Commands, which are to run within the limits.
func (l Limits) EncodeEntry(clock time.Duration, commands []byte) []byte {
	const minCompressedBytes = 2048 // a single small write gains too little for the delay
	var room [48]byte
	prefix := codec.AppendInt(append(room[:0], plainEntry), int64(clock))
	if l != (Limits{}) {
		prefix[0] |= limitedEntry
		prefix = codec.AppendInt(codec.AppendInt(prefix, l.ValueBytes), l.ReplyBytes)
	}
	if len(commands) < minCompressedBytes || len(commands) > MaxEntryBytes {
		return slices.Concat(prefix, commands)
	}
	s := entryScratches.Get().(*entryScratch)
	defer entryScratches.Put(s)
	s.heads, s.values = s.heads[:0], append(s.values[:0], nil)
	valueBytes, r := 0, codec.NewReader(commands)
	for r.Len() > 0 {
		c := shardapi.ReadCommand(&r)
		s.heads, s.values, valueBytes = c.AppendHead(s.heads), append(s.values, c.Packed), valueBytes+len(c.Packed)
	}
	defer clear(s.values)
	if s.block = s2.Encode(s.block[:cap(s.block)], s.heads); r.Err() != nil || len(s.block) >= len(s.heads)*7/8 {
		return slices.Concat(prefix, commands)
	}
	prefix[0] = prefix[0]&limitedEntry | splitEntry
	s.values[0] = codec.AppendUint(prefix, uint64(valueBytes))
	return bytes.Join(append(s.values, s.block), nil)
}

// A DecodedEntry is what can be done with an entry without the store, and so
// beside Apply. Its commands alias the entry or its own buffer. It may be reused.
type DecodedEntry struct {
	version  version.Number // that it puts in force, or 0
	clock    time.Duration
	limits   Limits
	commands []shardapi.Command
	buffer   []byte
	requests []etcdwire.Request // of the first commands; one with no Ops is left for Apply to parse
}

// ParseAll spares Apply the parsing of the usual writes.
func (d *DecodedEntry) ParseAll() {
	const mostCommands, mostParts = 4096, 8 // which bound the memory that is kept
	n := min(len(d.commands), mostCommands)
	d.requests = slices.Grow(d.requests[:0], n)[:n]
	for i := range d.requests {
		c, r := &d.commands[i], &d.requests[i]
		if !isKeyValueWrite(c.Op) || r.ParseCommand(c) != nil || cap(r.Ops)+cap(r.Compares) > mostParts {
			*r = etcdwire.Request{}
		}
	}
}

// request returns what ParseAll made of a command, or else parses it into room. It returns nil unless that is a valid key-value write.
func (d *DecodedEntry) request(i int, room *etcdwire.Request) *etcdwire.Request {
	if i < len(d.requests) && len(d.requests[i].Ops) > 0 {
		return &d.requests[i]
	}
	if c := &d.commands[i]; !isKeyValueWrite(c.Op) || room.ParseCommand(c) != nil {
		return nil
	}
	return room
}

const fetchLead = 8

// fetch starts to bring a command into the cache, which it has left while it awaited its commit, or is in
// another core's. What points to its parts must have come first, so it also fetches that of a later one.
func (d *DecodedEntry) fetch(i int) {
	const mostBytes = 512
	if later := i + fetchLead; later < len(d.requests) {
		mvcc.Fetch(d.commands[later : later+1])
		mvcc.Fetch(d.requests[later : later+1])
	}
	if i < 0 || i >= len(d.commands) {
		return
	}
	c := &d.commands[i]
	mvcc.Fetch(c.Body[:min(len(c.Body), mostBytes)])
	mvcc.Fetch(c.Packed[:min(len(c.Packed), mostBytes)])
	if i < len(d.requests) {
		mvcc.Fetch(d.requests[i].Ops)
		mvcc.Fetch(d.requests[i].Compares)
	}
}

// Decode reads an entry.
func (d *DecodedEntry) Decode(entry []byte) (err error) {
	d.requests = d.requests[:0]
	if d.version, entry, err = version.CutStamp(entry); err != nil {
		return err
	}
	_, entry = cutLeaseNote(entry)
	r := codec.NewReader(entry)
	format := r.Byte()
	d.clock = time.Duration(r.Int())
	if d.limits = (Limits{}); format&limitedEntry != 0 {
		format, d.limits = format&^limitedEntry, Limits{ValueBytes: r.Int(), ReplyBytes: r.Int()}
	}
	values := &r
	if format == splitEntry {
		values = new(codec.NewReader(r.Bytes()))
	}
	switch {
	case r.Err() != nil || d.clock < 0:
		return fmt.Errorf("%w: entry has no clock", ErrCorrupt)
	case format == compressedEntry || format == splitEntry:
		block := r.Rest()
		if n, err := s2.DecodedLen(block); err != nil || n > MaxEntryBytes {
			return fmt.Errorf("%w: entry has a bad length", ErrCorrupt)
		}
		plain, err := s2.Decode(d.buffer[:cap(d.buffer)], block)
		if err != nil {
			return fmt.Errorf("%w: entry: %w", ErrCorrupt, err)
		}
		d.buffer, r = plain, codec.NewReader(plain)
	case format != plainEntry:
		return fmt.Errorf("%w: entry has unknown format %d", ErrCorrupt, format)
	}
	for d.commands = d.commands[:0]; r.Len() > 0; {
		d.commands = append(d.commands, shardapi.ReadSplitCommand(&r, values))
	}
	if r.Err() != nil || values.Err() != nil || values.Len() > 0 {
		return fmt.Errorf("%w: entry: %w", ErrCorrupt, codec.ErrMalformed)
	}
	return nil
}
