package replica

import (
	"slices"
	"testing"
)

func TestCheckNamesTheOddOneOut(t *testing.T) {
	for name, c := range map[string]struct {
		hashes     []Hash
		differing  []string
		comparable bool
	}{
		"all alike":        {[]Hash{{ID: "a", Hash: 1}, {ID: "b", Hash: 1}}, nil, true},
		"one differs":      {[]Hash{{ID: "a", Hash: 1}, {ID: "b", Hash: 2}, {ID: "c", Hash: 1}}, []string{"b"}, true},
		"a tie":            {[]Hash{{ID: "a", Hash: 1}, {ID: "b", Hash: 2}, {ID: "c", Problem: "down"}}, []string{"a", "b"}, true},
		"one is down":      {[]Hash{{ID: "a", Hash: 1}, {ID: "b", Problem: "down"}}, nil, true},
		"one compacted it": {[]Hash{{ID: "a", Hash: 1}, {ID: "b", Problem: "compacted", overtaken: true}}, nil, false},
		"compacted midway": {[]Hash{{ID: "a", Hash: 1}, {ID: "b", Hash: 1, compacted: 9}}, nil, false},
	} {
		check := Check{Replicas: c.hashes}
		if ok := check.judge(); ok != c.comparable || !slices.Equal(check.Differing, c.differing) {
			t.Errorf("%s: comparable %v, differing %v", name, ok, check.Differing)
		}
	}
}

func TestOnlyAReplicaThatTheShardCanSpareIsOutvoted(t *testing.T) {
	for want, shards := range map[string][][]Hash{
		"b": {
			{{ID: "a", Hash: 1}, {ID: "b", Hash: 2}, {ID: "c", Hash: 1}},
			{{ID: "a", Hash: 1}, {ID: "b", Hash: 2, Copied: true}, {ID: "c", Hash: 1}},
			{{ID: "a", Hash: 1}, {ID: "b", Hash: 2}, {ID: "c", Hash: 1}, {ID: "d", Hash: 1, Copied: true}, {ID: "e", Hash: 1, Copied: true}},
		},
		"": {
			{{ID: "a", Hash: 1}, {ID: "b", Hash: 2}, {ID: "c", Hash: 1, Copied: true}},
			{{ID: "a", Hash: 1}, {ID: "b", Hash: 2}, {ID: "c", Hash: 1}, {ID: "d", Hash: 2}, {ID: "e", Hash: 1, Copied: true}},
			{{ID: "a", Hash: 1}, {ID: "b", Hash: 2}, {ID: "c", Hash: 3}},
			{{ID: "a", Hash: 1}, {ID: "b", Hash: 1}, {ID: "c", Hash: 2}, {ID: "d", Hash: 3}, {ID: "e", Hash: 4}},
			{{ID: "a", Hash: 1}, {ID: "b", Hash: 1}, {ID: "c", Hash: 1}, {ID: "d", Hash: 2}, {ID: "e", Problem: "down"}},
		},
	} {
		for _, hashes := range shards {
			check := Check{Replicas: hashes}
			if check.judge(); check.outvoted("a") != want {
				t.Errorf("%v: %q is outvoted, want %q", hashes, check.outvoted("a"), want)
			}
		}
	}
}
