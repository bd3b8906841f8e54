package brief

import (
	"encoding/binary"
	"hash/crc32"
	"math"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/packing"
)

// A large value may travel as edits to the one that it replaced: a CRC-32C of the value, and then edits of package packing.
// A router holds such a value as it came: an earlier one, and a series of edits, each after its length.

const (
	checksumBytes = 4
	// A value that packs to less than leastEditedBytes is not worth two unpackings.
	leastEditedBytes, mostEditsBytes = 1 << 10, 4 << 10
	// Each wholeEvery-th version of a key is sent whole, so that no series grows long.
	wholeEvery = 12
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// MayEdit reports whether a change of stored values suits Edits. Values that do not pack, as encrypted ones, share no bytes.
func MayEdit(kv, prev *etcdwire.KeyValue) bool {
	return kv.Packed && len(kv.Value) >= leastEditedBytes && kv.Version == prev.Version+1 && kv.Version%wholeEvery != 0 &&
		max(etcdwire.PlainSize(kv.Value, true), etcdwire.PlainSize(prev.Value, prev.Packed)) <= math.MaxUint16
}

// Edits returns those that make a plain value of the previous one, or nil unless they halve its packed size.
func Edits(prev, value []byte, packedBytes int) []byte {
	edits := binary.LittleEndian.AppendUint32(make([]byte, 0, leastEditedBytes/2), crc32.Checksum(value, castagnoli))
	if edits, ok := packing.AppendEdits(edits, prev, value, min(packedBytes/2, mostEditsBytes)); ok {
		return edits
	}
	return nil
}

func editedSize(edits []byte) int { return packing.EditedSize(edits[min(len(edits), checksumBytes):]) }

// valueSizes returns those of both plain values.
func (c *Change) valueSizes() (size, prevSize int) {
	size, prevSize = etcdwire.PlainSize(c.KV.Value, c.KV.Packed), etcdwire.PlainSize(c.Prev.Value, c.Prev.Packed)
	if len(c.Edits) > 0 {
		size = editedSize(c.Edits)
	}
	for series := codec.NewReader(c.PrevEdits); series.Len() > 0; {
		prevSize = editedSize(series.Bytes())
	}
	return size, prevSize
}

// applyEdits makes the values that need edits plain, in rooms.
func (c *Change) applyEdits(rooms *[2][]byte, dictionaries packing.Set) (err error) {
	if c.Prev.Packed {
		rooms[0], err = dictionaries.Unpack(rooms[0][:0], c.Prev.Key, c.Prev.Value)
		c.Prev.Value, c.Prev.Packed = rooms[0], false
	}
	for series := codec.NewReader(c.PrevEdits); err == nil && series.Len() > 0; {
		edits := series.Bytes()
		c.Prev.Value, err = apply(rooms[1][:0], c.Prev.Value, edits, series.Len() == 0)
		rooms[0], rooms[1] = c.Prev.Value, rooms[0]
	}
	if err == nil && len(c.Edits) > 0 {
		rooms[1], err = apply(rooms[1][:0], c.Prev.Value, c.Edits, true)
		c.KV.Value = rooms[1]
	}
	return err
}

func apply(room, from, edits []byte, check bool) ([]byte, error) {
	if len(edits) < checksumBytes {
		return room, codec.ErrMalformed
	}
	value, err := packing.ApplyEdits(room, from, edits[checksumBytes:])
	if err == nil && check && crc32.Checksum(value, castagnoli) != binary.LittleEndian.Uint32(edits) {
		err = packing.ErrCorrupt
	}
	return value, err
}
