package shardapi

import (
	"bytes"
	"encoding/binary"
	"sort"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
)

// A Page answers OpRange, OpRangeMore and OpRangeAhead.
//
// A range in key order is cut into pages of up to PageBytes. The caller asks for
// the rest with OpRangeMore: the same request with Next as its key, its limit
// less Items, and its revision or else the first Reply.Revision. Any replica can
// answer. A range in any other order comes in one page.
type Page struct {
	Count int64  // keys in the whole range, whatever the limit
	More  bool   // etcd's flag; set on the last page only
	Items int64  // key-values in KVs
	Next  []byte // empty on the last page
	Ahead []Cut  // the ends of some of the pages after this one, so that they can be read at once
	KVs   []byte // RangeResponse's kvs field, tags included
}

// A Cut foretells the Items and Next of a page that is not the last.
type Cut struct {
	Items int64
	Next  []byte
}

// PageBytes bounds the key-values of a page that has more than one. As a streamed message it then stays within
// 1 MiB. For a larger one, grpc-go's client clears a buffer as large as the largest that it has received of late.
const PageBytes = 1<<20 - 1<<10

// Append appends the page's encoding to b: KVs, the other fields, and their length in four bytes.
// So a replica can make a page by appending one without KVs to the key-values that it has read.
func (p Page) Append(b []byte) []byte {
	b = append(b, p.KVs...)
	start := len(b)
	b = codec.AppendBool(codec.AppendInt(b, p.Count), p.More)
	b = codec.AppendBytes(codec.AppendInt(b, p.Items), p.Next)
	b = codec.AppendUint(b, uint64(len(p.Ahead)))
	for _, c := range p.Ahead {
		b = codec.AppendBytes(codec.AppendInt(b, c.Items), c.Next)
	}
	return binary.LittleEndian.AppendUint32(b, uint32(len(b)-start))
}

// ParsePage decodes what Page.Append wrote.
func ParsePage(b []byte) (Page, error) {
	end := len(b) - 4
	if end < 0 || int(binary.LittleEndian.Uint32(b[end:])) > end {
		return Page{}, codec.ErrMalformed
	}
	start := end - int(binary.LittleEndian.Uint32(b[end:]))
	r := codec.NewReader(b[start:end])
	p := Page{KVs: b[:start], Count: r.Int(), More: r.Bool(), Items: r.Int(), Next: r.Bytes()}
	for range r.Count() {
		p.Ahead = append(p.Ahead, Cut{Items: r.Int(), Next: r.Bytes()})
	}
	return p, r.Err()
}

// A KeyRange is the keys from Start up to, but not including, End. An empty End has no bound.
type KeyRange struct{ Start, End []byte }

// RangesHold reports whether a key is in one of some ranges, which are ascending and disjoint.
func RangesHold(ranges []KeyRange, key []byte) bool {
	i := sort.Search(len(ranges), func(i int) bool { return bytes.Compare(ranges[i].Start, key) > 0 })
	return i > 0 && (len(ranges[i-1].End) == 0 || bytes.Compare(key, ranges[i-1].End) < 0)
}

// A ChangesRequest asks for history from revision From on.
type ChangesRequest struct {
	From     int64
	Ranges   []KeyRange // ascending and disjoint
	PrevKV   bool
	MaxBytes int           // a reply ends with the revision that reaches this size
	Wait     time.Duration // how long the replica may hold the request while nothing matches
	// Follow makes the replica go on until Wait is over, or until the connection's next request
	// for changes. Each reply starts where the last ended, and all but the last have the code Partial.
	// A stripe also sends a page for revisions that have no event, since its router cannot merge past them without one.
	Follow bool
	// RevisionBytes, unless it is 0, lowers the size past which one revision's events are too large.
	RevisionBytes int
}

// Append appends the request's encoding to b.
func (c ChangesRequest) Append(b []byte) []byte {
	b = codec.AppendBool(codec.AppendBool(codec.AppendInt(b, c.From), c.PrevKV), c.Follow)
	b = codec.AppendInt(codec.AppendInt(b, int64(c.MaxBytes)), int64(c.Wait))
	b = codec.AppendUint(codec.AppendInt(b, int64(c.RevisionBytes)), uint64(len(c.Ranges)))
	for _, kr := range c.Ranges {
		b = codec.AppendBytes(codec.AppendBytes(b, kr.Start), kr.End)
	}
	return b
}

// ParseChangesRequest decodes what ChangesRequest.Append wrote.
func ParseChangesRequest(b []byte) (ChangesRequest, error) {
	r := codec.NewReader(b)
	c := ChangesRequest{From: r.Int(), PrevKV: r.Bool(), Follow: r.Bool(), MaxBytes: int(r.Int()), Wait: time.Duration(r.Int()), RevisionBytes: int(r.Int())}
	c.Ranges = make([]KeyRange, r.Count())
	for i := range c.Ranges {
		c.Ranges[i] = KeyRange{Start: r.Bytes(), End: r.Bytes()}
	}
	return c, r.Err()
}

// Changes answers a ChangesRequest with every matching event from its From
// through Through, in order. Through is at most the replica's revision, so it
// is below From when the replica has not got that far.
type Changes struct {
	Through   int64
	Compacted int64  // the replica's compaction revision
	Events    []byte // WatchResponse's events field, tags included; kv comes before prev_kv in each. On a link they have the form of package brief
}

// Append appends the reply's encoding to b. Events runs to the end of the message.
func (c Changes) Append(b []byte) []byte {
	return append(codec.AppendInt(codec.AppendInt(b, c.Through), c.Compacted), c.Events...)
}

// ParseChanges decodes what Changes.Append wrote.
func ParseChanges(b []byte) (Changes, error) {
	r := codec.NewReader(b)
	c := Changes{Through: r.Int(), Compacted: r.Int(), Events: r.Rest()}
	return c, r.Err()
}

// An Age is a span of a shard's clock. Shards exchange spans, never instants.
type Age time.Duration

// Append appends the age's encoding to b.
func (a Age) Append(b []byte) []byte { return codec.AppendInt(b, int64(a)) }

// ParseAge decodes what Age.Append wrote.
func ParseAge(b []byte) (Age, error) {
	r := codec.NewReader(b)
	a := Age(r.Int())
	return a, r.Err()
}
