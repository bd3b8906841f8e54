// Package quota limits what tenants may take of a shard: its memory (Budget), its history and disk
// (Turnover), a critical shard's time (Ration and Renewals), and what an operator allows (Caps).
package quota

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
)

const (
	budgetRetryHint = 10 * time.Second

	// The last part of a budget is reserved for quiet tenants. A bulk shard, which expects floods, reserves more.
	// A Budget starts to track tenants' requests when usage is within followWithin of the reserve.
	reserve, bulkReserve = 0.1, 0.2
	followWithin         = 0.1

	// A key with no TTL, or a longer one, is planned for as if it lived this long.
	longestLifetime = 2 * time.Hour

	// A tenant's rate is the greater of two averages, over these fractions of its keys' lifetime. The short
	// one detects a flood early. The long one ranks tenants that write seldom.
	shortSpan, longSpan = 1.0 / 32, 1.0 / 4

	// Each tenant that is let in must leave this part of its claim free, for newcomers and for error.
	spareClaim = 1.0 / 8

	// Which tenants are refused is decided again this often, and whenever the free space has changed by reviewStep.
	reviewEvery = 250 * time.Millisecond
	reviewStep  = 1.0 / 16

	// A Budget tracks this many tenants separately. Further ones are hashed into sharedClaimants entries.
	maxClaimants    = 1 << 14
	sharedClaimants = 1 << 10
)

// A Growth is what one put would add to a shard. Sizes are in the budget's bytes.
type Growth struct {
	Tenant uint64
	Held   int64         // by the tenant already
	Bytes  int64         // less what the put replaces
	TTL    time.Duration // 0 for none

	Key      []byte
	Replaces int64 // 0 if the key is new
	// ReplacesPlain and PlainBytes are Replaces and Bytes as they would be with no packing.
	ReplacesPlain, PlainBytes int64
	Renews                    bool // the put is a regular key's renewal, or a small swap on a critical shard
}

// LosesPacking reports whether the put replaces a packed value with one of about its size that does not pack, as encrypting it does.
func (g Growth) LosesPacking() bool {
	const envelopeBytes = 1 << 10 // that encryption may add, with a wrapped key
	return g.Replaces < g.ReplacesPlain && g.Replaces+g.Bytes == g.ReplacesPlain+g.PlainBytes && g.PlainBytes <= envelopeBytes
}

// A Budget decides whose writes may grow a shard that is nearly full.
//
// Stored bytes cannot be taken back, so a flood must be refused before it holds much. A tenant is
// therefore judged by its claim: what it would come to hold if it kept its present rate for its keys' TTL,
// or what it holds now if that is more. Tenants are admitted, the quietest first, for as long as
// the free space covers the rest of their claims.
//
// The keys of a tenant that is kept out may still grow a little: see overdraft.
type Budget struct {
	bytes, reserve float64
	overdraft      overdraft

	mu            sync.Mutex
	tenants       map[uint64]*claimant
	newcomers     claimant // sums every tenant's first put, to catch a flood that uses a new namespace for each key
	reviewedAt    time.Duration
	reviewedFree  float64
	usualLifetime float64 // of the last few hundred puts
}

// A claimant is a tenant that has lately asked to grow.
type claimant struct {
	held        float64
	short, long float64       // what it would come to hold, at its rate over each span
	at          time.Duration // when short and long were last decayed
	askedAt     time.Duration
	lifetime    float64 // the longest of its keys'
	refused     bool
}

// NewBudget returns the Budget of a shard that may use so many bytes.
func NewBudget(bytes int64, bulk bool) *Budget {
	b := &Budget{bytes: float64(bytes), reserve: reserve * float64(bytes), tenants: map[uint64]*claimant{}}
	if bulk {
		b.reserve = bulkReserve * b.bytes
	}
	return b
}

// InReserve reports whether puts may be refused when so many bytes are used.
func (b *Budget) InReserve(usedBytes int64) bool { return b.bytes-float64(usedBytes) <= b.reserve }

// Tight reports whether puts must go through Allow when so many bytes are used.
func (b *Budget) Tight(usedBytes int64) bool {
	return b.bytes-float64(usedBytes) <= b.reserve+followWithin*b.bytes
}

// TTL leases with no key may take one part in LeaseParts of a budget.
const LeaseParts = 4

// AllowLease says whether a TTL lease may be granted, given the bytes of the leases that have no key.
// Those belong to no tenant, so they have a part of the budget of their own, and only half of it if the asker is busy.
func (b *Budget) AllowLease(usedBytes, emptyBytes int64, busy bool) (retryAfter time.Duration, ok bool) {
	free, most := b.bytes-float64(usedBytes), b.bytes/LeaseParts
	if free <= b.reserve {
		most = b.reserve / 2
	}
	if busy {
		most /= 2
	}
	if free+b.overdrawn() <= 0 || float64(emptyBytes) >= most && (busy || free > b.reserve) {
		return NoSpaceHint(), false
	}
	return 0, true
}

// NoSpaceHint returns the retry hint for a write that there is no room for.
func NoSpaceHint() time.Duration { return admission.Hint(budgetRetryHint) }

// overdrawn returns the bytes that tenants have overdrawn. They count as free space when other tenants are judged.
func (b *Budget) overdrawn() float64 {
	return min(float64(b.overdraft.total.Load()), mostOverdrawn*b.bytes)
}

// Allow says whether a put may go ahead. One that adds nothing always may.
// Do not ask about the compaction key, which is how space is freed.
func (b *Budget) Allow(now time.Duration, usedBytes int64, g Growth) (retryAfter time.Duration, ok bool) {
	free := b.bytes - float64(usedBytes)
	slight := g.Replaces > 0 && g.Bytes <= slightGrowth
	if free > b.reserve {
		b.overdraft.settle()
	}
	overdraws := func() bool { return g.Replaces > 0 && b.overdraft.draw(g, -free/b.bytes) }
	switch {
	case g.Bytes <= 0:
	case slight && (free > b.reserve || overdraws()):
	case b.admits(now, free, g):
		b.overdraft.paidFor(g)
	case slight || !overdraws():
		return NoSpaceHint(), false
	}
	return 0, true
}

// admits counts a put toward its tenant's claim, and returns the tenant's verdict.
func (b *Budget) admits(now time.Duration, free float64, g Growth) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	available, horizon := free+b.overdrawn(), b.horizon(g.TTL)
	if g.Held == 0 && b.tenants[g.Tenant] == nil {
		if b.newcomers.ask(now, g, horizon, b.bytes); b.newcomersFlood() {
			return free > b.reserve/2
		}
	}
	c := b.claimant(g.Tenant)
	c.ask(now, g, horizon, b.bytes)
	if now-b.reviewedAt >= reviewEvery || math.Abs(available-b.reviewedFree) > reviewStep*max(available, b.bytes/100) {
		b.review(now, available)
	}
	return available > 0 && (!c.refused || free > b.reserve)
}

func (b *Budget) newcomersFlood() bool { return b.newcomers.projected() > b.reserve }

// horizon returns how far ahead to plan for a put: its lifetime, or that of most recent puts if that is shorter,
// since their expiry will free space.
func (b *Budget) horizon(ttl time.Duration) float64 {
	const puts = 256
	lifetime := float64(min(cmp.Or(ttl, longestLifetime), longestLifetime))
	b.usualLifetime = cmp.Or(b.usualLifetime, lifetime)
	b.usualLifetime += (lifetime - b.usualLifetime) / puts
	return min(lifetime, b.usualLifetime)
}

func (b *Budget) claimant(tenant uint64) *claimant {
	c := b.tenants[tenant]
	if c == nil && len(b.tenants) >= maxClaimants {
		tenant %= sharedClaimants
		c = b.tenants[tenant]
	}
	if c == nil {
		c = new(claimant)
		b.tenants[tenant] = c
	}
	return c
}

// review forgets the tenants that have gone silent, and gives each of the others its verdict.
func (b *Budget) review(now time.Duration, free float64) {
	b.reviewedAt, b.reviewedFree = now, free
	if b.newcomers.lifetime > 0 {
		b.newcomers.fade(now)
	}
	order := make([]*claimant, 0, len(b.tenants))
	for tenant, c := range b.tenants {
		if c.fade(now); float64(now-c.askedAt) > c.lifetime || c.held == 0 && b.newcomersFlood() {
			delete(b.tenants, tenant)
		} else {
			order = append(order, c)
		}
	}
	slices.SortFunc(order, func(x, y *claimant) int { return cmp.Compare(x.rank(), y.rank()) })
	for _, c := range order {
		free -= c.claim() - c.held + spareClaim*c.claim()
		c.refused = free < 0
	}
}

func (c *claimant) claim() float64 { return max(c.held, c.projected()) }

// rank orders tenants, the quietest first. It goes mostly by rate, since a quiet tenant may hold more than a small
// flood. What they hold counts a little, since a new leader knows no rates yet.
func (c *claimant) rank() float64 { return c.projected() + c.held/4 }

func (c *claimant) projected() float64 { return max(c.short, c.long) }

// ask counts a put, stored or not. The sums are capped at most, so that they decay soon after a flood ends.
func (c *claimant) ask(now time.Duration, g Growth, lifetime, most float64) {
	c.held, c.lifetime, c.askedAt = float64(g.Held), max(c.lifetime, lifetime), now
	c.fade(now)
	bytes := float64(g.Bytes) * lifetime / c.lifetime
	c.short, c.long = min(most, c.short+bytes/shortSpan), min(most, c.long+bytes/longSpan)
}

func (c *claimant) fade(now time.Duration) {
	if now > c.at {
		passed := float64(now-c.at) / c.lifetime
		c.short, c.long, c.at = c.short*math.Exp(-passed/shortSpan), c.long*math.Exp(-passed/longSpan), now
	}
}
