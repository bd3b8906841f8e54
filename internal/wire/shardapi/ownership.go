package shardapi

import (
	"bytes"
	"slices"

	"example.com/keyspace.git/internal/wire/codec"
)

// An Ownership is the keys that a shard owns. The shard's state has the true one. A router
// states the one in its cluster file when it connects, and is served only while that claims no more.
type Ownership struct {
	Ranges []KeyRange // ascending, and not touching
	Part   string     // which of the keys in Ranges, if other shards own the rest
}

// Includes reports whether o has every key of other.
func (o Ownership) Includes(other Ownership) bool {
	rest := o.Ranges
	for _, r := range other.Ranges {
		for len(rest) > 0 && rest[0].endsBy(r.Start) {
			rest = rest[1:]
		}
		if len(rest) == 0 || bytes.Compare(rest[0].Start, r.Start) > 0 || len(rest[0].End) > 0 && !r.endsBy(rest[0].End) {
			return false
		}
	}
	return o.Part == other.Part
}

// Overlaps reports whether any of o's ranges has a key of r.
func (o Ownership) Overlaps(r KeyRange) bool {
	return slices.ContainsFunc(o.Ranges, func(own KeyRange) bool { return !own.endsBy(r.Start) && !r.endsBy(own.Start) })
}

// endsBy reports whether all of r comes before key.
func (r KeyRange) endsBy(key []byte) bool { return len(r.End) > 0 && bytes.Compare(r.End, key) <= 0 }

// Append appends the range's encoding to b.
func (r KeyRange) Append(b []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(b, r.Start), r.End)
}

// ReadKeyRange reads what KeyRange.Append wrote.
func ReadKeyRange(r *codec.Reader) KeyRange { return KeyRange{Start: r.Bytes(), End: r.Bytes()} }

// Append appends the ownership's encoding to b.
func (o Ownership) Append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendBytes(b, o.Part), uint64(len(o.Ranges)))
	for _, r := range o.Ranges {
		b = r.Append(b)
	}
	return b
}

// ParseOwnership decodes what Ownership.Append wrote, into memory of its own.
func ParseOwnership(b []byte) (Ownership, error) {
	r := codec.NewReader(bytes.Clone(b))
	o := Ownership{Part: string(r.Bytes())}
	for range r.Count() {
		o.Ranges = append(o.Ranges, ReadKeyRange(&r))
	}
	return o, r.Err()
}
