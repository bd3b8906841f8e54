package topology

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestAnUnquotedExclamationMarkIsNotDropped(t *testing.T) {
	const head = "# é\r\ntls: {dir: certs}\r\nadmission: {rules: [{prefix: /é/}, "
	for rule, refused := range map[string]bool{
		"{identity: ! kube-apiserver, deny: true}":                      true,
		"{identity: &a ! kube-apiserver, deny: true}":                   true,
		"{identity: != kube-apiserver, deny: true}":                     true,
		"{prefix: !regex /registry/secrets/.+, deny: true}":             true,
		"{prefix: !!not /public/, deny: true}":                          true,
		"{verbs: [!put, delete], deny: true}":                           true,
		"{verbs: ! [get], deny: true}":                                  true,
		"! {prefix: /public/, deny: true}":                              true,
		"{prefix: /hello!, deny: true}":                                 false,
		"{!!merge <<: {deny: !!bool true}, prefix: !!str '!a'}":         false,
		"&a {prefix: &b /a/, deny: true}, *a, {prefix: *b, deny: true}": false,
	} {
		text := []byte(head + rule + "]}")
		if _, err := Parse(text); refused != (err != nil) || refused && !strings.HasPrefix(err.Error(), "line 3: YAML takes") {
			t.Errorf("%s gave %v", rule, err)
		}
		if _, err := ParseSaved(text); err != nil {
			t.Errorf("%s, as an earlier release saved it, gave %v", rule, err)
		}
	}
}

func TestALoneTagIsFoundHoweverTheFileIsWritten(t *testing.T) {
	const rules = "tls: {dir: certs}\nadmission: {rules: [{deny: true, identity: %s}]}\n"
	plain := fmt.Sprintf(rules, "! owner")
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	if err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{
		wide, "\ufeff" + plain, "# a\u2028# b\n" + plain, "# a\r# b\n" + plain,
		fmt.Sprintf(rules, "!<!> owner"), fmt.Sprintf(rules, "!<%21> owner"), fmt.Sprintf(rules, "&a # note\n  ! owner"),
		fmt.Sprintf(rules, "&a\n  ! owner"),
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), "YAML takes") {
			t.Errorf("%q gave %v", text, err)
		}
	}
}
