package access

import (
	"errors"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/cluster/admission"
)

func mustRules(t *testing.T, rules ...Rule) *Rules {
	t.Helper()
	r, err := NewRules(Config{Rules: rules}, "/registry/")
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestBuiltInRulesFitKubernetes(t *testing.T) {
	r := mustRules(t)
	classify := func(key string) admission.Ticket {
		ticket, _ := r.Classify("apiserver", 1, Put, []byte(key), 100)
		return ticket
	}
	for key, want := range map[string]admission.Level{
		"/registry/leases/kube-node-lease/n1": admission.Critical,
		"/registry/leases/tenant/lock":        admission.High,
		"/registry/minions/n1":                admission.High,
		"/registry/pods/shop/web":             admission.Normal,
		"/registry/events/shop/web.1":         admission.Bulk,
		"compact_rev_key":                     admission.System,
		"anything":                            admission.Normal,
	} {
		if got := classify(key).Level; got != want {
			t.Errorf("%s is %v, want %v", key, got, want)
		}
	}
	shop := classify("/registry/events/shop/a").Flow
	if shop != classify("/registry/events/shop/b").Flow || shop == classify("/registry/events/bank/a").Flow {
		t.Error("flows do not follow namespaces")
	}
	key := []byte("/registry/example.com/widgets/a-namespace-with-a-long-name/w")
	if n := testing.AllocsPerRun(100, func() { r.Classify("apiserver", 1, Put, key, 100) }); n > 0 {
		t.Errorf("Classify allocates %v times", n)
	}
}

func TestReload(t *testing.T) {
	r := mustRules(t, Rule{Identity: "backup", Level: "bulk", Flow: "identity"})
	a, _ := r.Classify("backup", 1, List, []byte("/registry/pods/a/"), 0)
	b, _ := r.Classify("backup", 2, List, []byte("/registry/pods/b/"), 0)
	if a != b || a.Level != admission.Bulk {
		t.Errorf("one identity got %v and %v", a, b)
	}
	if err := r.Reload(Config{Rules: []Rule{{Deny: true}, {Level: "top"}}}); err == nil {
		t.Error("bad rules were loaded")
	}
	if _, allowed := r.Classify("backup", 1, Get, nil, 0); !allowed {
		t.Error("part of the bad rules took effect")
	}
	if err := r.Reload(Config{Rules: []Rule{{Deny: true}}}); err != nil {
		t.Fatal(err)
	}
	if _, allowed := r.Classify("backup", 1, Get, nil, 0); allowed {
		t.Error("the new rules did not take effect")
	}
}

func TestNoRangeReachesADeniedKey(t *testing.T) {
	r := mustRules(t,
		Rule{Identity: "agent", Prefix: "/s/own/"},
		Rule{Identity: "agent", Prefix: "/s/", Deny: true},
		Rule{Verbs: []string{"delete"}, Prefix: "/p/", Deny: true})
	for _, c := range []struct {
		identity string
		verb     Verb
		key, end string
		want     bool
	}{
		{"agent", Get, "/s/x", "", false},
		{"agent", Get, "/s/own/x", "", true},
		{"agent", List, "/s/own/", "/s/own0", true},
		{"agent", List, "/s/own/", "/s/own1", false},
		{"agent", List, "/s/own/", "\x00", false},
		{"agent", Watch, "/", "0", false},
		{"agent", List, "\x00", "\x00", false},
		{"agent", List, "/a", "/s/", true},
		{"agent", List, "/s0", "\x00", true},
		{"other", List, "\x00", "\x00", true},
		{"other", Delete, "\x00", "\x00", false},
	} {
		if got := r.Permits(c.identity, c.verb, []byte(c.key), []byte(c.end)); got != c.want {
			t.Errorf("%#v: got %v", c, got)
		}
	}
}

func TestARuleOfPriorityLetsNobodyIn(t *testing.T) {
	r := mustRules(t, Rule{Prefix: "/a/", Level: "critical"}, Rule{Identity: "thief", Deny: true})
	key := []byte("/a/k")
	if _, allowed := r.Classify("thief", 1, Put, key, 0); allowed || r.Permits("thief", Get, key, nil) || r.Permits("thief", List, key, []byte("/a/l")) {
		t.Error("a client that is shut out reaches the keys of an earlier rule")
	}
	if ticket, allowed := r.Classify("other", 1, Put, key, 0); !allowed || ticket.Level != admission.Critical {
		t.Errorf("another client got %v, %v", ticket, allowed)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for want, bad := range map[string]Rule{
		`unknown level "top"`:  {Level: "top"},
		`unknown verb "write"`: {Verbs: []string{"write"}},
		`unknown flow "user"`:  {Flow: "user"},
		"cannot also set":      {Deny: true, Level: "bulk"},
		"has no key":           {Verbs: []string{"lease"}, Prefix: "/a"},
	} {
		var mistake *RuleError
		if err := (Config{Rules: []Rule{{}, bad}}).Validate(); !errors.As(err, &mistake) || mistake.Index != 1 || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s in rule 2", err, want)
		}
	}
}

func TestTheGetOfAResourcesPrefixIsAsUrgentAsItsObjects(t *testing.T) {
	r := mustRules(t, Rule{Prefix: "/registry/secrets/", Level: "high"})
	for key, want := range map[string]admission.Level{
		"/registry/leases": admission.Critical, "/registry/minions": admission.High, "/registry/secrets": admission.High, "/registry/pods": admission.Normal,
	} {
		one, _ := r.Classify("apiserver", 1, Get, []byte(key), 100)
		another, _ := r.Classify("apiserver", 2, Get, []byte(key), 100)
		if one.Level != want || one.Flow == another.Flow {
			t.Errorf("two apiservers' gets of %s have %v and %v, want two flows at %v", key, one, another, want)
		}
	}
}
