package clearance

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	coordination "k8s.io/api/coordination/v1"
	core "k8s.io/api/core/v1"
	"k8s.io/client-go/kubernetes/scheme"

	"example.com/keyspace.git/internal/gateway/encryption"
	"example.com/keyspace.git/internal/gateway/store"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	// A finding ends at this age, which keeps the manual's 30 s.
	findingsLast = 27 * time.Second
	// Renewals stop once apiservers have served this long with none in touch, since one that is only overloaded looks the same as one beyond a cut.
	renewalsStopAfter = 10 * time.Minute

	// An apiserver renews a Lease of its own every 10 s, so each renewal shows that it serves for about this long.
	renewalGap = 12 * time.Second
	// A Lease that states a renewal this recent is no old copy.
	recentRenewal = time.Minute
	// A reading of those Leases counts for this long.
	readingLasts = 3 * askEvery
)

var (
	errLapsed = errors.New("it has passed no test of its settings for 30 s")
	errCutOff = errors.New("no apiserver answers the gateway, and the store does not show that all have stopped, so one may run with other settings: check --apiservers, --reserved-apiserver-hosts and the network")
)

// A moment is a reading of a clock.
type moment struct {
	wall time.Time
	// served is for how long an apiserver has been ready, or not known to have stopped. Findings for Events age by it.
	served time.Duration
	// ready is for how long one has been ready while the Leases' shard answered. Findings for renewals age by it.
	ready time.Duration
}

func earlier(a, b moment) moment {
	if b.wall.Before(a.wall) {
		return b
	}
	return a
}

// A clock decides when findings end. It is safe for concurrent use.
//
// It stands while no apiserver serves anybody, since none then applies other settings. One that is silent only to this gateway shows in the store,
// by the renewals of its own Lease. Those do not say whether the gateway was given that apiserver, so every one counts, but for any that
// the operator has reserved: no node's write would have met its settings. See journal/when-findings-end.md.
type clock struct {
	reservedHosts []string

	mu           sync.Mutex
	present      moment
	contact      moment    // when an apiserver was last ready, or a check concluded
	countedUntil time.Time // in present.served
	servesUntil  time.Time // by the last renewal

	holders    map[string]holder // of the Leases, by their names
	renewed    moment            // when an unreserved apiserver last wrote its Lease under the gateway's key
	leaseKeys  leaseKeys
	revisions  map[string]int64 // of the Leases at the last read, or nil before the first
	live       bool             // the store's Leases have been seen in use, so the apiservers keep them here
	readAt     time.Time        // of the last read that could have shown a renewal
	answeredAt time.Time        // when their shard last served or denied a read
}

// A new holder shows that an apiserver has started. The same one shows nothing: see newLease in k8s.io/component-helpers v0.34, which keeps it.
type holder struct {
	identity string
	newAt    time.Time // zero unless it has written only once
}

func startClock(ctx context.Context, o Options) *clock {
	c := newClock(o.ReservedHosts)
	go func() {
		for ctx.Err() == nil {
			began := time.Now()
			key, _ := o.Keys.Key(Leases.WithGroup()) // an error has renewals forwarded anyway
			reading, cancel := context.WithTimeout(ctx, downAfter)
			leases, err := o.Store.APIServerLeases(reading)
			cancel()
			c.learn(leases, key.ID(), err)
			pause.For(ctx, askEvery-time.Since(began))
		}
	}()
	return c
}

func newClock(reservedHosts []string) *clock {
	return &clock{reservedHosts: reservedHosts, present: moment{wall: time.Now()}, leaseKeys: leaseKeys{}, holders: map[string]holder{}}
}

func (c *clock) now() moment {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nowLocked()
}

func (c *clock) nowLocked() moment { return moment{time.Now(), c.present.served, c.present.ready} }

// advance counts the time since its last call. While the store cannot show the Leases, an apiserver is taken to serve.
func (c *clock) advance(anyReady bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	passed := now.Sub(c.present.wall)
	c.present.wall = now
	if anyReady || now.Before(c.servesUntil) || now.Sub(c.readAt) > readingLasts {
		c.present.served += passed
		c.countedUntil = now
	}
	if anyReady && now.Sub(c.answeredAt) < readingLasts {
		c.present.ready += passed
	}
	if anyReady {
		c.contact = c.present
	}
}

func (c *clock) noteContact() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.contact = c.present
}

func (c *clock) learn(leases map[string]store.Copy, key encryption.ID, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil || errors.Is(err, store.ErrDenied) {
		c.answeredAt = time.Now()
	}
	if err != nil {
		return
	}
	revisions := make(map[string]int64, len(leases))
	for name, stored := range leases {
		revisions[name] = stored.Revision
		if stored.Revision == c.revisions[name] {
			continue
		}
		identity, host, renewedAt := readLease(stored.Value)
		if c.revisions == nil {
			c.live = time.Since(renewedAt) < recentRenewal || c.live
			c.holders[name] = holder{identity: identity}
			continue
		}
		c.live = true
		c.leaseKeys.learn(name, key, stored.Value != nil)
		if identity == "" || !slices.Contains(c.reservedHosts, host) {
			c.noteWrite(name, identity)
		}
	}
	c.revisions = revisions
	if c.live {
		c.readAt = time.Now()
	}
}

// readLease returns zero values for a Lease that is encrypted.
func readLease(value []byte) (identity, host string, renewedAt time.Time) {
	var lease coordination.Lease
	_, _, err := scheme.Codecs.UniversalDeserializer().Decode(value, nil, &lease)
	if err != nil || lease.Spec.HolderIdentity == nil || lease.Spec.RenewTime == nil {
		return "", "", time.Time{}
	}
	return *lease.Spec.HolderIdentity, lease.Labels[core.LabelHostname], lease.Spec.RenewTime.Time
}

// noteWrite counts a new holder only from its second write, and then from its first. So one that dies as it starts has served nobody.
func (c *clock) noteWrite(lease, identity string) {
	now, last := time.Now(), c.holders[lease]
	if identity != "" {
		c.renewed = c.nowLocked()
		if identity != last.identity {
			c.holders[lease] = holder{identity, now}
			return
		}
	}
	if !last.newAt.IsZero() {
		c.present.served += min(now.Sub(last.newAt), now.Sub(c.countedUntil), renewalGap)
		c.holders[lease] = holder{identity: identity}
	}
	c.servesUntil = now.Add(renewalGap)
}

// lapse says why the tests that an apiserver passed at some moment no longer count for a resource, or returns nil.
// same is when it was last ready with no sign of a restart since those.
//
// Renewals must outlast an apiserver that is too busy to be tested. So for them the tests are as good as repeated while it is the same process,
// and the apiservers' own Leases show that they are still written here under the same key.
func (c *clock) lapse(resource Resource, passed, same moment, key encryption.ID) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if resource == Events {
		return c.lapseLocked(c.present.served - passed.served)
	}
	confirmed := earlier(same, c.renewed)
	if confirmed.wall.Before(passed.wall) {
		confirmed = passed
	}
	if c.present.served-c.contact.served >= renewalsStopAfter {
		return errCutOff
	}
	return worst(c.leaseKeys.fault(key, confirmed.wall), c.lapseLocked(c.present.ready-confirmed.ready))
}

func (c *clock) lapseLocked(age time.Duration) error {
	switch {
	case age < findingsLast:
		return nil
	case c.present.served-c.contact.served > renewalGap:
		return errCutOff
	default:
		return errLapsed
	}
}

// expired is for what only a test can show, whatever the resource.
func (c *clock) expired(passed moment) bool { return c.now().served-passed.served >= findingsLast }
