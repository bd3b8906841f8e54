// Package objects makes the values that the drill stores, and recognises them
// when they come back.
//
// A value has the size and the boilerplate of a Kubernetes object, with fresh
// random text wherever real objects differ from each other. It does not decode
// as one. It ends in a stamp, little-endian:
//
//	sequence (8) | due, in Unix nanoseconds (8) | tag (4) | CRC-32C of the key and all before (4)
//
// so whoever reads it can tell which write it is, and that it is whole and
// under the right key, without having seen the write.
package objects

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"strings"
)

// A Stamp identifies the write that stored a value.
type Stamp struct {
	Sequence uint64 // the write's number in its ledger
	Due      int64  // when it was scheduled; 0 for a write made before the run
	Tag      uint32 // the writer's number for the object, or for its namespace
}

const (
	stampBytes    = 24
	checksumBytes = 4
	variants      = 64 // of each kind: as if there were that many applications
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Maker makes values of one kind. It is safe for concurrent use.
type Maker struct {
	seed      uint64
	templates [variants]template
}

type template struct {
	text  []byte
	words []int // offsets of the eight-byte words that each value draws afresh
}

// NewMaker returns a Maker whose values depend on the seed and their stamps alone.
func NewMaker(kind Kind, seed uint64) *Maker {
	m := &Maker{seed: seed}
	random := rand.New(rand.NewPCG(seed, uint64(kind.minBytes)))
	for i := range m.templates {
		size := kind.minBytes + random.IntN(kind.maxBytes-kind.minBytes+1) - stampBytes
		m.templates[i] = newTemplate(kind, size, random)
	}
	return m
}

func newTemplate(kind Kind, size int, random *rand.Rand) template {
	var t template
	for _, c := range []byte(kind.head + strings.Repeat(kind.repeated, size/len(kind.repeated)+1)) {
		switch {
		case len(t.text) == size:
			return t
		case len(t.text)+8 > size || c != freshWord && c != variantWord:
			t.text = append(t.text, c)
		case c == freshWord:
			t.words = append(t.words, len(t.text))
			fallthrough
		default:
			t.text = binary.LittleEndian.AppendUint64(t.text, letters(random.Uint64()))
		}
	}
	return t
}

// letters turns random bits into eight characters of five bits each. A digit of a UID has four.
func letters(bits uint64) uint64 { return bits&0x1f1f1f1f1f1f1f1f + 0x5f5f5f5f5f5f5f5f }

// Append appends the value for a write of key.
func (m *Maker) Append(b, key []byte, stamp Stamp) []byte {
	var random rand.PCG
	random.Seed(m.seed, stamp.Sequence*0x9e3779b97f4a7c15)
	t := &m.templates[random.Uint64()%variants]
	start := len(b)
	b = append(b, t.text...)
	for _, offset := range t.words {
		binary.LittleEndian.PutUint64(b[start+offset:], letters(random.Uint64()))
	}
	b = binary.LittleEndian.AppendUint64(b, stamp.Sequence)
	b = binary.LittleEndian.AppendUint64(b, uint64(stamp.Due))
	b = binary.LittleEndian.AppendUint32(b, stamp.Tag)
	return binary.LittleEndian.AppendUint32(b, checksum(key, b[start:]))
}

// Verify returns a value's stamp, or false if no Maker made that value for that key.
func Verify(key, value []byte) (Stamp, bool) {
	if len(value) < stampBytes {
		return Stamp{}, false
	}
	stamp, covered := value[len(value)-stampBytes:], len(value)-checksumBytes
	return Stamp{
		Sequence: binary.LittleEndian.Uint64(stamp),
		Due:      int64(binary.LittleEndian.Uint64(stamp[8:])),
		Tag:      binary.LittleEndian.Uint32(stamp[16:]),
	}, binary.LittleEndian.Uint32(value[covered:]) == checksum(key, value[:covered])
}

func checksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, value)
}
