package fanout

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A span is the keys from start up to, but not including, end. An empty end has no bound.
type span struct{ start, end string }

// maxBoundBytes keeps a request for changes small however long the watched keys are.
const maxBoundBytes = 512

// shortened returns a span that holds s, and whose bounds are at most maxBoundBytes long.
func (s span) shortened() span {
	if len(s.start) > maxBoundBytes {
		s.start = strings.Clone(s.start[:maxBoundBytes])
	}
	if len(s.end) > maxBoundBytes {
		s.end = string(etcdwire.PrefixEnd(s.end[:maxBoundBytes]))
	}
	return s
}

func laterEnd(a, b string) string {
	if a == "" || b == "" {
		return ""
	}
	return max(a, b)
}

// A cover is a set of keys, as ascending spans that do not touch. It is never changed in place.
type cover []span

// coverOf returns the union of spans, whose memory it reuses.
func coverOf(spans []span) cover {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	c := spans[:0]
	for _, s := range spans {
		if last := len(c) - 1; last >= 0 && (c[last].end == "" || s.start <= c[last].end) {
			c[last].end = laterEnd(c[last].end, s.end)
		} else {
			c = append(c, s)
		}
	}
	return c
}

func (c cover) holds(s span) bool {
	i := sort.Search(len(c), func(i int) bool { return c[i].start > s.start }) - 1
	return i >= 0 && laterEnd(c[i].end, s.end) == c[i].end
}

// including returns a cover of c and s that has at most
// limit spans, all shortened. To get there it replaces the closest neighbours with all the keys
// that share their prefix, so a crowd of similar watches soon needs no change.
func (c cover) including(s span, limit int) cover {
	if c.holds(s) {
		return c
	}
	c = coverOf(append(slices.Clone(c), s.shortened()))
	for len(c) > limit {
		var longest string
		for i := 1; i < len(c); i++ {
			if p := commonPrefix(c[i-1].start, c[i].start); len(p) > len(longest) {
				longest = p
			}
		}
		c = coverOf(append(c, span{longest, string(etcdwire.PrefixEnd(longest))}))
	}
	return c
}

func (c cover) ranges() []shardapi.KeyRange {
	ranges := make([]shardapi.KeyRange, len(c))
	for i, s := range c {
		ranges[i] = shardapi.KeyRange{Start: []byte(s.start), End: []byte(s.end)}
	}
	return ranges
}

func commonPrefix(a, b string) string {
	n := 0
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return a[:n]
}
