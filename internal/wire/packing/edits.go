package packing

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"example.com/keyspace.git/internal/wire/codec"
)

// Edits make one value of another that is much like it. They are the new value's size, and then steps: some
// literal bytes with their length, and the start and length of a run to copy. They are only sent, never stored.

const (
	// anchorBytes that are the same in both values mark where a difference ends.
	anchorBytes = 12
	// An anchor is looked for in step with the last run for nearBytes, and then up to farBytes to either side.
	nearBytes = 64
	farBytes  = 4 << 10
	// maxMisses bounds the far searches that find nothing, and so the time spent on values that are not alike.
	maxMisses = 12
)

// AppendEdits appends the edits that make to of from. It reports false, and returns b, if they would take limit bytes or more.
func AppendEdits(b, from, to []byte, limit int) ([]byte, bool) {
	start, misses := len(b), 0
	b = codec.AppendUint(b, uint64(len(to)))
	for done, source := 0, 0; done < len(to) && len(b)-start < limit; {
		at, found := findAnchor(from, to, source, done, &misses)
		for at < len(to) && at > done && found > 0 && to[at-1] == from[found-1] {
			at, found = at-1, found-1
		}
		run := sameBytes(from[found:], to[at:])
		b = codec.AppendUint(codec.AppendUint(codec.AppendBytes(b, to[done:at]), uint64(found)), uint64(run))
		done, source = at+run, found+run
	}
	if len(b)-start >= limit {
		return b[:start], false
	}
	return b, true
}

// findAnchor returns the places of the next bytes, from to[done] on, that from has near source. If there are none, at is len(to).
func findAnchor(from, to []byte, source, done int, misses *int) (at, found int) {
	for n := 0; n < nearBytes && done+n+anchorBytes <= len(to) && source+n+anchorBytes <= len(from); n++ {
		if [anchorBytes]byte(to[done+n:]) == [anchorBytes]byte(from[source+n:]) {
			return done + n, source + n
		}
	}
	for skip := anchorBytes; done+skip+anchorBytes <= len(to) && *misses < maxMisses; skip *= 2 {
		anchor := to[done+skip:][:anchorBytes]
		for _, low := range [...]int{source, max(0, source-farBytes)} {
			if i := bytes.Index(from[low:min(len(from), low+farBytes+skip)], anchor); i >= 0 {
				return done + skip, low + i
			}
		}
		*misses++
	}
	return len(to), 0
}

// sameBytes returns the length of a's and b's common beginning.
func sameBytes(a, b []byte) (n int) {
	for ; n+8 <= len(a) && n+8 <= len(b); n += 8 {
		if differ := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

// EditedSize returns the size of the value that edits make.
func EditedSize(edits []byte) int {
	r := codec.NewReader(edits)
	return int(min(r.Uint(), MaxValueBytes))
}

// ApplyEdits appends the value that edits make of from, which may lie in b. It returns ErrCorrupt, and b, if they do not fit.
func ApplyEdits(b, from, edits []byte) ([]byte, error) {
	r := codec.NewReader(edits)
	start, size := len(b), r.Uint()
	for r.Len() > 0 && r.Err() == nil && size <= MaxValueBytes && uint64(len(b)-start) <= size {
		literals, source, run := r.Bytes(), r.Uint(), r.Uint()
		if source > uint64(len(from)) || run > uint64(len(from))-source {
			return b[:start], ErrCorrupt
		}
		b = append(append(b, literals...), from[source:source+run]...)
	}
	if r.Err() != nil || r.Len() > 0 || uint64(len(b)-start) != size {
		return b[:start], ErrCorrupt
	}
	return b, nil
}
