// Package access reads the cluster file's rules: who may do what, and which level and flow each request gets.
package access

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/keyspace.git/internal/cluster/admission"
)

// Config is the admission section of the cluster file.
type Config struct {
	// Rules are tried in order, before the built-in ones. The first match decides,
	// except that a rule which sets a level or a flow has no say in what is denied.
	Rules []Rule `yaml:"rules,omitempty"`
}

// A Rule gives the requests that it matches a level and a flow, or denies them.
// A condition that is left out matches everything.
type Rule struct {
	Identity string   `yaml:"identity,omitempty"` // the client certificate's name
	Verbs    []string `yaml:"verbs,omitempty"`
	Prefix   string   `yaml:"prefix,omitempty"`

	Level string `yaml:"level,omitempty"` // if left out, the built-in rules choose
	Flow  string `yaml:"flow,omitempty"`  // likewise
	Deny  bool   `yaml:"deny,omitempty"`
}

// MarshalYAML spells out a rule that lets everybody in, since an empty one is refused as a slip.
func (r Rule) MarshalYAML() (any, error) {
	type plain Rule
	if (Config{[]Rule{r}}).Equal(Config{[]Rule{{}}}) {
		return map[string]bool{"deny": false}, nil
	}
	return plain(r), nil
}

// A Verb is a kind of request.
type Verb uint8

// The verbs. Lease and Compact have no key.
const (
	Get Verb = iota
	List
	Watch
	Put
	Delete
	Lease
	Compact
	Verbs = int(iota) // how many there are
)

var verbNames = []string{"get", "list", "watch", "put", "delete", "lease", "compact"}

func (v Verb) String() string { return verbNames[v] }

// What tells a rule's flows apart.
const (
	byNamespace = iota
	byIdentity
	byConnection
)

var flowNames = []string{"namespace", "identity", "connection"}

// A RuleError is a mistake in Config.Rules[Index].
type RuleError struct {
	Index int
	Err   error
}

func (e *RuleError) Error() string { return fmt.Sprintf("admission rule %d: %v", e.Index+1, e.Err) }
func (e *RuleError) Unwrap() error { return e.Err }

// Validate returns a *RuleError for the first mistake.
func (c Config) Validate() error {
	_, err := c.compile()
	return err
}

// A rule is a Rule that has been checked.
type rule struct {
	identity string
	verbs    uint // a bit for each; none means all
	prefix   string
	level    int // a Level, or unset
	flowBy   int // or unset
	deny     bool
}

const unset = -1

func (c Config) compile() ([]rule, error) {
	rules := make([]rule, len(c.Rules))
	for i, r := range c.Rules {
		var err error
		if rules[i], err = r.compile(); err != nil {
			return nil, &RuleError{Index: i, Err: err}
		}
	}
	return rules, nil
}

func (r Rule) compile() (c rule, err error) {
	c = rule{identity: r.Identity, prefix: r.Prefix, deny: r.Deny, level: unset, flowBy: unset}
	if r.Deny && (r.Level != "" || r.Flow != "") {
		return c, errors.New("a rule that denies cannot also set a level or a flow")
	}
	for _, name := range r.Verbs {
		verb, err := choose("verb", name, verbNames)
		if err != nil {
			return c, err
		}
		if r.Prefix != "" && Verb(verb) >= Lease {
			return c, fmt.Errorf("verb %q has no key, so it cannot match a prefix", name)
		}
		c.verbs |= 1 << verb
	}
	if r.Level != "" {
		if c.level, err = choose("level", r.Level, admission.LevelNames()); err != nil {
			return c, err
		}
	}
	if r.Flow != "" {
		c.flowBy, err = choose("flow", r.Flow, flowNames)
	}
	return c, err
}

func choose(what, name string, names []string) (int, error) {
	i := slices.Index(names, name)
	if i < 0 {
		return 0, fmt.Errorf("unknown %s %q: choose from %s", what, name, strings.Join(names, ", "))
	}
	return i, nil
}
