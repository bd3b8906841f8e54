package packing

import "slices"

// A Sample is a key and its value.
type Sample struct{ Key, Value []byte }

// Learn returns a dictionary for values like the samples'.
func Learn(samples []Sample) *Dictionary {
	text, index := chooseText(samples)
	var counts [symbols]int
	var p packer
	for _, s := range samples {
		p.parse(text, index, s.Key, s.Value)
		for _, literal := range p.literals {
			counts[literal]++
		}
	}
	lengths := codeLengths(&counts)
	d, err := Parse(slices.Concat(lengths[:], text))
	if err != nil {
		panic("packing: learned a dictionary that does not parse")
	}
	return d
}

// leastWords in a row make a stretch. Fewer may be common text that ends in a few random bytes.
const leastWords = 6

// chooseText takes from each sample in turn the stretches that other samples have too, and the text does not yet.
// It keeps the room between them as well, if that is short, so that one diagonal serves for both.
func chooseText(samples []Sample) ([]byte, *textIndex) {
	const longestGap = 256
	shared := sharedWords(samples)
	var text []byte
	index, taken := newTextIndex(maxTextBytes), new(wordSet)
	take := func(stretch []byte) {
		from := len(text)
		text = append(text, stretch[:min(len(stretch), maxTextBytes-from)]...)
		index.add(text, from)
		for i := from; i+wordBytes <= len(text); i++ {
			taken.add(load64(text, i))
		}
	}
	var common []byte
	for _, s := range samples {
		common = commonParts(common[:0], s.Value, shared)
		start, end, inRow := 0, 0, 0
		for i := 0; i+wordBytes <= len(s.Value) && len(text) < maxTextBytes; i++ {
			if word := load64(s.Value, i); !shared.has(word) || taken.has(word) {
				inRow = 0
			} else if inRow++; inRow >= leastWords {
				if first := i + 1 - inRow; first-end > longestGap {
					take(common[start:end])
					start = first
				}
				end = i + wordBytes
			}
		}
		take(common[start:end])
	}
	return text, index
}

// commonParts appends a value with zeros in place of all that is its own. A dictionary outlives
// the values that it was learned from, so it must not keep what only one of them says.
func commonParts(room, value []byte, shared *wordSet) []byte {
	room = append(room, make([]byte, len(value))...)
	for i, inRow := 0, 0; i+wordBytes <= len(value); i++ {
		if !shared.has(load64(value, i)) {
			inRow = 0
		} else if inRow++; inRow >= leastWords {
			copy(room[i+1-leastWords:], value[i+1-leastWords:i+wordBytes])
		}
	}
	return room
}

// sharedWords returns the words that are in more than one sample.
func sharedWords(samples []Sample) *wordSet {
	seen, shared := new(wordSet), new(wordSet)
	for _, s := range samples {
		for i := 0; i+wordBytes <= len(s.Value); i++ {
			if word := load64(s.Value, i); seen.has(word) {
				shared.add(word)
			}
		}
		for i := 0; i+wordBytes <= len(s.Value); i++ {
			seen.add(load64(s.Value, i))
		}
	}
	return shared
}

// A wordSet has a bit for each hash of a word, so it also has a few words that were never added.
type wordSet [1 << (wordSetBits - 6)]uint64

const wordSetBits = 24

func (s *wordSet) add(word uint64) {
	bit := hash(word) >> (64 - wordSetBits)
	s[bit/64] |= 1 << (bit % 64)
}

func (s *wordSet) has(word uint64) bool {
	bit := hash(word) >> (64 - wordSetBits)
	return s[bit/64]>>(bit%64)&1 != 0
}

// PackedSize returns what the samples' values would take. A nil dictionary leaves them plain.
func (d *Dictionary) PackedSize(samples []Sample) (size int) {
	var packed []byte
	for _, s := range samples {
		ok := false
		if d != nil {
			packed, ok = d.Pack(packed[:0], s.Key, s.Value)
		}
		if ok {
			size += len(packed)
		} else {
			size += len(s.Value)
		}
	}
	return size
}
