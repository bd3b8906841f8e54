package access

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func random() (c Config) {
	identities, prefixes := []string{"", "ann", "bo"}, []string{"", "/a", "/a/b", "/c"}
	for len(c.Rules) < 4 && rand.N(5) > 0 {
		r := Rule{Identity: identities[rand.N(3)], Prefix: prefixes[rand.N(4)], Verbs: [][]string{nil, {"get"}, {"get", "put"}, {"lease"}}[rand.N(4)], Deny: rand.N(2) == 0}
		if rand.N(3) == 0 {
			r.Level, r.Flow = []string{"", "high", "bulk"}[rand.N(3)], []string{"", "identity"}[rand.N(2)]
		}
		if _, err := r.compile(); err == nil {
			c.Rules = append(c.Rules, r)
		}
	}
	return c
}

func TestJoinedRulesKeepTheLevelsAndFlowsOfBoth(t *testing.T) {
	for range 1000 {
		a, b := random(), random()
		for _, identity := range []string{"ann", "bo", "cy"} {
			for _, key := range []string{"/", "/a/", "/a/b/c", "/cc"} {
				for verb := range Lease {
					class := func(c Config) (levelAndFlow [2]int, denied bool) {
						rules, err := NewRules(c, "/registry/")
						if err != nil {
							t.Fatal(c, err)
						}
						r := cmp.Or(firstMatch(*rules.configured.Load(), identity, verb, []byte(key)), &rule{level: unset, flowBy: unset})
						return [2]int{r.level, r.flowBy}, !rules.Permits(identity, verb, []byte(key), nil)
					}
					want, _ := class(a)
					if want == [2]int{unset, unset} {
						want, _ = class(b)
					}
					if got, denied := class(a.And(b)); !denied && got != want {
						t.Fatalf("%+v and %+v gave %+v: %s's %v of %s has %v, want %v", a, b, a.And(b), identity, verb, key, got, want)
					}
				}
			}
		}
	}
}

func TestJoinedRulesShutOutJustThoseThatEitherDoes(t *testing.T) {
	names := func(all ...[]string) []string {
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(all...))))
	}
	for range 10_000 {
		a, b := random(), random()
		if got, want := names(a.And(b).ShutOut()), names(a.ShutOut(), b.ShutOut()); !slices.Equal(got, want) {
			t.Fatalf("%+v and %+v shut out %v, want %v", a, b, got, want)
		}
	}
}

func TestJoinedRulesAllowARangeThatBothDo(t *testing.T) {
	access := []Rule{{Prefix: "/a/b/"}, {Prefix: "/a/"}, {Deny: true}}
	with := func(level string) Config {
		return Config{append([]Rule{{Prefix: "/" + level, Level: level}}, access...)}
	}
	rules, err := NewRules(with("high").And(with("bulk")), "/registry/")
	if err != nil || !rules.Permits("", List, []byte("/a/"), []byte("/a0")) {
		t.Errorf("a list of /a/ is denied (%v)", err)
	}
}

func TestComparisonsAgreeWithWhatRulesDeny(t *testing.T) {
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
