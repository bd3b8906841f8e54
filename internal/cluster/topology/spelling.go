package topology

import (
	"cmp"
	"strings"
	"unicode"

	"example.com/keyspace.git/internal/cluster/access"
)

// checkSpelling refuses a rule that would match nothing which its writer meant. Names and prefixes are matched byte for byte.
func (s *source) checkSpelling() error {
	root := strings.Trim(cmp.Or(s.EtcdPrefix, DefaultEtcdPrefix), "/") + "/"
	for i, rule := range s.Admission.Rules {
		at := path{"admission", "rules", i}
		if slip := slipInPrefix(rule.Prefix, root); slip != "" {
			return s.errorf(at.to("prefix"), "%s, so the prefix %+q would match no key that you mean", slip, rule.Prefix)
		}
		if slip := slipInIdentity(rule); slip != "" {
			return s.errorf(at.to("identity"), "%s, so the identity %+q would match no client that you mean", slip, rule.Identity)
		}
	}
	return nil
}

// slipInPrefix takes Kubernetes' prefix without its first slash.
func slipInPrefix(prefix, root string) string {
	switch slip := slipIn(prefix); {
	case slip != "":
		return slip
	case strings.Contains(prefix, " ") || strings.Contains(prefix, "//"):
		return "a prefix has no space or double slash"
	case strings.HasPrefix(prefix+"/", root):
		return "Kubernetes' keys begin with a slash"
	}
	return ""
}

// slipInIdentity lets a name such as *.example.com pass where a mistake opens no door, since a certificate may really have it.
func slipInIdentity(rule access.Rule) string {
	name := rule.Identity
	if strings.HasPrefix(strings.ToUpper(strings.NewReplacer("/", "", " ", "").Replace(name)), "CN=") {
		return "a rule takes the common name alone"
	}
	if !rule.Deny {
		name = strings.TrimPrefix(name, "*.")
	}
	return slipIn(name)
}

func slipIn(text string) string {
	isQuote := func(r rune) bool { return unicode.Is(unicode.Quotation_Mark, r) || r == '`' }
	switch {
	case strings.ContainsAny(text, `*?^$[]{}\`):
		return "a rule takes no patterns or variables"
	case strings.ContainsAny(text, ",;|"):
		return "a rule takes one value, and no list"
	case strings.TrimFunc(text, isQuote) != text:
		return "these quotes are part of the value"
	case strings.TrimSpace(text) != text || strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }):
		return "an invisible character is part of the value"
	}
	return ""
}
