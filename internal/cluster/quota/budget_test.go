package quota

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const eventBytes = 1000

// A filling is a shard whose events expire, and the Budget of its leader.
type filling struct {
	*Budget
	ttl, now time.Duration
	used     int64
	held     map[uint64]int64
	stored   []storedEvent // oldest first
}

type storedEvent struct {
	tenant uint64
	at     time.Duration
}

func newFilling(events int64, ttl time.Duration) *filling {
	return &filling{Budget: NewBudget(events*eventBytes, true), ttl: ttl, held: map[uint64]int64{}}
}

func (f *filling) put(tenant uint64) bool {
	for len(f.stored) > 0 && f.now-f.stored[0].at >= f.ttl {
		f.held[f.stored[0].tenant] -= eventBytes
		f.used, f.stored = f.used-eventBytes, f.stored[1:]
	}
	if f.Tight(f.used) {
		if _, ok := f.Allow(f.now, f.used, Growth{Tenant: tenant, Held: f.held[tenant], Bytes: eventBytes, TTL: f.ttl}); !ok {
			return false
		}
	}
	f.held[tenant] += eventBytes
	f.used, f.stored = f.used+eventBytes, append(f.stored, storedEvent{tenant, f.now})
	return true
}

func TestQuietTenantsPassAFullBudget(t *testing.T) {
	const quietIDs = 1 << 32
	for name, c := range map[string]struct {
		events          int64 // that the budget holds
		ttl             time.Duration
		flooders, quiet int
		skew            float64
		quietHolds      float64 // of the budget, when none is refused
		newLeader       bool
	}{
		"one flood":        {events: 20_000, ttl: 3660 * time.Second, flooders: 1, quiet: 1, quietHolds: 0.15},
		"ten Zipf floods":  {events: 20_000, ttl: 3660 * time.Second, flooders: 10, skew: 1.1, quiet: 1, quietHolds: 0.08},
		"with new leaders": {events: 20_000, ttl: 3660 * time.Second, flooders: 10, skew: 1.1, quiet: 1, quietHolds: 0.08, newLeader: true},
		"a crowd":          {events: 120_000, ttl: 10 * time.Second, flooders: 10_000, quiet: 500, quietHolds: 0.01},
		"a Zipf crowd":     {events: 80_000, ttl: 10 * time.Second, flooders: 2000, skew: 1.1, quiet: 100, quietHolds: 0.001},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, random := newFilling(c.events, c.ttl), rand.New(rand.NewPCG(1, 1))
			shares := make([]float64, c.flooders)
			var total float64
			for i := range shares {
				total += math.Pow(float64(i+1), -c.skew)
				shares[i] = total
			}
			// In each TTL the flood would fill the budget ten times.
			perTTL := 10 * c.events
			var offered, refused int
			var most int64
			for i := range perTTL * 5 / 4 {
				f.now += c.ttl / time.Duration(perTTL)
				if c.newLeader && i%(perTTL/3) == 0 {
					f.Budget = NewBudget(c.events*eventBytes, true)
				}
				flooder, _ := slices.BinarySearch(shares, total*random.Float64())
				f.put(uint64(flooder))
				if random.Float64() < c.quietHolds/10 {
					if offered++; !f.put(quietIDs + random.Uint64N(uint64(c.quiet))) {
						refused++
					}
				}
				most = max(most, f.used)
			}
			full := float64(most) / f.bytes
			t.Logf("%d of %d quiet events refused; %.3f of the budget used", refused, offered, full)
			if refused > offered/1000 || full < 0.79 || full > 0.99 {
				t.Fail()
			}
		})
	}
}

func TestBudgetRefusesTheLargestAndClears(t *testing.T) {
	for _, tenants := range []uint64{1, 100, 10_000} {
		const events = 100_000
		f, random := newFilling(events, time.Hour), rand.New(rand.NewPCG(1, 1))
		for range 2 * events {
			f.now += time.Microsecond
			f.put(random.Uint64N(tenants))
		}
		if full := float64(f.used) / f.bytes; full < 0.79 || full > 0.95 {
			t.Errorf("%d tenants filled %.2f of the budget", tenants, full)
		}
		if !f.put(tenants) {
			t.Errorf("a newcomer is refused beside %d large tenants", tenants)
		}
		if f.used = f.used * 8 / 10; !f.put(0) {
			t.Errorf("one of %d large tenants is still refused after a fifth was freed", tenants)
		}
	}
}

func TestOffenderGetsInAgainOnceItIsCalm(t *testing.T) {
	f := newFilling(10_000, time.Hour)
	for f.put(1) {
		f.now += time.Millisecond
	}
	for f.now += time.Second; !f.put(1); f.now += time.Second {
		if f.now > 3*time.Minute {
			t.Fatal("still refused three minutes after its flood")
		}
	}
}

func TestLongLivedQuietEventsPassAShortLivedFlood(t *testing.T) {
	const budget, used = 100_000 * eventBytes, 85_000 * eventBytes
	b := NewBudget(budget, true)
	for i := range int64(3000) {
		now := time.Duration(i) * 10 * time.Millisecond
		if _, ok := b.Allow(now, used, Growth{Tenant: 1, Held: i * eventBytes, Bytes: eventBytes, TTL: time.Hour}); !ok {
			t.Fatalf("quiet event %d is refused", i)
		}
		for range 500 {
			b.Allow(now, used, Growth{Tenant: 2, Held: used, Bytes: eventBytes, TTL: 30 * time.Second})
		}
	}
}

func TestFullBudgetTakesNoNewKey(t *testing.T) {
	const budget = 1 << 20
	b := NewBudget(budget, true)
	if retryAfter, ok := b.Allow(0, budget, Growth{Bytes: 1}); ok || retryAfter <= 0 {
		t.Errorf("a new byte: allowed %v, retry after %v", ok, retryAfter)
	}
	if _, ok := b.Allow(0, budget, Growth{Held: budget}); !ok {
		t.Error("an update of the same size is refused")
	}
	// The largest tenant's renewals pass, though not its new keys.
	for replaces, want := range map[int64]bool{500: true, 0: false} {
		if _, ok := b.Allow(time.Second, budget*99/100, Growth{Held: budget / 2, Bytes: 1, Replaces: replaces}); ok != want {
			t.Errorf("a byte in place of %d: allowed %v", replaces, ok)
		}
	}
}

func TestBudgetStateIsBounded(t *testing.T) {
	b := NewBudget(1<<40, true)
	for tenant := range uint64(3 * maxClaimants) {
		b.Allow(0, 1<<40-1<<37, Growth{Tenant: tenant<<16 | tenant, Held: 1, Bytes: eventBytes, TTL: time.Minute})
	}
	if n := len(b.tenants); n > maxClaimants+sharedClaimants {
		t.Errorf("%d tenants are followed", n)
	}
	if b.Allow(2*time.Minute, 1<<40-1<<37, Growth{Held: 1, Bytes: eventBytes}); len(b.tenants) != 1 {
		t.Errorf("%d tenants are followed after two silent TTLs", len(b.tenants))
	}
}

func TestBulkLoadMayUseAllButTheReserve(t *testing.T) {
	f := newFilling(1000, 0)
	f.Budget, f.ttl = NewBudget(1000*eventBytes, false), math.MaxInt64
	for f.put(1) {
		f.now += time.Millisecond
	}
	if len(f.stored) != 900 {
		t.Errorf("%d keys of 1,000 were stored", len(f.stored))
	}
}
