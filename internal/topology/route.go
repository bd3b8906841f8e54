package topology

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// A span is the keys from start up to the next span's start. The spans of a
// cluster ascend from the empty key, so they cover every key once.
type span struct {
	start  string
	prefix string   // the longest prefix that owns these keys; empty for the default shard
	shards []*Shard // the owner, or all its partitions
}

// A Piece is the part of a key range that one resource owns.
type Piece struct {
	Start, End []byte // End is exclusive, and empty if there is no bound
	// Shards has several members only if the keys are spread over partitions. Don't modify it.
	Shards []*Shard
}

// Owner returns the shard that stores key. It does not allocate.
func (c *Cluster) Owner(key []byte) *Shard { return ownerIn(c.currentSpans(), key) }

func ownerIn(spans []span, key []byte) *Shard {
	s := &spans[spanIndex(spans, key)]
	return s.shards[s.partition(key)]
}

// Split cuts a range, given in etcd's convention, into ascending pieces by
// owner. There is always at least one: an empty range gives an empty piece.
// The pieces may alias key and end.
func (c *Cluster) Split(key, end []byte) []Piece { return cut(c.currentSpans(), key, end) }

func cut(spans []span, key, end []byte) []Piece {
	i := spanIndex(spans, key)
	switch {
	case len(end) == 0:
		return []Piece{{key, append(slices.Clip(key), 0), spans[i].only(key)}}
	case string(end) == "\x00":
		end = nil
	case bytes.Compare(end, key) <= 0:
		return []Piece{{key, key, spans[i].only(key)}}
	}
	var pieces []Piece
	for ; i+1 < len(spans) && (end == nil || spans[i+1].start < string(end)); i++ {
		next := []byte(spans[i+1].start)
		pieces = append(pieces, spans[i].piece(key, next))
		key = next
	}
	return append(pieces, spans[i].piece(key, end))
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

// PartitionOf returns the partition that a namespace, or a whole key, belongs to.
// Stored keys depend on it, so the hash can never change.
func PartitionOf(name []byte, partitions int) int {
	return int(xxhash.Sum64(name) % uint64(partitions))
}

// partition returns the index in s.shards of key's owner.
func (s *span) partition(key []byte) int {
	if len(s.shards) == 1 {
		return 0
	}
	if s.shards[0].PartitionBy == ByNamespace {
		key, _ = s.namespace(key)
	}
	return PartitionOf(key, len(s.shards))
}

// namespace returns the path segment after the prefix, and whether a slash ends it.
func (s *span) namespace(key []byte) (name []byte, closed bool) {
	name, _, closed = bytes.Cut(key[min(len(key), len(s.prefix)):], []byte("/"))
	return name, closed
}

func (s *span) only(key []byte) []*Shard {
	i := s.partition(key)
	return s.shards[i : i+1 : i+1]
}

// piece describes a range inside s, leaving out partitions that cannot hold any of it.
func (s *span) piece(start, end []byte) Piece {
	if len(s.shards) > 1 && (string(end) == string(start)+"\x00" || s.withinNamespace(start, end)) {
		return Piece{start, end, s.only(start)}
	}
	return Piece{start, end, s.shards}
}

func (s *span) withinNamespace(start, end []byte) bool {
	name, closed := s.namespace(start)
	return s.shards[0].PartitionBy == ByNamespace && closed && string(end) <= s.prefix+string(name)+"0"
}

// buildSpans lays out the keyspace. owners maps each prefix to its shards, and
// the empty prefix to the default shard. A prefix owns the keys that start with
// it and the key that is the prefix without its slash; the longest one wins.
func buildSpans(owners map[string][]*Shard) []span {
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
