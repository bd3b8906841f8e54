package access

import (
	"cmp"
	"encoding/json"
	"unicode/utf8"
)

// ruleFields is a Rule without its methods.
type ruleFields Rule

// A jsonRule repeats as bytes what is not UTF-8, which JSON's strings cannot hold. Older builds read only the strings.
type jsonRule struct {
	ruleFields
	IdentityBytes []byte `json:",omitempty"`
	PrefixBytes   []byte `json:",omitempty"`
}

// MarshalJSON keeps every byte of the identity and the prefix.
func (r Rule) MarshalJSON() ([]byte, error) {
	return json.Marshal(jsonRule{ruleFields(r), bytesUnlessText(r.Identity), bytesUnlessText(r.Prefix)})
}

// UnmarshalJSON reads what MarshalJSON or an older build wrote.
func (r *Rule) UnmarshalJSON(data []byte) error {
	var read jsonRule
	if err := json.Unmarshal(data, &read); err != nil {
		return err
	}
	*r = Rule(read.ruleFields)
	r.Identity, r.Prefix = cmp.Or(string(read.IdentityBytes), r.Identity), cmp.Or(string(read.PrefixBytes), r.Prefix)
	return nil
}

func bytesUnlessText(s string) []byte {
	if utf8.ValidString(s) {
		return nil
	}
	return []byte(s)
}
