package quota

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/etcdwire"
)

const (
	maxCaps      = 1000
	maxCapLength = 7 * 24 * time.Hour
	capBurst     = time.Second
	capRetryHint = 5 * time.Second
)

// A Cap is an operator's limit on one namespace's puts.
type Cap struct {
	Namespace string        `json:"namespace"`
	Shard     string        `json:"shard,omitempty"` // empty for every shard
	PerSecond int           `json:"per_second"`      // 0 blocks
	For       time.Duration `json:"for_ns"`          // from now; 0 lifts the cap
}

// Validate says what is wrong with c.
func (c Cap) Validate() error {
	switch {
	case c.PerSecond < 0:
		return errors.New("a cap's rate cannot be negative")
	case c.For < 0 || c.For > maxCapLength:
		return errors.New("a cap lasts a week at most, and not a negative time")
	}
	return CheckNamespace(c.Namespace)
}

// CheckNamespace says why a name cannot be the namespace in any key.
func CheckNamespace(name string) error {
	if name == "" || len(name) > 253 || strings.Contains(name, "/") {
		return errors.New("a namespace has 1 to 253 characters, and no slash")
	}
	return nil
}

// Caps enforces caps in one router.
type Caps struct {
	routers     int
	byNamespace atomic.Pointer[map[string][]*activeCap]
}

type activeCap struct {
	TimedCap
	next atomic.Int64 // when the rate would allow the next put, counted back from Until
}

// NewCaps returns the caps of one of several routers, which each allow an equal part of a rate.
func NewCaps(routers int) *Caps {
	c := &Caps{routers: routers}
	c.byNamespace.Store(&map[string][]*activeCap{})
	return c
}

// Follow puts a ledger's caps in force, and no others. One that has not changed goes on at its pace.
func (c *Caps) Follow(ledger Ledger) {
	before, after := *c.byNamespace.Load(), map[string][]*activeCap{}
	for _, limit := range ledger {
		a := &activeCap{TimedCap: limit}
		a.next.Store(int64(time.Since(limit.Until)))
		for _, old := range before[limit.Namespace] {
			if old.Cap == limit.Cap && old.Until.Equal(limit.Until) {
				a = old
			}
		}
		after[limit.Namespace] = append(after[limit.Namespace], a)
	}
	c.byNamespace.Store(&after)
}

// List returns the caps in force, each with the time that it has left.
func (c *Caps) List(now time.Time) []Cap {
	var caps []Cap
	for _, a := range c.active(now) {
		limit := a.Cap
		limit.For = a.Until.Sub(now)
		caps = append(caps, limit)
	}
	slices.SortFunc(caps, func(a, b Cap) int {
		return cmp.Or(cmp.Compare(a.Namespace, b.Namespace), cmp.Compare(a.Shard, b.Shard))
	})
	return caps
}

func (c *Caps) active(now time.Time) (caps []*activeCap) {
	for _, all := range *c.byNamespace.Load() {
		for _, a := range all {
			if now.Before(a.Until) {
				caps = append(caps, a)
			}
		}
	}
	return caps
}

// Allow reports whether a put may go on. Vital ones are never capped, so that no slip of an operator's can stop node leases.
func (c *Caps) Allow(shard string, vital bool, key []byte) (retryAfter time.Duration, ok bool) {
	byNamespace := *c.byNamespace.Load()
	if len(byNamespace) == 0 || vital {
		return 0, true
	}
	for _, a := range byNamespace[string(etcdwire.Namespace(key))] {
		if (a.Shard == "" || a.Shard == shard) && !a.take(c.routers) {
			return admission.Hint(capRetryHint), false
		}
	}
	return 0, true
}

func (a *activeCap) take(routers int) bool {
	now := int64(time.Since(a.Until))
	if now >= 0 {
		return true
	}
	if a.PerSecond == 0 {
		return false
	}
	gap := int64(routers) * int64(time.Second) / int64(a.PerSecond)
	for {
		next := a.next.Load()
		if next > now {
			return false
		}
		if a.next.CompareAndSwap(next, max(next, now-int64(capBurst))+gap) {
			return true
		}
	}
}
