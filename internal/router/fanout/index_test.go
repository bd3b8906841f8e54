package fanout

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

var (
	shortKeys  = rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 'b', 0xff}), 1, 3), func(b []byte) string { return string(b) })
	shortSpans = rapid.Custom(func(t *rapid.T) span {
		s := span{shortKeys.Draw(t, "start"), shortKeys.Draw(t, "end")}
		if rapid.IntRange(0, 3).Draw(t, "kind") == 0 {
			s.end = s.start + "\x00"
		} else if s.end <= s.start {
			s.end = string(etcdwire.PrefixEnd(s.start))
		}
		return s
	})
)

func (s span) has(key string) bool { return s.start <= key && (s.end == "" || key < s.end) }

func TestIndexFindsWhatAScanFinds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var x index[interestName]
		lead := strings.Repeat("k", rapid.SampledFrom([]int{0, maxStemBytes - 2}).Draw(t, "lead"))
		held := map[interestName]bool{}
		for _, s := range rapid.SliceOfN(shortSpans, 0, 200).Draw(t, "spans") {
			if s.start = lead + s.start; s.end != "" {
				s.end = lead + s.end
			}
			name := nameInterest(shardapi.KeyRange{Start: []byte(s.start), End: []byte(s.end)}, rapid.Bool().Draw(t, "prev_kv"))
			if name.span != s || (x.get(name) != nil) != held[name] {
				t.Fatalf("%q is named %v, and held: %v", s, name, held[name])
			}
			if held[name] {
				x.delete(name)
				delete(held, name)
			} else {
				x.insert(name).value, held[name] = name, true
			}
		}
		for _, name := range slices.Collect(x.all()) {
			if rapid.Bool().Draw(t, "gone") {
				x.delete(*name)
				delete(held, *name)
			}
		}
		for _, key := range rapid.SliceOfN(shortKeys, 10, 10).Draw(t, "keys") {
			key = lead + key
			want := maps.Clone(held)
			maps.DeleteFunc(want, func(name interestName, _ bool) bool { return !name.has(key) })
			got := x.find([]byte(key), nil)
			for _, name := range got {
				if !want[*name] {
					t.Fatalf("%q: got %v, which is wrong or repeated", key, *name)
				}
				delete(want, *name)
			}
			if len(want) > 0 || x.size != len(held) {
				t.Fatalf("%q: missed %v; %d names of %d", key, want, x.size, len(held))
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
			c = c.including(s, limit)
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
