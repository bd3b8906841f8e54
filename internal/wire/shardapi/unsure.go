package shardapi

import (
	"slices"

	"example.com/keyspace.git/internal/wire/codec"
)

// UnsureCreates are the create_revisions that recoveries may have given twice: to a key that they kept, and to one that they lost.
// They go wherever the keys go. A list is replaced and never changed, so it may be shared.
type UnsureCreates []RevisionSpan

// A RevisionSpan is the revisions from First through Last.
type RevisionSpan struct{ First, Last int64 }

// Append appends the span's encoding to b.
func (s RevisionSpan) Append(b []byte) []byte {
	return codec.AppendInt(codec.AppendInt(b, s.First), s.Last)
}

// Has reports whether a revision is one of them.
func (u UnsureCreates) Has(revision int64) bool {
	return slices.ContainsFunc(u, func(s RevisionSpan) bool { return s.First <= revision && revision <= s.Last })
}

// With returns the spans of both.
func (u UnsureCreates) With(others UnsureCreates) UnsureCreates {
	for _, s := range others {
		if !slices.Contains(u, s) {
			u = append(slices.Clip(u), s)
		}
	}
	return u
}

// AppendLast appends them as the last field of a message, which is left out if there are none.
func (u UnsureCreates) AppendLast(b []byte) []byte {
	if len(u) == 0 {
		return b
	}
	return appendList(b, u)
}

// ReadUnsureCreates reads what AppendLast wrote.
func ReadUnsureCreates(r *codec.Reader) UnsureCreates {
	if r.Len() == 0 {
		return nil
	}
	return readList(r, func(r *codec.Reader) RevisionSpan { return RevisionSpan{r.Int(), r.Int()} })
}
