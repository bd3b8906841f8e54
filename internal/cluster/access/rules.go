package access

import (
	"bytes"
	"hash/maphash"
	"slices"
	"strings"
	"sync/atomic"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/etcdwire"
)

// builtIn fits the keys of a Kubernetes with that etcd prefix. Its last rule matches everything.
func builtIn(etcdPrefix string) []rule {
	return []rule{
		{prefix: etcdPrefix + "events/", level: int(admission.Bulk)},
		{prefix: etcdPrefix + "leases/kube-node-lease/", level: int(admission.Critical)},
		{prefix: etcdPrefix + "leases/kube-system/", level: int(admission.Critical)},
		{prefix: etcdPrefix + "masterleases/", level: int(admission.Critical)},
		{prefix: etcdPrefix + "leases/", level: int(admission.High)},
		{prefix: etcdPrefix + "minions/", level: int(admission.High)},
		{prefix: etcdPrefix + "health", verbs: 1 << Get, level: int(admission.System)},
		{prefix: "compact_rev_key", level: int(admission.System)},
		{verbs: 1 << Compact, level: int(admission.System), flowBy: byConnection},
		{verbs: 1 << Lease, level: int(admission.High), flowBy: byConnection},
		{level: int(admission.Normal)},
	}
}

// Rules classify requests.
type Rules struct {
	seed       maphash.Seed
	builtIn    []rule
	configured atomic.Pointer[[]rule]
	access     atomic.Pointer[[]rule] // those of them that set no level or flow, and so allow or deny
}

// NewRules returns the rules of c followed by the built-in ones.
func NewRules(c Config, etcdPrefix string) (*Rules, error) {
	r := &Rules{seed: maphash.MakeSeed(), builtIn: builtIn(etcdPrefix)}
	return r, r.Reload(c)
}

// Reload replaces the configured rules. After an error the old ones stand.
func (r *Rules) Reload(c Config) error {
	rules, err := c.compile()
	if err == nil {
		r.configured.Store(&rules)
		r.access.Store(new(slices.DeleteFunc(slices.Clone(rules), func(r rule) bool { return r.level != unset || r.flowBy != unset })))
	}
	return err
}

// Classify returns the ticket of a request of the given size, and whether its
// first key is allowed. Ask Permits about a range, and about any further key.
func (r *Rules) Classify(identity string, conn uint64, verb Verb, key []byte, size int) (t admission.Ticket, allowed bool) {
	ruled, forRevision := key, verb == Get && etcdwire.IsResourcePrefix(key)
	if forRevision {
		ruled = r.mostUrgentUnder(key)
	}
	chosen := firstMatch(r.builtIn, identity, verb, ruled)
	level, flowBy := chosen.level, chosen.flowBy
	if forRevision {
		flowBy = byConnection
	}
	own := firstMatch(*r.configured.Load(), identity, verb, ruled)
	if own != nil {
		if own.level != unset {
			level = own.level
		}
		if own.flowBy != unset {
			flowBy = own.flowBy
		}
	}
	t = admission.Ticket{Level: admission.Level(level), Cost: admission.Cost(size)}
	switch flowBy {
	case byNamespace:
		t.Flow = admission.Flow(maphash.Bytes(r.seed, etcdwire.Tenant(key)))
	case byIdentity:
		t.Flow = admission.Flow(maphash.String(r.seed, identity))
	case byConnection:
		t.Flow = admission.Flow(maphash.Comparable(r.seed, conn))
	}
	if verb == Delete {
		t.Flow++ // so that a tenant's flood does not shed the deletes that clear up after it
	}
	return t, r.Permits(identity, verb, key, nil)
}

// mostUrgentUnder returns the key by whose rules the get of a resource's prefix goes. kube-apiserver 1.38 begins the GET of every object with that.
func (r *Rules) mostUrgentUnder(resource []byte) []byte {
	under := append(slices.Clip(resource), '/')
	for i := range r.builtIn { // which has the more urgent first
		if prefix := r.builtIn[i].prefix; strings.HasPrefix(prefix, string(under)) {
			return []byte(prefix)
		}
	}
	return under
}

// Permits reports whether no key from key to end is denied. As in etcd, an empty
// end means the one key, and a zero byte means no bound. To pass a rule that
// denies part of it, a range must lie wholly within one earlier rule.
func (r *Rules) Permits(identity string, verb Verb, key, end []byte) bool {
	rules := *r.access.Load()
	if len(end) == 0 {
		return !denies(rules, identity, verb, key)
	}
	unbounded := bytes.Equal(end, []byte{0})
	for i := range rules {
		own := &rules[i]
		if !own.matchesCaller(identity, verb) {
			continue
		}
		startsInside := hasPrefix(key, own.prefix)
		if own.deny && (startsInside || string(key) < own.prefix && (unbounded || string(end) > own.prefix)) {
			return false
		}
		if limit := etcdwire.PrefixEnd(own.prefix); startsInside && (limit == nil || !unbounded && bytes.Compare(end, limit) <= 0) {
			return true
		}
	}
	return true
}

func denies(rules []rule, identity string, verb Verb, key []byte) bool {
	own := firstMatch(rules, identity, verb, key)
	return own != nil && own.deny
}

func firstMatch(rules []rule, identity string, verb Verb, key []byte) *rule {
	for i := range rules {
		if r := &rules[i]; hasPrefix(key, r.prefix) && r.matchesCaller(identity, verb) {
			return r
		}
	}
	return nil
}

func (r *rule) matchesCaller(identity string, verb Verb) bool {
	return (r.verbs == 0 || r.verbs&(1<<verb) != 0) && (r.identity == "" || r.identity == identity)
}

func hasPrefix(key []byte, prefix string) bool {
	return len(key) >= len(prefix) && string(key[:len(prefix)]) == prefix
}
