package fanout

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"keyspace/internal/shardapi"
)

var (
	shortKeys  = rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 'b', 0xff}), 1, 3), func(b []byte) string { return string(b) })
	shortSpans = rapid.Custom(func(t *rapid.T) span {
		s := span{shortKeys.Draw(t, "start"), shortKeys.Draw(t, "end")}
		if s.end <= s.start {
			s.end = prefixEnd(s.start)
		}
		return s
	})
)

func (s span) has(key string) bool { return s.start <= key && (s.end == "" || key < s.end) }

func TestIndexFindsWhatAScanFinds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var x index[int]
		spans := rapid.SliceOfN(shortSpans, 0, 100).Draw(t, "spans")
		for i, s := range spans {
			x.insert(s, i)
		}
		gone := rapid.IntRange(0, len(spans)).Draw(t, "gone")
		for i, s := range spans[:gone] {
			x.delete(s, i)
		}
		for _, key := range rapid.SliceOfN(shortKeys, 10, 10).Draw(t, "keys") {
			var want []int
			for i := gone; i < len(spans); i++ {
				if spans[i].has(key) {
					want = append(want, i)
				}
			}
			got := x.find([]byte(key), nil)
			if slices.Sort(got); !slices.Equal(got, want) {
				t.Fatalf("%q: got %v, want %v", key, got, want)
			}
		}
	})
}

func TestCoverStaysSmallAndLosesNoKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var c cover
		limit := rapid.IntRange(1, 5).Draw(t, "limit")
		spans := rapid.SliceOf(shortSpans).Draw(t, "spans")
		for _, s := range spans {
			c = c.including(nameInterest([]shardapi.KeyRange{{Start: []byte(s.start), End: []byte(s.end)}}, false), limit)
		}
		if len(c) > limit {
			t.Fatalf("%q has more than %d spans", c, limit)
		}
		for i := 1; i < len(c); i++ {
			if c[i-1].end == "" || c[i-1].end >= c[i].start {
				t.Fatalf("%q is not ascending and disjoint", c)
			}
		}
		for _, key := range rapid.SliceOfN(shortKeys, 20, 20).Draw(t, "keys") {
			has := func(s span) bool { return s.has(key) }
			if slices.ContainsFunc(spans, has) && !slices.ContainsFunc(c, has) {
				t.Fatalf("%q lacks %q", c, key)
			}
		}
	})
}
