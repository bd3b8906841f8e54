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
	// Events stop after this long with none in touch, whatever the store shows, since one that has taken its Lease to another store
	// beyond a cut looks dead. It is kube-apiserver's default --event-ttl, so in a true outage Events would by then expire unread.
	eventsStopAfter = time.Hour

	// An apiserver renews a Lease of its own every 10 s, so each renewal shows that it serves for about renewalGap.
	renewalPeriod, renewalGap = 10 * time.Second, 12 * time.Second
	// A Lease that states a renewal this recent is no old copy.
	recentRenewal = time.Minute
	// A reading of those Leases counts for this long.
	readingLasts = 3 * askEvery
)

var (
	errLapsed = errors.New("it has passed no test of its settings for 30 s")
	errMoved  = errors.New("it serves, passes no test, and renews no Lease of its own in this store")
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

// A presence is the most that any of the gateway's apiservers shows of itself.
type presence int

const (
	absent  presence = iota
	serving          // it passes its own checks, but does not take the gateway for a front proxy
	inTouch          // it is ready
)

// A clock decides when findings end. It is safe for concurrent use.
//
// It stands while no apiserver serves anybody, since none then applies other settings. One that is silent only to this gateway shows in the store,
// by the renewals of its own Lease. Those do not say whether the gateway was given that apiserver, so every one counts, but for any that
// the operator has reserved: no node's write would have met its settings. See journal/when-findings-end.md.
type clock struct {
	reservedHosts []string
	stalls        *stalls

	mu           sync.Mutex
	present      moment
	contact      moment    // when an apiserver was last ready, or a check concluded
	countedUntil time.Time // in present.served
	servesUntil  time.Time // by the last renewal
	// unseen is what was lost to stalls with no apiserver in touch. It ends Events until a read shows whether one served meanwhile.
	unseen time.Duration
	// unshown is for how long one has served out of touch, while the store answered and showed no renewal.
	unshown   time.Duration
	startedAt time.Time // when a new process last began to answer the gateway

	holders    map[string]holder // of the Leases, by their names
	renewed    moment            // when an unreserved apiserver last wrote its Lease under the gateway's key
	leaseKeys  leaseKeys
	revisions  map[string]int64 // of the Leases at the last read, or nil before the first
	live       bool             // the store's Leases have been seen in use, so the apiservers keep them here
	readAt     time.Time        // of the last read that could have shown a renewal
	answeredAt time.Time        // when their shard last served or denied a read
}

// A holder is the process that last wrote an apiserver's Lease.
type holder struct {
	identity  string
	renewedAt time.Time // by its own clock
	seenAt    time.Time
	fresh     bool // it has written only once
}

// succeeds reports whether h is another process than last, given when the gateway last saw one start.
//
// A restart may keep the identity: see newLease in k8s.io/component-helpers v0.34. It then shows by a write out of step that follows a start.
// Neither is enough alone, since an overload delays writes, and the one that started may have another Lease.
func (h holder) succeeds(last holder, startedAt time.Time) bool {
	gap := h.renewedAt.Sub(last.renewedAt)
	return h.identity != last.identity || startedAt.After(last.seenAt) && (gap < renewalPeriod || gap > renewalGap)
}

func startClock(ctx context.Context, o Options) *clock {
	c := newClock(o.ReservedHosts, watchStalls(ctx))
	go func() {
		for ctx.Err() == nil {
			began := time.Now()
			key, _ := o.Keys.Key(Leases.WithGroup()) // an error has renewals forwarded anyway
			reading, cancel := context.WithTimeout(ctx, downAfter)
			leases, err := o.Store.APIServerLeases(reading)
			cancel()
			c.learn(began, leases, key.ID(), err)
			pause.For(ctx, askEvery-time.Since(began))
		}
	}()
	return c
}

func newClock(reservedHosts []string, stalls *stalls) *clock {
	now := moment{wall: time.Now()}
	return &clock{reservedHosts: reservedHosts, stalls: stalls, present: now, contact: now, leaseKeys: leaseKeys{}, holders: map[string]holder{}}
}

func (c *clock) now() moment {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nowLocked()
}

func (c *clock) nowLocked() moment { return moment{time.Now(), c.present.served, c.present.ready} }

// advance counts the time since its last call. While the store cannot show the Leases, an apiserver is taken to serve.
func (c *clock) advance(apiservers presence) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	passed, stalled := now.Sub(c.present.wall), c.stalls.since(c.present.wall)
	c.present.wall = now
	if apiservers != absent || now.Before(c.servesUntil) || now.Sub(c.readAt)-c.stalls.since(c.readAt) > readingLasts {
		c.present.served += passed + c.unseen
		c.countedUntil, c.unseen = now, 0
	} else {
		c.unseen += stalled
	}
	if now.Sub(c.answeredAt) >= readingLasts {
		passed = 0
	}
	switch apiservers {
	case inTouch:
		c.present.ready += passed
		c.contact, c.unshown = c.present, 0
	case serving:
		c.unshown += passed
	case absent:
	}
}

func (c *clock) noteStart() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.startedAt = time.Now()
}

func (c *clock) noteContact() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.contact = c.present
}

// learn takes the result of a read that began at the given time.
func (c *clock) learn(began time.Time, leases map[string]store.Copy, key encryption.ID, err error) {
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
			c.holders[name] = holder{identity: identity, renewedAt: renewedAt, seenAt: time.Now()}
			continue
		}
		c.live = true
		c.leaseKeys.learn(name, key, stored.Value != nil)
		if identity == "" || !slices.Contains(c.reservedHosts, host) {
			c.noteWrite(name, holder{identity: identity, renewedAt: renewedAt, seenAt: time.Now()})
		}
	}
	c.revisions = revisions
	if c.live {
		c.readAt = time.Now()
	}
	if c.live && c.stalls.since(began) == 0 && time.Now().After(c.servesUntil) {
		c.unseen = 0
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
func (c *clock) noteWrite(lease string, h holder) {
	last := c.holders[lease]
	if h.identity != "" {
		c.renewed, c.unshown = c.nowLocked(), 0
		h.fresh = h.succeeds(last, c.startedAt) && c.stalls.since(last.seenAt) < renewalPeriod // a longer stall may hide its first write
		c.holders[lease] = h
	} else {
		c.holders[lease] = holder{identity: last.identity, seenAt: h.seenAt}
	}
	if h.fresh {
		return
	}
	if last.fresh {
		c.present.served += min(h.seenAt.Sub(last.seenAt), h.seenAt.Sub(c.countedUntil), renewalGap)
	}
	c.servesUntil = h.seenAt.Add(renewalGap)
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
		if time.Since(c.contact.wall) >= eventsStopAfter {
			return errCutOff
		}
		return c.lapseLocked(c.present.served + c.unseen - passed.served)
	}
	if c.unshown >= findingsLast {
		return errMoved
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
