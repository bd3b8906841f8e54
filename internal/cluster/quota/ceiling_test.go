package quota

import (
	"fmt"
	"testing"
)

func TestNewLeadersTakeAShardNoFurtherThanAQuarterPastItsBudget(t *testing.T) {
	const tenant, size, step = 3, 1000, 64
	s, keys := newFullShard(), 0
	for s.put(tenant, keys, size) {
		keys++
	}
	for range 8 {
		s.Budget = NewBudget(int64(s.bytes), false)
		for grew := true; grew; {
			grew = false
			for key := range keys {
				grew = s.put(tenant, key, s.size(tenant, key)+step) || grew
			}
		}
	}
	if full := float64(s.used-step) / s.bytes; full > 1+mostOverdrawn {
		t.Errorf("the shard is at %.2f of its budget", full)
	}
	renewal := Growth{Tenant: tenant, Held: s.held[tenant], Bytes: 1, Key: []byte("node"), Replaces: 700, Renews: true}
	if _, ok := s.Allow(s.now, s.used, renewal); !ok {
		t.Error("a renewal is refused")
	}
	renewal.Bytes = 2 * renewalRoom
	if _, ok := s.Allow(s.now, s.used, renewal); ok {
		t.Error("a renewal grows by more than its timestamps could")
	}
}

func TestAnUpdateThatPacksWorsePassesAFullShard(t *testing.T) {
	const tenant, packed, plain = 1, 300, 3000
	for name, update := range map[string]struct{ packed, plain int64 }{
		"the same value, with another dictionary": {2000, 0},
		"a shorter value":                         {1200, -1000},
		"a deletion timestamp":                    {60, 20},
	} {
		s, keys := newFullShard(), 0
		for s.put(tenant, keys, packed) {
			keys++
		}
		for s.put(tenant, 0, s.size(tenant, 0)+200) { // uses up the tenant's eighth
		}
		for s.put(tenant, 0, s.size(tenant, 0)+1) {
		}
		passed := 0
		for ; passed < keys; passed++ {
			g := Growth{
				Tenant: tenant, Held: s.held[tenant], Key: fmt.Append(nil, passed),
				Replaces: packed, Bytes: update.packed, ReplacesPlain: plain, PlainBytes: update.plain,
			}
			if _, ok := s.Allow(s.now, s.used, g); !ok {
				break
			}
			s.used, s.held[tenant] = s.used+g.Bytes, g.Held+g.Bytes
		}
		if full := float64(s.used) / s.bytes; passed < 200 || full > 1+mostOverdrawn {
			t.Errorf("%s: %d passed, and the shard is at %.2f of its budget", name, passed, full)
		}
	}
}
