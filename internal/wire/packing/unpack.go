package packing

import "slices"

// Unpack appends the value that was packed under key. It returns ErrCorrupt, and b, if it needs a dictionary that the set lacks.
func (s Set) Unpack(b, key, packed []byte) ([]byte, error) { return s.unpack(b, key, packed, nil) }

// unpack also marks what it takes of the dictionary's text, with ones at the same place in taken, unless that is nil.
func (s Set) unpack(b, key, packed, taken []byte) ([]byte, error) {
	id, size, rest := cutHeader(packed)
	count, rest := cutNumber(rest)
	d := s.For(id)
	if d == nil || count < 0 || count > size {
		return b, ErrCorrupt
	}
	grown := slices.Grow(b, size)[:len(b)+size]
	value := grown[len(b):]
	steps, ok := d.code.decode(value[size-count:], rest)
	if !ok || !d.follow(steps, key, value, taken, size-count) {
		return b, ErrCorrupt
	}
	return grown, nil
}

// follow fills value, at whose end the literals wait from literalAt on.
func (d *Dictionary) follow(steps, key, value, taken []byte, literalAt int) bool {
	at, diagonal := 0, 0
	for len(steps) >= 2 {
		source, count, length := steps[0]>>6, int(steps[0]&manyLiterals), int(steps[1])
		if count < manyLiterals && length < 0x80 {
			steps = steps[2:]
		} else if count, length, steps = cutLongStep(steps); count < 0 || length < 0 {
			return false
		}
		if length += minRun; count > len(value)-literalAt || length > literalAt-at {
			return false
		}
		copy(value[at:], value[literalAt:literalAt+count])
		at, literalAt = at+count, literalAt+count

		switch {
		case source == inValue:
			var back int
			if back, steps = cutNumber(steps); !repeat(key, value[:at+length], at, back) {
				return false
			}
			at += length
			continue
		case source == nearDiagonal && len(steps) >= 1:
			diagonal, steps = diagonal+int(int8(steps[0])), steps[1:]
		case source == inText && len(steps) >= 3:
			diagonal, steps = int(steps[0])|int(steps[1])<<8|int(steps[2])<<16-at, steps[3:]
		case source != onDiagonal:
			return false
		}
		from := at + diagonal
		if from < 0 || from+length > len(d.text) {
			return false
		}
		at += copy(value[at:], d.text[from:from+length])
		if taken != nil {
			copy(taken[from:from+length], ones())
		}
	}
	return len(steps) == 0 && at == literalAt
}

func cutLongStep(steps []byte) (count, length int, rest []byte) {
	count, rest = int(steps[0]&manyLiterals), steps[1:]
	if count == manyLiterals {
		var more int
		more, rest = cutNumber(rest) // if it fails, so does the next
		count += more
	}
	length, rest = cutNumber(rest)
	return count, length, rest
}

// repeat fills value from at on with the bytes that lie so far back, which may be those that it writes.
func repeat(key, value []byte, at, back int) bool {
	from := at - back
	if back <= 0 || -from > len(key) {
		return false
	}
	if from < 0 {
		at, from = at+copy(value[at:], key[len(key)+from:]), 0
	}
	for at < len(value) {
		at += copy(value[at:], value[from:at])
	}
	return true
}
