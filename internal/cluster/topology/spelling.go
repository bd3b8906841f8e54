package topology

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"

	"example.com/keyspace.git/internal/cluster/access"
)

// literalTag, before a rule's name or prefix, says that what looks like a slip is meant. It is YAML's own, so every release reads it.
const literalTag = "!!str"

// A slip is a name or prefix that would seem to match nothing which its writer meant. Those are matched byte for byte.
type slip struct {
	at   path
	text string
	what string
}

func (f file) slips() (found []slip) {
	root := strings.Trim(cmp.Or(f.EtcdPrefix, DefaultEtcdPrefix), "/") + "/"
	for i, rule := range f.Admission.Rules {
		at := path{"admission", "rules", i}
		if why := slipInPrefix(rule.Prefix, root); why != "" {
			found = append(found, slip{at.to("prefix"), rule.Prefix, fmt.Sprintf("%s, so the prefix %+q would match no key that you mean", why, rule.Prefix)})
		}
		if why := slipInIdentity(rule); why != "" {
			found = append(found, slip{at.to("identity"), rule.Identity, fmt.Sprintf("%s, so the identity %+q would match no client that you mean", why, rule.Identity)})
		}
	}
	return found
}

func (s *source) checkSpelling() error {
	for _, slip := range s.slips() {
		if _, value := s.find(slip.at); !isLiteral(value) {
			return s.errorf(slip.at, "%s. If you do mean just these characters, put %s before it", slip.what, literalTag)
		}
	}
	return nil
}

// isLiteral also takes the tag with which a value that is not UTF-8 is saved.
func isLiteral(value *yaml.Node) bool {
	return value != nil && value.Style&yaml.TaggedStyle != 0 && (value.Tag == literalTag || value.Tag == "!!binary")
}

// encode writes a file that checkSpelling accepts.
func (f file) encode() ([]byte, error) {
	slips := f.slips()
	if len(slips) == 0 { // nodes are slow to make for a large cluster
		return encode(f)
	}
	// YAML's blocks of lines do not always read back, so each slip is put in afterwards, with quotes.
	f.Admission.Rules = slices.Clone(f.Admission.Rules)
	for i := range f.Admission.Rules {
		rule := &f.Admission.Rules[i]
		rule.Prefix, rule.Identity = inOneLine(rule.Prefix), inOneLine(rule.Identity)
	}
	s := source{root: yaml.Node{Kind: yaml.DocumentNode, Content: []*yaml.Node{{}}}}
	if err := s.root.Content[0].Encode(f); err != nil {
		return nil, err
	}
	for _, slip := range slips {
		_, value := s.find(slip.at)
		if value.Style = yaml.TaggedStyle | yaml.DoubleQuotedStyle; value.Tag == literalTag {
			value.Value = slip.text
		}
	}
	return encode(&s.root)
}

func inOneLine(text string) string {
	if !utf8.ValidString(text) { // it is saved in base64
		return text
	}
	return strings.ReplaceAll(text, "\n", "?")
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
	case strings.ContainsAny(text, `*?^$[]{}\`) || strings.HasPrefix(text, "!"):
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
