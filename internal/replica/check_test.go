package replica

import (
	"strings"
	"testing"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// checkOf makes replicas a, b, c... of words: a digit is a hash, * marks a copy, + a learner, and - one that is down.
func checkOf(words string) *Check {
	check := &Check{}
	for i, word := range strings.Fields(words) {
		h := Hash{ID: string(rune('a' + i)), raftID: uint64('a' + i), Sums: Sums{Hash: uint32(word[0])}, Copied: strings.HasSuffix(word, "*")}
		if h.learner = strings.HasSuffix(word, "+"); word[0] == '-' {
			h.Problem = "down"
		}
		check.Replicas = append(check.Replicas, h)
	}
	return check
}

func TestOnlyReplicasThatAnIndependentMajorityBacksMayServe(t *testing.T) {
	const all, none = "all", ""
	for _, c := range []struct{ hashes, before, trusted, backed, outvoted string }{
		{"1 1 1", all, "", all, ""},
		{"1 - -", all, "", all, ""},
		{"1 2 1", all, "", "ac", "b"},
		{"2 1 1", all, "", "bc", "a"},
		{"1 2* 1", all, "", "ac", "b"},
		{"1 2 1 1* 1*", all, "", "acde", "b"},
		{"1 1 1 2 -", all, "", "abc", ""},
		{"1 2 1 -+", all, "", "ac", ""},
		{"1 2 1 1+", all, "", "acd", "b"},
		{"1 2 - 1+", all, "", none, ""},
		{"1 2 -", all, "", none, ""},
		{"1 2 3", all, "", none, ""},
		{"1 2 1*", all, "", none, ""},
		{"1 2 1 2 1*", all, "", none, ""},
		{"1 1 2 3 4", all, "", none, ""},

		// A dispute does not end because the dissenter is down, nor do those that were backed lose that with their majority.
		{"1 - 1*", none, "", none, ""},
		{"1 - 1", none, "", "ac", ""},
		{"1 2 -", "ac", "", "ac", ""},
		{"1 1* 2", "a", "", "ab", "c"},
		{"- 2 3", "a", "", "a", ""},
		{"1 2 3", "ac", "", none, ""},
		{"1 1* 1", "ac", "", all, ""},

		{"1 2 1*", none, "b", "b", "a"},
		{"1 2 -", none, "b", "b", ""},
		{"1 2 -", none, "c", none, ""},
		{"1 2 1", none, "b", "ac", "b"},
	} {
		var open *shardapi.Verdict
		if c.before != all {
			open = &shardapi.Verdict{Disputed: true}
			for _, id := range c.before {
				open.Backed = append(open.Backed, uint64(id))
			}
		}
		check, backed := checkOf(c.hashes), ""
		verdict := check.judge(open, c.trusted)
		for _, id := range verdict.Backed {
			backed += string(rune(id))
		}
		if !verdict.Disputed {
			backed = all
		}
		if backed != c.backed || check.outvoted("a") != c.outvoted || check.Undecided != (backed == none) {
			t.Errorf("%+v: %q are backed and %q is outvoted in %+v", c, backed, check.outvoted("a"), check)
		}
	}
}

func TestHashesCompareOnlyAtOneCompaction(t *testing.T) {
	for name, spoil := range map[string]func(*Hash){
		"":                 func(*Hash) {},
		"one compacted it": func(h *Hash) { h.Problem, h.overtaken = "compacted", true },
		"compacted midway": func(h *Hash) { h.compacted = 9 },
	} {
		check := checkOf("1 2 -")
		if spoil(&check.Replicas[1]); check.comparable() != (name == "") {
			t.Errorf("%q: comparable is %v", name, check.comparable())
		}
	}
}
