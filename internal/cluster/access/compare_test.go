package access

import (
	"math/rand/v2"
	"testing"
)

func TestComparisonsAgreeWithWhatRulesDeny(t *testing.T) {
	identities, prefixes := []string{"", "ann", "bo"}, []string{"", "/a", "/a/b", "/c"}
	random := func() (c Config) {
		for len(c.Rules) < 4 && rand.N(5) > 0 {
			r := Rule{Identity: identities[rand.N(3)], Prefix: prefixes[rand.N(4)], Verbs: [][]string{nil, {"get"}, {"get", "put"}, {"lease"}}[rand.N(4)], Deny: rand.N(2) == 0}
			if rand.N(6) == 0 {
				r.Level = "high"
			}
			if _, err := r.compile(); err == nil {
				c.Rules = append(c.Rules, r)
			}
		}
		return c
	}
	denied := func(c Config) (verdicts []bool) {
		rules, err := NewRules(c, "/registry/")
		if err != nil {
			t.Fatal(c, err)
		}
		for _, identity := range []string{"ann", "bo", "cy"} {
			for _, key := range []string{"/", "/a/", "/a/b/c", "/cc"} {
				for verb := range Lease {
					verdicts = append(verdicts, !rules.Permits(identity, verb, []byte(key), nil))
				}
			}
			verdicts = append(verdicts, !rules.Permits(identity, Lease, nil, nil), !rules.Permits(identity, Compact, nil, nil))
		}
		return verdicts
	}
	for range 3000 {
		a, b := random(), random()
		byA, byB, lifts := denied(a), denied(b), false
		for i, byBoth := range denied(a.And(b)) {
			if byBoth != (byA[i] || byB[i]) {
				t.Fatalf("%+v and %+v gave %+v", a, b, a.And(b))
			}
			lifts = lifts || byA[i] && !byB[i]
		}
		if got := a.LiftedBy(b); (got != "") != lifts {
			t.Fatalf("%+v in place of %+v is said to lift %q", b, a, got)
		}
	}
}
