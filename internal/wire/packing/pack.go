package packing

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"example.com/keyspace.git/internal/wire/codec"
)

// MinValueBytes is the size below which a value is not worth packing.
const MinValueBytes = 64

// Pack appends the packed form of key's value. It reports false, and returns b, if that would not save an eighth.
func (d *Dictionary) Pack(b, key, value []byte) ([]byte, bool) {
	if len(value) < MinValueBytes || len(value) > MaxValueBytes || len(key) > MaxValueBytes {
		return b, false
	}
	p := packers.Get().(*packer)
	defer packers.Put(p)
	p.parse(d.text, d.index(), key, value)

	out := codec.AppendUint(codec.AppendUint(appendID(b, d.id), uint64(len(value))), uint64(len(p.literals)))
	half := len(p.literals) / 2
	for _, literals := range [2][]byte{p.literals[:half], p.literals[half:]} {
		p.coded = d.code.encode(p.coded, literals)
		out = codec.AppendBytes(out, p.coded)
	}
	if len(out)-len(b)+len(p.steps) > len(value)-len(value)/8 {
		return b, false
	}
	return append(out, p.steps...), true
}

// A textIndex finds a place where a word of eight bytes is in a text, for some of its words.
// A slot holds that offset, plus one, below some more bits of the word's hash, which spare most misses a look at the text.
//
// In a router the slots seldom stay in the processor's cache, since every random word would fetch one.
// So a filter of an eighth their size comes first.
type textIndex struct {
	slots  []uint32
	filter []uint64 // four bits for each slot
	shift  uint     // makes a hash a bit of the filter
}

const (
	wordBytes  = 8
	offsetMask = 1<<20 - 1

	// Words are taken this far apart. Having no common factor, the strides meet in any run of 20 bytes.
	textStride, inputStride = 3, 4
)

func hash(word uint64) uint64 { return word * 0x9e3779b97f4a7c15 }

func newTextIndex(textBytes int) *textIndex {
	size := max(bits.Len(uint(max(textBytes-1, 0)/textStride)), 10)
	return &textIndex{make([]uint32, 1<<size), make([]uint64, 1<<size/16), uint(64 - size - 2)}
}

func tagOf(hash uint64) uint32 { return uint32(hash>>12) &^ offsetMask }

// add takes the words of text from an offset on.
func (x *textIndex) add(text []byte, from int) {
	for i := from; i+wordBytes <= len(text); i += textStride {
		h := hash(load64(text, i))
		if bit := h >> x.shift; x.slots[bit/4] == 0 {
			x.slots[bit/4] = tagOf(h) | uint32(i+1)
			x.filter[bit/64] |= 1 << (bit % 64)
		}
	}
}

// find returns an offset at which a word with this hash is likely to be, or -1.
func (x *textIndex) find(h uint64) int {
	if bit := h >> (x.shift & 63); x.filter[bit/64]>>(bit%64)&1 != 0 {
		if offset := x.slots[bit/4] ^ tagOf(h); offset <= offsetMask {
			return int(offset) - 1
		}
	}
	return -1
}

// A packer is the working memory for one value.
type packer struct {
	input           []byte   // the key and the value
	seen            []uint32 // where in input some words were last seen, by their hash
	literals, steps []byte
	coded           []byte
}

var packers = sync.Pool{New: func() any { return new(packer) }}

// A run is input[start:end], which is also at from in its source.
type run struct{ source, start, end, from int }

// runCosts is about what each source's step takes, in literals.
var runCosts = [4]int{onDiagonal: 3, nearDiagonal: 4, inText: 7, inValue: 5}

func (r run) saving() int { return r.end - r.start - runCosts[r.source] }

// parse cuts a value into literals and steps. Whatever it finds, it extends in both directions.
func (p *packer) parse(text []byte, index *textIndex, key, value []byte) {
	input := append(append(p.input[:0], key...), value...)
	seenBits := min(bits.Len(uint(len(input))), 14)
	seen, seenShift := slices.Grow(p.seen[:0], 1<<seenBits)[:1<<seenBits], uint(64-seenBits)&63
	p.input, p.seen, p.literals, p.steps = input, seen, p.literals[:0], p.steps[:0]
	clear(seen)
	for i := 0; i+wordBytes <= len(key); i += 3 {
		seen[hash(load64(input, i))>>seenShift] = uint32(i)
	}

	done, diagonal := len(key), -len(key)
	for i, turn := done, 0; i+wordBytes <= len(input); i, turn = i+inputStride, turn+1 {
		word := load64(input, i)
		earlier, indexed, along := int(seen[hash(word)>>seenShift]), index.find(hash(word)), i+diagonal
		// A word is remembered a little to the side, by turns, so that a repeat is found at any distance.
		aside := max(i-turn%inputStride, 0)
		seen[hash(load64(input, aside))>>seenShift] = uint32(aside)
		aligned := along+minRun <= len(text) && load32(text, along) == uint32(word)
		repeated := load64(input, earlier) == word && earlier < i
		if !aligned && !repeated && indexed < 0 {
			continue
		}

		var best run
		consider := func(source int, in []byte, from int) {
			if r := extend(source, input, done, i, in, from); r.saving() > best.saving() {
				best = r
			}
		}
		if aligned {
			consider(onDiagonal, text, along)
		}
		if indexed >= 0 && indexed != along {
			consider(inText, text, indexed)
			if !aligned {
				if near := findNear(text, along, input[i:i+wordBytes]); near >= 0 {
					consider(nearDiagonal, text, near)
				}
			}
		}
		if repeated {
			consider(inValue, input, earlier)
		}
		if best.saving() <= 0 {
			continue
		}
		p.emit(done, best, diagonal)
		if best.source != inValue {
			diagonal = best.from - best.start
		}
		i, done = best.end+1-inputStride, best.end
	}
	p.literals = append(p.literals, input[done:]...)
}

// findNear returns where a word is in text, close to an offset, or -1.
func findNear(text []byte, offset int, word []byte) int {
	const reach = 48
	from, to := max(offset-reach, 0), min(offset+reach+wordBytes, len(text))
	if from < to {
		if at := bytes.Index(text[from:to], word); at >= 0 {
			return from + at
		}
	}
	return -1
}

// extend returns the longest run of input, from least on, in which input[at] stands for in[from].
func extend(source int, input []byte, least, at int, in []byte, from int) run {
	end := at + commonPrefix(input[at:], in[from:])
	for at > least && from > 0 && input[at-1] == in[from-1] {
		at, from = at-1, from-1
	}
	return run{source, at, end, from}
}

func commonPrefix(a, b []byte) int {
	n, i := min(len(a), len(b)), 0
	for ; i+8 <= n; i += 8 {
		if differing := load64(a, i) ^ load64(b, i); differing != 0 {
			return i + bits.TrailingZeros64(differing)/8
		}
	}
	for i < n && a[i] == b[i] {
		i++
	}
	return i
}

// emit adds the step for the literals from done on and the run that follows them.
func (p *packer) emit(done int, r run, diagonal int) {
	count := r.start - done
	p.literals = append(p.literals, p.input[done:r.start]...)
	steps := p.steps
	steps = append(steps, byte(r.source<<6|min(count, manyLiterals)))
	if count >= manyLiterals {
		steps = binary.AppendUvarint(steps, uint64(count-manyLiterals))
	}
	steps = binary.AppendUvarint(steps, uint64(r.end-r.start-minRun))
	switch r.source {
	case nearDiagonal:
		steps = append(steps, byte(r.from-r.start-diagonal))
	case inText:
		steps = append(steps, byte(r.from), byte(r.from>>8), byte(r.from>>16))
	case inValue:
		steps = binary.AppendUvarint(steps, uint64(r.start-r.from))
	}
	p.steps = steps
}
