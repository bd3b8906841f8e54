package topology

import (
	"bytes"
	"maps"
	"slices"
	"strings"
)

// A span is the keys from start up to the next span's start. The spans of a
// cluster ascend from the empty key, so they cover every key once.
type span struct {
	start  string
	prefix string // the longest prefix that owns these keys; empty for the default shard
	shard  *Shard
}

// A Piece is the part of a key range that one shard owns.
type Piece struct {
	Start, End []byte // End is exclusive, and empty if there is no bound
	Shard      *Shard
}

// Owner returns the shard that stores key. It does not allocate.
func (c *Cluster) Owner(key []byte) *Shard { return ownerIn(c.currentSpans(), key) }

func ownerIn(spans []span, key []byte) *Shard {
	return spans[spanIndex(spans, key)].shard
}

// Split cuts a range, given in etcd's convention, into ascending pieces by
// owner. There is always at least one: an empty range gives an empty piece.
// The pieces may alias key and end.
func (c *Cluster) Split(key, end []byte) []Piece { return cut(c.currentSpans(), key, end) }

func cut(spans []span, key, end []byte) []Piece {
	i := spanIndex(spans, key)
	switch {
	case len(end) == 0:
		return []Piece{{key, append(slices.Clip(key), 0), spans[i].shard}}
	case string(end) == "\x00":
		end = nil
	case bytes.Compare(end, key) <= 0:
		return []Piece{{key, key, spans[i].shard}}
	}
	var pieces []Piece
	for ; i+1 < len(spans) && (end == nil || spans[i+1].start < string(end)); i++ {
		next := []byte(spans[i+1].start)
		pieces = append(pieces, Piece{key, next, spans[i].shard})
		key = next
	}
	return append(pieces, Piece{key, end, spans[i].shard})
}

func spanIndex(spans []span, key []byte) int {
	low, high := 0, len(spans) // spans[low].start <= key < spans[high].start
	for high-low > 1 {
		if middle := (low + high) / 2; spans[middle].start <= string(key) {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// buildSpans lays out the keyspace. owners maps each prefix to its shard, and
// the empty prefix to the default shard. A prefix owns the keys that start with
// it and the key that is the prefix without its slash; the longest one wins.
func buildSpans(owners map[string]*Shard) []span {
	starts := []string{""}
	for prefix := range maps.Keys(owners) {
		if bare, ok := strings.CutSuffix(prefix, "/"); ok {
			starts = append(starts, bare, bare+"\x00", prefix, bare+"0") // '0' follows '/'
		}
	}
	slices.Sort(starts)
	var spans []span
	for _, start := range slices.Compact(starts) {
		prefix := start + "/"
		for owners[prefix] == nil {
			prefix = prefix[:strings.LastIndexByte(prefix[:len(prefix)-1], '/')+1]
		}
		if len(spans) == 0 || spans[len(spans)-1].prefix != prefix {
			spans = append(spans, span{start, prefix, owners[prefix]})
		}
	}
	return spans
}
