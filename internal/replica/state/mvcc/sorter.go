package mvcc

import (
	"bytes"
	"math/bits"
	"slices"

	"example.com/keyspace.git/internal/replica/state/arena"
)

const fewestForRound, mostRounds = 4, 4

// A sorter puts versions in the order of their keys, which must differ. Keys share long prefixes, so it
// seldom compares them: it sorts integers made of the first bytes that are not shared, and then each run of ties likewise.
type sorter struct {
	keys  [][]byte
	refs  []arena.Ref
	words []uint64 // some bytes of a key, above its index in keys
}

func (s *sorter) sort(vs *versions, refs []arena.Ref) {
	s.keys, s.refs, s.words = s.keys[:0], append(s.refs[:0], refs...), s.words[:0]
	for _, ref := range refs {
		vs.fetch(ref)
	}
	for i, ref := range refs {
		s.keys, s.words = append(s.keys, vs.at(ref).Key()), append(s.words, uint64(i))
	}
	index := uint64(1)<<bits.Len(uint(len(refs))) - 1
	s.sortFrom(s.words, index, 0, mostRounds)
	for i, word := range s.words {
		refs[i] = s.refs[word&index]
	}
}

// sortFrom sorts words whose keys share their first depth bytes.
func (s *sorter) sortFrom(words []uint64, index uint64, depth, rounds int) {
	if len(words) < fewestForRound || rounds == 0 {
		slices.SortFunc(words, func(a, b uint64) int { return bytes.Compare(s.keys[a&index][depth:], s.keys[b&index][depth:]) })
		return
	}
	shared := s.keys[words[0]&index][depth:]
	for _, word := range words[1:] {
		shared = shared[:commonPrefix(shared, s.keys[word&index][depth:])]
	}
	depth += len(shared)
	for i, word := range words {
		// The top bit puts a key that ends here before one that goes on with zeros.
		rest := s.keys[word&index][depth:]
		words[i] = (uint64(min(len(rest), 1))<<63|head(rest)>>1)&^index | word&index
	}
	slices.Sort(words)
	for start, i := 0, 1; i <= len(words); i++ {
		if i == len(words) || words[i]^words[start] > index {
			s.sortFrom(words[start:i], index, depth, rounds-1)
			start = i
		}
	}
}
