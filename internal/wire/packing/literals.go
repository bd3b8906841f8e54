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

// A code has an entry of bits<<8 | length for each symbol, and a pair for all bits that may follow.
type code struct {
	of    [symbols]uint32
	pairs [1 << maxCodeBits]pair
}

// A pair is the one or two symbols that some bits hold whole, as count<<24 | second<<16 | first<<8 | length.
// Each lookup waits for the one before, so taking two symbols at once nearly halves the time.
type pair uint32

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
				c.pairs[i] = pair(1<<24 | symbol<<8 | length)
			}
			next, coded = next+1, coded+1
		}
	}
	for i := codeMask; i >= 0; i-- { // downwards, so that second is still single
		first := c.pairs[i]
		if second := c.pairs[i>>(first&63)]; first&63+second&63 <= maxCodeBits {
			c.pairs[i] = first + 1<<24 + second&0xff00<<8 + second&63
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
	firstDone, secondDone, firstAt, secondAt := c.decodeBoth(literals[:half], literals[half:], first, second)
	firstAt = c.decodeRest(literals[firstDone:half], first, firstAt)
	secondAt = c.decodeRest(literals[half+secondDone:], second, secondAt)
	return second[secondBytes:], int(firstAt+7)/8 == firstBytes && int(secondAt+7)/8 == secondBytes
}

// decodeBoth decodes both halves for as long as it can read and write whole words. It returns the symbol and the bit that it has come to in each.
func (c *code) decodeBoth(outA, outB, a, b []byte) (doneA, doneB int, atA, atB uint) {
	for doneA+8 <= len(outA) && doneB+8 <= len(outB) && int(atA/8)+8 <= len(a) && int(atB/8)+8 <= len(b) {
		x, y := load64(a, int(atA/8))>>(atA%8), load64(b, int(atB/8))>>(atB%8)
		toA, toB := (*[8]byte)(outA[doneA:]), (*[8]byte)(outB[doneB:])
		var sumA, sumB pair // of which only the counts and the lengths mean anything
		x, sumA = c.next(toA, x, sumA)
		y, sumB = c.next(toB, y, sumB)
		x, sumA = c.next(toA, x, sumA)
		y, sumB = c.next(toB, y, sumB)
		x, sumA = c.next(toA, x, sumA)
		y, sumB = c.next(toB, y, sumB)
		_, sumA = c.next(toA, x, sumA)
		_, sumB = c.next(toB, y, sumB)
		doneA, doneB, atA, atB = doneA+int(sumA>>24), doneB+int(sumB>>24), atA+uint(sumA&63), atB+uint(sumB&63)
	}
	return doneA, doneB, atA, atB
}

// next decodes a pair, and writes it after those that sum has counted.
func (c *code) next(to *[8]byte, word uint64, sum pair) (uint64, pair) {
	p := c.pairs[word&codeMask]
	binary.LittleEndian.PutUint16(to[min(sum>>24, 6):], uint16(p>>8))
	return word >> (p & 63), sum + p&^0xffff00
}

func (c *code) decodeRest(out, b []byte, at uint) uint {
	for i := range out {
		var word uint32
		if from := int(at / 8); from+4 <= len(b) {
			word = load32(b, from)
		} else {
			for j := from; j < len(b); j++ {
				word |= uint32(b[j]) << (8 * (j - from))
			}
		}
		out[i] = byte(c.pairs[word>>(at%8)&codeMask] >> 8)
		at += uint(c.of[out[i]] & 63)
	}
	return at
}

func load64(b []byte, at int) uint64 { return binary.LittleEndian.Uint64(b[at:]) }
func load32(b []byte, at int) uint32 { return binary.LittleEndian.Uint32(b[at:]) }
