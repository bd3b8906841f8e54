package mvcc

import (
	"bytes"
	"encoding/binary"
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
	low, high := 0, len(s.heads)
	switch bytes.Compare(key[:min(s.shared, len(key))], s.data[:s.shared]) {
	case -1:
		return low
	case 1:
		return high
	}
	h := head(key[s.shared:])
	for low < high {
		mid := int(uint(low+high) / 2)
		if other := s.heads[mid]; other < h || other == h && bytes.Compare(s.at(mid), key) <= 0 {
			low = mid + 1
		} else {
			high = mid
		}
	}
	return low
}

func (s *separators) fetch() byte { return fetch(s.heads) + fetch(s.ends) + fetch(s.data[:s.shared]) }

func (s *separators) insert(i int, key []byte) {
	start := s.start(i)
	s.data = slices.Insert(s.data, start, key...)
	s.ends = slices.Insert(s.ends, i, uint32(start))
	for j := i; j < len(s.ends); j++ {
		s.ends[j] += uint32(len(key))
	}
	s.setHeads()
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

// split keeps the keys before i, and returns those after it and key i itself.
func (s *separators) split(i int) (upper separators, middle []byte) {
	for j := i + 1; j < len(s.ends); j++ {
		upper.push(s.at(j))
	}
	upper.setHeads()
	middle = bytes.Clone(s.at(i))
	s.data, s.ends = s.data[:s.start(i)], s.ends[:i]
	s.setHeads()
	return upper, middle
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
