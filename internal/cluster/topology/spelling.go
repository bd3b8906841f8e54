package topology

import (
	"cmp"
	"fmt"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v3"

	"example.com/keyspace.git/internal/cluster/access"
)

// literalTag, before a rule's name or prefix, says that what looks like a slip is meant. It is YAML's own, so every release reads it.
const literalTag = "!!str"

// A slip is a name or prefix that would seem to match nothing which its writer meant. Those are matched byte for byte.
type slip struct {
	at   path
	what string
}

func (f file) slips() (found []slip) {
	root := strings.Trim(cmp.Or(f.EtcdPrefix, DefaultEtcdPrefix), "/") + "/"
	for i, rule := range f.Admission.Rules {
		at := path{"admission", "rules", i}
		if why := slipInPrefix(rule.Prefix, root); why != "" {
			found = append(found, slip{at.to("prefix"), fmt.Sprintf("%s, so the prefix %+q would match no key that you mean", why, rule.Prefix)})
		}
		if why := slipInIdentity(rule); why != "" {
			found = append(found, slip{at.to("identity"), fmt.Sprintf("%s, so the identity %+q would match no client that you mean", why, rule.Identity)})
		}
	}
	return found
}

func (s *source) checkSpelling() error {
	for _, slip := range s.slips() {
		if _, value := s.find(slip.at); value == nil || value.Style&yaml.TaggedStyle == 0 {
			return s.errorf(slip.at, "%s. If you do mean just these characters, put %s before it", slip.what, literalTag)
		}
	}
	return nil
}

// encode writes a file that checkSpelling accepts.
func (f file) encode() ([]byte, error) {
	slips := f.slips()
	if len(slips) == 0 { // nodes are slow to make for a large cluster
		return encode(f)
	}
	s := source{root: yaml.Node{Kind: yaml.DocumentNode, Content: []*yaml.Node{{}}}}
	if err := s.root.Content[0].Encode(f); err != nil {
		return nil, err
	}
	for _, slip := range slips {
		_, value := s.find(slip.at)
		value.Style |= yaml.TaggedStyle
	}
	return encode(&s.root)
}

// slipInPrefix takes Kubernetes' prefix without its first slash.
func slipInPrefix(prefix, root string) string {
	switch why := slipIn(prefix); {
	case why != "":
		return why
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
