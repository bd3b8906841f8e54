// Package packing makes single values small, with a dictionary that is learned from values like them.
//
// A packed value is
//
//	its dictionary's ID, in 6 bytes | its plain size | how many literals it has | the literals | steps
//
// where numbers are varints. The literals are the bytes that were found nowhere else, in the
// dictionary's Huffman code (see literals.go). A step takes some of them and then copies a run of
// bytes. Its first byte is a source, in the top two bits, and a count of literals, to which a varint
// is added if it is 63. The run's length follows, less minRun, and then what the source needs.
// The literals that no step takes end the value.
//
// Logs, snapshots and backups hold packed values and dictionaries, so neither format may change.
// How Pack chooses its steps, and Learn its text, may.
//
// A Dictionary and a Set never change, and are safe for concurrent use.
package packing

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"slices"
	"sync"
)

// The sources of a run. The diagonal is the place in the dictionary's text where the last run from
// there ended, moved on by all that has been written since: objects of a kind differ in fields of fixed size.
const (
	onDiagonal   = iota
	nearDiagonal // a signed byte: how far from it
	inText       // three bytes, little-endian: the offset
	inValue      // a varint: how far back in the key and the value, taken as one
)

const (
	idBytes      = 6
	minRun       = 4
	manyLiterals = 63

	remnantMark = 0 // which no code has as a length

	maxTextBytes = 512 << 10
	// MaxValueBytes bounds the plain size of a packed value.
	MaxValueBytes = 2 << 20
)

// ErrCorrupt is returned for bytes that are not the packed value or the dictionary that they should be.
var ErrCorrupt = errors.New("packing: corrupt data")

// An ID is a hash of a dictionary, so it means the same in every shard and backup. No dictionary has ID 0.
type ID uint64

// A Dictionary is text that values tend to repeat, and a code for the rest.
//
// A remnant is one that stands for some others, and has only the text that certain values take from them. Nothing is packed with it.
type Dictionary struct {
	id    ID
	names []ID   // those that a remnant stands for, ascending
	bytes []byte // in a remnant remnantMark, a count and names; then the length of each literal's code, and text
	text  []byte
	code  *code
	sum   uint64            // of bytes and code
	index func() *textIndex // built on first use, since only packing needs it
}

// Parse returns the dictionary whose Bytes these are.
func Parse(b []byte) (*Dictionary, error) {
	names, body := cutNames(b)
	if len(body) < symbols || len(body) > symbols+maxTextBytes || !slices.IsSorted(names) {
		return nil, ErrCorrupt
	}
	code, ok := newCode([symbols]byte(body))
	if !ok {
		return nil, ErrCorrupt
	}
	sum := sha256.Sum256(b)
	d := &Dictionary{id: readID(sum[:]) | 1, names: names, bytes: bytes.Clone(b), code: code}
	d.text = d.bytes[len(b)-len(body)+symbols:]
	d.sum = d.checksum()
	d.index = sync.OnceValue(func() *textIndex {
		index := newTextIndex(len(d.text))
		index.add(d.text, 0)
		return index
	})
	return d, nil
}

// cutNames returns no body if a remnant's names are malformed.
func cutNames(b []byte) (names []ID, body []byte) {
	if len(b) == 0 || b[0] != remnantMark {
		return nil, b
	}
	count, body := cutNumber(b[1:])
	if count <= 0 || count*idBytes > len(body) {
		return nil, nil
	}
	for range count {
		names, body = append(names, readID(body)), body[idBytes:]
	}
	return names, body
}

// StandsFor returns the IDs whose values a remnant unpacks, and nil for any other dictionary.
func (d *Dictionary) StandsFor() []ID { return d.names }

// ID returns the dictionary's name, or 0 for a nil one.
func (d *Dictionary) ID() ID {
	if d == nil {
		return 0
	}
	return d.id
}

// Bytes returns the dictionary as it is stored and sent. It panics as Verify does.
func (d *Dictionary) Bytes() []byte {
	d.Verify()
	return d.bytes
}

// Verify panics if the dictionary has been spoilt in memory. It reads all of it, which is too much to do for each value.
func (d *Dictionary) Verify() {
	if d.checksum() != d.sum {
		panic("a dictionary has been spoilt in memory: test this machine's memory")
	}
}

var sumSeed = maphash.MakeSeed()

func (d *Dictionary) checksum() uint64 {
	return maphash.Bytes(sumSeed, d.bytes) + maphash.Comparable(sumSeed, *d.code)
}

func readID(b []byte) ID {
	return ID(binary.LittleEndian.Uint32(b)) | ID(binary.LittleEndian.Uint16(b[4:]))<<32
}

func appendID(b []byte, id ID) []byte {
	return binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(b, uint32(id)), uint16(id>>32))
}

// Header returns the dictionary that a packed value needs, and its plain size. Both are 0 if it has no valid header.
func Header(packed []byte) (id ID, size int) {
	id, size, _ = cutHeader(packed)
	return id, size
}

func cutHeader(packed []byte) (id ID, size int, rest []byte) {
	if len(packed) <= idBytes {
		return 0, 0, nil
	}
	if size, rest = cutNumber(packed[idBytes:]); size <= 0 {
		return 0, 0, nil
	}
	return readID(packed), size, rest
}

// cutNumber reads a varint. It returns -1 unless there is one, and it is no more than twice MaxValueBytes.
func cutNumber(b []byte) (n int, rest []byte) {
	v, length := binary.Uvarint(b)
	if length <= 0 || v > 2*MaxValueBytes {
		return -1, nil
	}
	return int(v), b[length:]
}

// A Set is some dictionaries, oldest first.
type Set []*Dictionary

// Find returns nil if the set has no such dictionary.
func (s Set) Find(id ID) *Dictionary {
	for _, d := range slices.Backward(s) {
		if d.id == id {
			return d
		}
	}
	return nil
}

// For returns what unpacks a value that has an ID in its header: that dictionary, or else a remnant of it, or else nil.
func (s Set) For(id ID) *Dictionary {
	if d := s.Find(id); d != nil {
		return d
	}
	for _, d := range s {
		if _, stands := slices.BinarySearch(d.names, id); stands {
			return d
		}
	}
	return nil
}

// Sum is equal for sets of the same dictionaries.
func (s Set) Sum() (sum uint64) {
	for _, d := range s {
		sum += uint64(d.id)
	}
	return sum
}

// IDs returns the names of the set's dictionaries.
func (s Set) IDs() []ID {
	ids := make([]ID, len(s))
	for i, d := range s {
		ids[i] = d.id
	}
	return ids
}
