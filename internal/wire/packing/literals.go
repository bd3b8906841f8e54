package packing

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
)

// Literals are cut in two halves, the second no shorter, which the processor decodes side by side.
// Each half is the length of its bits in bytes, as a varint, and then a canonical Huffman code, low bit first.
const (
	symbols     = 256
	maxCodeBits = 12
	codeMask    = 1<<maxCodeBits - 1
)

// A code has an entry of bits<<8 | length for each symbol, and of symbol<<8 | length for all bits that may follow.
type code struct {
	of     [symbols]uint32
	symbol [1 << maxCodeBits]uint16
}

// newCode reports false unless the lengths are those of a complete code.
func newCode(lengths [symbols]byte) (*code, bool) {
	c, next, coded := new(code), 0, 0
	for length := 1; length <= maxCodeBits; length, next = length+1, next*2 {
		for symbol := range lengths {
			if int(lengths[symbol]) != length {
				continue
			}
			reversed := int(bits.Reverse16(uint16(next)) >> (16 - length))
			c.of[symbol] = uint32(reversed<<8 | length)
			for i := reversed; i <= codeMask; i += 1 << length {
				c.symbol[i] = uint16(symbol<<8 | length)
			}
			next, coded = next+1, coded+1
		}
	}
	return c, coded == symbols && next == 2<<maxCodeBits
}

// codeLengths returns a Huffman code for symbols with these counts. It lifts the rarest until none is too long.
func codeLengths(counts *[symbols]int) (lengths [symbols]byte) {
	type tree struct {
		weight  int
		symbols []byte
	}
	for least := 1; ; least *= 2 {
		var trees []tree
		for symbol, count := range counts {
			trees = append(trees, tree{max(count, least), []byte{byte(symbol)}})
		}
		clear(lengths[:])
		for len(trees) > 1 {
			slices.SortStableFunc(trees, func(a, b tree) int { return cmp.Compare(a.weight, b.weight) })
			trees[1] = tree{trees[0].weight + trees[1].weight, append(trees[1].symbols, trees[0].symbols...)}
			trees = trees[1:]
			for _, symbol := range trees[0].symbols {
				lengths[symbol]++
			}
		}
		if slices.Max(lengths[:]) <= maxCodeBits {
			return lengths
		}
	}
}

// encode returns the code of some literals, in room if that is large enough.
func (c *code) encode(room, literals []byte) []byte {
	most := len(literals)*maxCodeBits/8 + 16
	out := slices.Grow(room[:0], most)[:most]
	var pending uint64
	var count, at uint32
	for ; len(literals) >= 4; literals = literals[4:] {
		e0, e1, e2, e3 := c.of[literals[0]], c.of[literals[1]], c.of[literals[2]], c.of[literals[3]]
		four := (uint64(e2>>8)|uint64(e3>>8)<<(e2&63))<<((e0+e1)&63) | uint64(e1>>8)<<(e0&63) | uint64(e0>>8)
		pending |= four << (count & 63)
		count += (e0 + e1 + e2 + e3) & 63
		binary.LittleEndian.PutUint64(out[at:], pending)
		at, pending, count = at+count/8, pending>>(count&56), count%8
	}
	for _, literal := range literals {
		pending |= uint64(c.of[literal]>>8) << count
		count += c.of[literal] & 63
	}
	binary.LittleEndian.PutUint64(out[at:], pending)
	return out[:at+(count+7)/8]
}

// decode fills literals from the front of b, and returns the rest of b.
func (c *code) decode(literals, b []byte) (rest []byte, ok bool) {
	firstBytes, first := cutNumber(b)
	if firstBytes < 0 || firstBytes > len(first) {
		return nil, false
	}
	secondBytes, second := cutNumber(first[firstBytes:])
	if secondBytes < 0 || secondBytes > len(second) {
		return nil, false
	}
	half := len(literals) / 2
	done, firstAt, secondAt := c.decodeBoth(literals[:half], literals[half:], first, second)
	firstAt = c.decodeRest(literals[done:half], first, firstAt)
	secondAt = c.decodeRest(literals[half+done:], second, secondAt)
	return second[secondBytes:], int(firstAt+7)/8 == firstBytes && int(secondAt+7)/8 == secondBytes
}

// decodeBoth decodes both halves for as long as it can read whole words. It returns the bit that it has come to in each.
func (c *code) decodeBoth(outA, outB, a, b []byte) (done int, atA, atB uint) {
	for ; done+4 <= len(outA) && int(atA/8)+8 <= len(a) && int(atB/8)+8 <= len(b); done += 4 {
		// No symbol reaches the top bit, which tells afterwards how many were used.
		x, y := load64(a, int(atA/8))>>(atA%8)|1<<63, load64(b, int(atB/8))>>(atB%8)|1<<63
		toA, toB := (*[4]byte)(outA[done:]), (*[4]byte)(outB[done:])
		x, y = c.next(&toA[0], x), c.next(&toB[0], y)
		x, y = c.next(&toA[1], x), c.next(&toB[1], y)
		x, y = c.next(&toA[2], x), c.next(&toB[2], y)
		x, y = c.next(&toA[3], x), c.next(&toB[3], y)
		atA, atB = atA+uint(bits.LeadingZeros64(x)), atB+uint(bits.LeadingZeros64(y))
	}
	return done, atA, atB
}

func (c *code) next(to *byte, word uint64) uint64 {
	e := c.symbol[word&codeMask]
	*to = byte(e >> 8)
	return word >> (e & 63)
}

func (c *code) decodeRest(out, b []byte, at uint) uint {
	for i := range out {
		var word uint
		for j := at / 8; j < min(at/8+3, uint(len(b))); j++ {
			word |= uint(b[j]) << (8 * (j - at/8))
		}
		e := c.symbol[word>>(at%8)&codeMask]
		out[i], at = byte(e>>8), at+uint(e&63)
	}
	return at
}

func load64(b []byte, at int) uint64 { return binary.LittleEndian.Uint64(b[at:]) }
func load32(b []byte, at int) uint32 { return binary.LittleEndian.Uint32(b[at:]) }
