package access

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Equal reports whether two configs have the same rules in the same order.
func (c Config) Equal(other Config) bool {
	return slices.EqualFunc(c.Rules, other.Rules, func(a, b Rule) bool {
		return a.Identity == b.Identity && a.Prefix == b.Prefix && slices.Equal(a.Verbs, b.Verbs) && a.Level == b.Level && a.Flow == b.Flow && a.Deny == b.Deny
	})
}

// LiftedBy describes a request that c denies and other allows, or returns "" if there is none. Both must be valid.
func (c Config) LiftedBy(other Config) string {
	if c.Equal(other) {
		return ""
	}
	ours, _ := Config{c.accessRules()}.compile()
	theirs, _ := Config{other.accessRules()}.compile()
	// Rules tell apart only the names and prefixes that they spell out, so these stand for all requests.
	both := slices.Concat(ours, theirs)
	identities := map[string]bool{"": true}
	for _, r := range both {
		identities[r.identity] = true
	}
	for _, identity := range slices.Sorted(maps.Keys(identities)) {
		for verb := range Verb(Verbs) {
			for _, r := range both {
				if key := []byte(r.prefix); r.matchesCaller(identity, verb) && (verb < Lease || r.prefix == "") &&
					denies(ours, identity, verb, key) && !denies(theirs, identity, verb, key) {
					return describe(identity, verb, r.prefix)
				}
			}
		}
	}
	return ""
}

func describe(identity string, verb Verb, prefix string) string {
	words := "`" + verb.String() + "`"
	if prefix != "" {
		words += fmt.Sprintf(" under %q", prefix)
	}
	if identity != "" {
		words += fmt.Sprintf(" for %q", identity)
	}
	return words
}

// And returns rules that deny whatever c or other does. A request gets its level and flow from c, or from other if c gives it neither.
func (c Config) And(other Config) Config {
	if c.Equal(other) || other.addsNothingTo(c) {
		return c
	} else if c.addsNothingTo(other) {
		return other
	}
	var both Config
	for _, ours := range c.Rules {
		if ours.decidesAccess() && !ours.Deny { // what it lets in must still pass the other rules
			for _, theirs := range other.Rules {
				if narrowed, ok := theirs.within(ours); ok {
					both.add(narrowed)
				}
			}
		}
		both.add(ours)
	}
	for _, theirs := range other.Rules {
		both.add(theirs)
	}
	for _, name := range slices.Concat(c.ShutOut(), other.ShutOut()) {
		if !slices.Contains(both.ShutOut(), name) {
			both.Rules = append(both.Rules, Rule{Identity: name, Deny: true})
		}
	}
	return both
}

func (c Config) addsNothingTo(other Config) bool {
	return len(c.accessRules()) == len(c.Rules) && c.OpenedBy(other) == ""
}

// add appends a rule, unless an earlier one leaves it nothing to decide. Such a denial would still stop a range.
func (c *Config) add(r Rule) {
	if !slices.ContainsFunc(c.Rules, func(earlier Rule) bool { return earlier.covers(r) && (earlier.decidesAccess() || !r.decidesAccess()) }) {
		c.Rules = append(c.Rules, r)
	}
}

// covers reports whether r matches every request that other does.
func (r Rule) covers(other Rule) bool {
	lacks := func(verb string) bool { return !slices.Contains(r.Verbs, verb) }
	return (r.Identity == "" || r.Identity == other.Identity) && strings.HasPrefix(other.Prefix, r.Prefix) &&
		(len(r.Verbs) == 0 || len(other.Verbs) > 0 && !slices.ContainsFunc(other.Verbs, lacks))
}

func (r Rule) decidesAccess() bool { return r.Level == "" && r.Flow == "" }

func (c Config) accessRules() []Rule {
	return slices.DeleteFunc(slices.Clone(c.Rules), func(r Rule) bool { return !r.decidesAccess() })
}

// within narrows r to the requests that also match bound. ok is false if there are none.
func (r Rule) within(bound Rule) (narrowed Rule, ok bool) {
	narrowed = Rule{Identity: cmp.Or(r.Identity, bound.Identity), Prefix: max(r.Prefix, bound.Prefix), Level: r.Level, Flow: r.Flow, Deny: r.Deny}
	if bound.Identity != "" && bound.Identity != narrowed.Identity || !strings.HasPrefix(narrowed.Prefix, min(r.Prefix, bound.Prefix)) {
		return narrowed, false
	}
	if len(r.Verbs)+len(bound.Verbs) == 0 && (r.shutsOut() || !narrowed.shutsOut()) {
		return narrowed, true
	}
	for verb, name := range verbNames {
		matches := func(r Rule) bool { return len(r.Verbs) == 0 || slices.Contains(r.Verbs, name) }
		if matches(r) && matches(bound) && (Verb(verb) < Lease || narrowed.Prefix == "") {
			narrowed.Verbs = append(narrowed.Verbs, name)
		}
	}
	return narrowed, len(narrowed.Verbs) > 0
}

// ShutOut returns the identities that a rule denies with no other condition. They also lose the admin ports, to which no rule makes an exception.
func (c Config) ShutOut() (names []string) {
	for _, r := range c.Rules {
		if r.shutsOut() {
			names = append(names, r.Identity)
		}
	}
	return names
}

func (r Rule) shutsOut() bool {
	return r.Deny && r.Identity != "" && r.Prefix == "" && len(r.Verbs) == 0
}

// OpenedBy is LiftedBy for the admin ports too.
func (c Config) OpenedBy(other Config) string {
	if lifted := c.LiftedBy(other); lifted != "" {
		return lifted
	}
	for _, name := range c.ShutOut() {
		if !slices.Contains(other.ShutOut(), name) {
			return fmt.Sprintf("the admin ports for %q", name)
		}
	}
	return ""
}
