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
	"cmp"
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
	// Object is not stored. Writes with the same one differ only as an update does. Zero is a new object each time.
	Object uint64
}

const (
	stampBytes    = 24
	checksumBytes = 4
	usualVariants = 64
	providerName  = "k8s:enc:kms:v2:drill:"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Maker makes values of one kind. It is safe for concurrent use.
type Maker struct {
	seed      uint64
	runBytes  uint64
	encrypted bool
	templates []template
}

type template struct{ body, tail text }

type text struct {
	bytes                   []byte
	objectWords, writeWords []int // offsets
}

// NewMaker returns a Maker whose values depend on the seed and their stamps alone.
func NewMaker(kind Kind, seed uint64) *Maker {
	m := &Maker{seed: seed, runBytes: uint64(kind.runBytes), encrypted: kind.encrypted, templates: make([]template, cmp.Or(kind.variants, usualVariants))}
	random := rand.New(rand.NewPCG(seed, uint64(kind.minBytes)))
	for i := range m.templates {
		size := kind.minBytes + random.IntN(kind.maxBytes-kind.runBytes-kind.minBytes+1) - stampBytes
		tail := newText(kind.tail, size, kind.novelty, random)
		body := newText(kind.head+strings.Repeat(kind.repeated, size/len(kind.repeated)+1), size-len(tail.bytes), kind.novelty, random)
		m.templates[i] = template{body, tail}
	}
	return m
}

// newText expands a pattern's words, up to a size.
func newText(pattern string, size int, novelty float64, random *rand.Rand) (t text) {
	for _, c := range []byte(pattern) {
		if len(t.bytes) == size {
			break
		}
		if len(t.bytes)+8 > size || c != writeWord && c != objectWord && c != variantWord {
			t.bytes = append(t.bytes, c)
			continue
		}
		if draw := random.Float64(); c == writeWord {
			t.writeWords = append(t.writeWords, len(t.bytes))
		} else if c == objectWord && draw >= -novelty || draw < novelty {
			t.objectWords = append(t.objectWords, len(t.bytes))
		}
		t.bytes = binary.LittleEndian.AppendUint64(t.bytes, letters(random.Uint64()))
	}
	return t
}

func (t *text) append(b []byte, object, write *rand.PCG) []byte {
	start := len(b)
	b = append(b, t.bytes...)
	for _, offset := range t.objectWords {
		binary.LittleEndian.PutUint64(b[start+offset:], letters(object.Uint64()))
	}
	for _, offset := range t.writeWords {
		binary.LittleEndian.PutUint64(b[start+offset:], letters(write.Uint64()))
	}
	return b
}

// letters turns random bits into eight characters of five bits each. A digit of a UID has four.
func letters(bits uint64) uint64 { return bits&0x1f1f1f1f1f1f1f1f + 0x5f5f5f5f5f5f5f5f }

// Append appends the value for a write of key.
func (m *Maker) Append(b, key []byte, stamp Stamp) []byte {
	const scatter = 0x9e3779b97f4a7c15
	var object, write rand.PCG
	object.Seed(m.seed, cmp.Or(stamp.Object, ^stamp.Sequence)*scatter)
	t := &m.templates[object.Uint64()%uint64(len(m.templates))]
	write.Seed(object.Uint64(), stamp.Sequence*scatter)
	start := len(b)
	b = t.body.append(b, &object, &write)
	for end := len(b) + int(write.Uint64()%(m.runBytes+1)); len(b) < end; {
		b = binary.LittleEndian.AppendUint64(b, letters(write.Uint64()))
		b = b[:min(len(b), end)]
	}
	b = t.tail.append(b, &object, &write)
	if m.encrypted {
		scramble(b[start:], &write)
	}
	b = binary.LittleEndian.AppendUint64(b, stamp.Sequence)
	b = binary.LittleEndian.AppendUint64(b, uint64(stamp.Due))
	b = binary.LittleEndian.AppendUint32(b, stamp.Tag)
	return binary.LittleEndian.AppendUint32(b, checksum(key, b[start:]))
}

// scramble overwrites a value with what looks like its ciphertext.
func scramble(value []byte, random *rand.PCG) {
	for end := len(value); end >= 8; end -= 8 {
		binary.LittleEndian.PutUint64(value[end-8:], random.Uint64())
	}
	copy(value, providerName)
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
