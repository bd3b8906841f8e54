package state

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"

	"keyspace/internal/codec"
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

// A decodedEntry's commands alias the entry or its own buffer.
type decodedEntry struct {
	clock    time.Duration
	commands []shardapi.Command
	buffer   []byte
}

func (d *decodedEntry) decode(entry []byte) error {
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
