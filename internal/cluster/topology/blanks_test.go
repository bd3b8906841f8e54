package topology

import (
	"strings"
	"testing"
)

func TestABlankLiftsNoDenial(t *testing.T) {
	const rules, deny = "admission:\n  rules:\n", "    - {prefix: /secret/, deny: true}\n"
	for text, want := range map[string]string{
		rules + "    - prefix: /\n      level:\n" + deny:    "line 4: `level` is blank",
		rules + "    - prefix: /\n      flow: ''\n" + deny:  "line 4: `flow` is blank",
		rules + "    - {<<: {level: }, prefix: /}\n" + deny: "line 3: `level` is blank",
		rules + "    - {}\n" + deny:                         "line 3: the rule is empty",
		rules:                                               "line 2: `rules` is blank",
		"admission:\n":                                      "line 1: `admission` is blank",
	} {
		if _, err := ParseAdmission([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
	for _, text := range []string{"admission: {rules: []}", rules + "    - {deny: false}\n" + deny} {
		c, err := Parse([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		saved, _ := c.Encode()
		if again, err := Parse(saved); err != nil || !again.Admission.Equal(c.Admission) {
			t.Errorf("%q does not load once saved: %v", text, err)
		}
	}
}

func TestAMisspeltRuleIsRefusedUnlessItWasSaved(t *testing.T) {
	for rule, refused := range map[string]bool{
		"{prefix: /registry/secrets/*, deny: true}":                         true,
		"{prefix: /registry/*/shop/, level: high}":                          true,
		"{prefix: '/registry/secrets/, /registry/configmaps/', deny: true}": true,
		"{prefix: “/registry/secrets/”, deny: true}":                        true,
		"{prefix: /registry/secrets/\u00a0, deny: true}":                    true,
		`{prefix: "/registry/secrets/\n", deny: true}`:                      true,
		"{prefix: registry/secrets/, deny: true}":                           true,
		"{prefix: /registry//secrets/, deny: true}":                         true,
		"{prefix: $ROOT/secrets/, deny: true}":                              true,
		"{prefix: /registry/secrets/ deny:true}":                            true,
		"{identity: CN=ci, deny: true}":                                     true,
		"{identity: 'ci, dashboard', deny: true}":                           true,
		"{identity: Pat O'Neill, prefix: locks/é, deny: true}":              false,
		"{identity: '!kube-apiserver', deny: true}":                         true,
		"{prefix: !regex '/a.*', deny: true}":                               true,
		"{identity: ci-*, deny: true}":                                      true,
		"{identity: '*.example.com', deny: true}":                           true,
		"{identity: '*.example.com'}":                                       false,
	} {
		text := []byte("tls: {dir: certs}\nadmission: {rules: [" + rule + "]}")
		if _, err := Parse(text); refused != (err != nil) || refused && !strings.Contains(err.Error(), "that you mean") {
			t.Errorf("%s gave %v", rule, err)
		}
		if _, err := ParseSaved(text); err != nil {
			t.Errorf("%s, as an earlier release saved it, gave %v", rule, err)
		}
	}
}

func TestATagMakesARuleLiteralAndIsKept(t *testing.T) {
	c, err := Parse([]byte("tls: {dir: certs}\nadmission: {rules: [{identity: !!str '*.example.com', prefix: !!str '/vault/{prod}/', deny: true}]}"))
	if err != nil {
		t.Fatal(err)
	}
	if !c.SameLayout(c) {
		t.Error("its layout differs from itself")
	}
	text, err := c.Encode()
	if err == nil {
		c, err = Parse(text)
	}
	if err != nil || c.Admission.Rules[0].Prefix != "/vault/{prod}/" || c.Admission.Rules[0].Identity != "*.example.com" {
		t.Errorf("%v, of:\n%s", err, text)
	}
}

func TestAnyPrefixSurvivesSavingAndPlanning(t *testing.T) {
	for _, prefix := range []string{`!!str "\n/a"`, `!!str " /a\nb"`, `!!str "\t\n"`, `!!str "/a\n\n"`, `!!binary L/8=`} {
		first, err := Parse([]byte("admission: {rules: [{prefix: " + prefix + ", deny: true}]}"))
		if err != nil {
			t.Fatal(err)
		}
		var again *Cluster
		text, err := first.Encode()
		if err == nil {
			text, err = Plan(text)
		}
		if err == nil {
			again, err = Parse(text)
		}
		if err != nil || !again.Admission.Equal(first.Admission) {
			t.Errorf("%s gave %v, of:\n%s", prefix, err, text)
		}
	}
}
