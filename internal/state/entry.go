package state

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"

	"keyspace/internal/codec"
	"keyspace/internal/etcdwire"
	"keyspace/internal/shardapi"
)

// An entry is a format byte, the shard's clock as a varint, and then commands,
// either as they are or as one S2 block.
const (
	plainEntry byte = iota + 1
	compressedEntry
)

// MaxEntryBytes bounds the commands of a compressed entry. Larger ones stay plain.
const MaxEntryBytes = 64 << 20

var scratchBuffers = sync.Pool{New: func() any { return new([]byte) }}

// ErrCorrupt is in the chain of any error about an entry or snapshot that cannot be decoded.
var ErrCorrupt = errors.New("corrupt state data")

// EncodeEntry returns a log entry of the shard's clock and any number of encoded Commands.
func EncodeEntry(clock time.Duration, commands []byte) []byte {
	const minCompressedBytes = 2048 // a single small write gains too little for the delay
	var room [11]byte
	prefix := codec.AppendInt(append(room[:0], plainEntry), int64(clock))
	if len(commands) >= minCompressedBytes && len(commands) <= MaxEntryBytes {
		scratch := scratchBuffers.Get().(*[]byte)
		defer scratchBuffers.Put(scratch)
		*scratch = s2.Encode((*scratch)[:cap(*scratch)], commands)
		if len(*scratch) < len(commands)*7/8 {
			prefix[0], commands = compressedEntry, *scratch
		}
	}
	return slices.Concat(prefix, commands)
}

// A DecodedEntry is what can be done with an entry without the store, and so
// beside Apply. Its commands alias the entry or its own buffer. It may be reused.
type DecodedEntry struct {
	clock    time.Duration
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
		if !isKeyValueWrite(c.Op) || r.Parse(c.Op, c.Body) != nil || cap(r.Ops)+cap(r.Compares) > mostParts {
			*r = etcdwire.Request{}
		}
	}
}

// Decode reads an entry.
func (d *DecodedEntry) Decode(entry []byte) error {
	d.requests = d.requests[:0]
	r := codec.NewReader(entry)
	format := r.Byte()
	d.clock = time.Duration(r.Int())
	switch {
	case r.Err() != nil || d.clock < 0:
		return fmt.Errorf("%w: entry has no clock", ErrCorrupt)
	case format == compressedEntry:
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
		d.commands = append(d.commands, shardapi.ReadCommand(&r))
	}
	if r.Err() != nil {
		return fmt.Errorf("%w: entry: %w", ErrCorrupt, r.Err())
	}
	return nil
}
