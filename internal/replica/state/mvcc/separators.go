package mvcc

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

// separators is an ascending list of keys, packed together. A search compares
// the prefix that they all share once, and then mostly integers.
type separators struct {
	shared int      // length of the common prefix
	heads  []uint64 // the eight bytes after it in each key, padded with zeros
	ends   []uint32 // of each key in data
	data   []byte
}

func (s *separators) start(i int) int {
	if i == 0 {
		return 0
	}
	return int(s.ends[i-1])
}

func (s *separators) at(i int) []byte { return s.data[s.start(i):s.ends[i]] }

func head(b []byte) uint64 {
	if len(b) >= 8 {
		return binary.BigEndian.Uint64(b)
	}
	var padded [8]byte
	copy(padded[:], b)
	return binary.BigEndian.Uint64(padded[:])
}

// rank returns how many separators are at or before key.
func (s *separators) rank(key []byte) int {
	r := s.narrow(key)
	for r.open() {
		r = s.halve(r, key)
	}
	return r.low
}

// A rankRange holds a key's rank. Both bounds are inclusive.
type rankRange struct{ low, high int }

func (r rankRange) open() bool  { return r.low < r.high }
func (r rankRange) middle() int { return int(uint(r.low+r.high) / 2) }

// narrow finds what the heads alone tell of a key's rank.
func (s *separators) narrow(key []byte) rankRange {
	switch bytes.Compare(key[:min(s.shared, len(key))], s.data[:s.shared]) {
	case -1:
		return rankRange{}
	case 1:
		return rankRange{len(s.heads), len(s.heads)}
	}
	h := head(key[s.shared:])
	low := countBelow(s.heads, h)
	high := low
	for high < len(s.heads) && s.heads[high] == h {
		high++
	}
	return rankRange{low, high}
}

// countBelow is a binary search with no branch that the processor could guess wrong.
func countBelow(ascending []uint64, x uint64) (count int) {
	for n := len(ascending); n > 0; n /= 2 {
		_, below := bits.Sub64(ascending[count+n/2], x, 0)
		count += (n - n/2) & -int(below)
	}
	return count
}

// halve compares key with the middle separator of an open range.
func (s *separators) halve(r rankRange, key []byte) rankRange {
	if bytes.Compare(s.at(r.middle()), key) <= 0 {
		return rankRange{r.middle() + 1, r.high}
	}
	return rankRange{r.low, r.middle()}
}

func (s *separators) insert(i int, key []byte) {
	start := s.start(i)
	s.data = slices.Insert(s.data, start, key...)
	s.ends = slices.Insert(s.ends, i, uint32(start))
	for j := i; j < len(s.ends); j++ {
		s.ends[j] += uint32(len(key))
	}
	if 0 < i && i < len(s.heads) { // so the prefix is still shared
		s.heads = slices.Insert(s.heads, i, head(key[s.shared:]))
	} else {
		s.setHeads()
	}
}

func (s *separators) remove(i int) {
	start, size := s.start(i), len(s.at(i))
	s.data = slices.Delete(s.data, start, start+size)
	s.ends = slices.Delete(s.ends, i, i+1)
	for j := i; j < len(s.ends); j++ {
		s.ends[j] -= uint32(size)
	}
	s.setHeads()
}

// split keeps the keys before i, moves those after it to upper, and returns key i itself.
func (s *separators) split(i int, upper *separators) (middle []byte) {
	for j := i + 1; j < len(s.ends); j++ {
		upper.push(s.at(j))
	}
	upper.setHeads()
	middle = bytes.Clone(s.at(i))
	s.data, s.ends = s.data[:s.start(i)], s.ends[:i]
	s.setHeads()
	return middle
}

// join is the reverse of split.
func (s *separators) join(middle []byte, upper *separators) {
	s.push(middle)
	for j := range upper.ends {
		s.push(upper.at(j))
	}
	s.setHeads()
}

func (s *separators) push(key []byte) {
	s.data = append(s.data, key...)
	s.ends = append(s.ends, uint32(len(s.data)))
}

func (s *separators) setHeads() {
	s.shared, s.heads = 0, s.heads[:0]
	if n := len(s.ends); n > 0 {
		s.shared = commonPrefix(s.at(0), s.at(n-1))
	}
	for i := range s.ends {
		s.heads = append(s.heads, head(s.at(i)[s.shared:]))
	}
}
