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
	// An apiserver renews a Lease of its own every 10 s. A longer gap counts only as this much work, since it may have been frozen.
	longestRenewalGap = 15 * time.Second
	// Less work than this may be no more than two apiservers that thaw together, and share a host's Lease.
	leastWork = 5 * time.Second
	// Events stop this long after the last contact. It is longer than checkEvery, and keeps the manual's 30 s.
	eventsStopAfter = 27 * time.Second
	// Renewals stop after this much work, since an apiserver that is only overloaded looks the same as one beyond a cut.
	renewalsStopAfter = 10 * time.Minute
	// A Lease that states a renewal this recent is no old copy.
	recentRenewal = time.Minute
)

var (
	errCutOff          = errors.New("no apiserver answers the gateway, yet the store shows that one runs, and its settings may have changed: check --apiservers, --reserved-apiserver-hosts and the network")
	errMayBeCutOff     = errors.New("no apiserver answers the gateway, and the store does not show the apiservers' own Leases, so one may run with other settings")
	errLeasesEncrypted = errors.New("no apiserver answers the gateway, and the store shows that one now encrypts Leases in a way that the gateway cannot read")
)

// A cutoff ends the findings of a gateway that has lost its apiservers, if any apiserver goes on serving others.
//
// Findings outlast silence because a silent apiserver applies its settings to nobody. That is false of one that is silent only to this gateway.
// The store shows such an apiserver by the renewals of its own Lease. It does not show whether the gateway was given that apiserver,
// or whether that has reloaded a file, so every apiserver counts. See journal/bugs/a-cut-off-gateway-writes-by-old-settings.md.
// The exception is one that the operator has reserved for the control plane, since no node's write would ever have met its settings.
type cutoff struct {
	reservedHosts []string
	leaseKeys     leaseKeys

	mu        sync.Mutex
	contactAt time.Time        // when an apiserver was last ready, or a check concluded
	unheard   unheardWork      // since then
	revisions map[string]int64 // of the Leases at the last read, or nil before the first
	live      bool             // the store's Leases have been seen in use, so the apiservers keep them here
	readAt    time.Time        // of the last read that could have shown a renewal
}

// unheardWork is what the apiservers' Leases have shown since the last contact.
type unheardWork struct {
	wroteAt      map[leaseHolder]time.Time
	total        time.Duration // for which at least one apiserver ran
	countedUntil time.Time
	encrypted    bool
}

// A leaseHolder is one process of an apiserver. If its Lease is encrypted, it is all the processes that use that Lease.
type leaseHolder struct{ lease, identity string }

func followCutoff(ctx context.Context, o Options) *cutoff {
	c := &cutoff{reservedHosts: o.ReservedHosts, contactAt: time.Now()}
	go func() {
		for ctx.Err() == nil {
			began := time.Now()
			key, _ := o.Keys.Key(Leases.WithGroup()) // an error has renewals forwarded anyway
			reading, cancel := context.WithTimeout(ctx, downAfter)
			leases, err := o.Store.APIServerLeases(reading)
			cancel()
			if err == nil {
				c.learn(leases, key.ID())
			}
			pause.For(ctx, askEvery-time.Since(began))
		}
	}()
	return c
}

// noteContact takes a time at which the gateway was in touch with an apiserver.
func (c *cutoff) noteContact(at time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if at.After(c.contactAt) {
		c.contactAt, c.unheard = at, unheardWork{}
	}
}

func (c *cutoff) learn(leases map[string]store.Copy, key encryption.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	revisions := make(map[string]int64, len(leases))
	for name, stored := range leases {
		revisions[name] = stored.Revision
		if stored.Revision == c.revisions[name] {
			continue
		}
		identity, host, renewedAt := readLease(stored.Value)
		if c.revisions == nil {
			c.live = time.Since(renewedAt) < recentRenewal || c.live
			continue
		}
		c.live = true
		c.leaseKeys.learn(name, key, stored.Value != nil)
		if identity != "" && slices.Contains(c.reservedHosts, host) { // if it is encrypted, the settings have changed in a way that binds the gateway too
			continue
		}
		if c.readAt.After(c.contactAt) { // or else the write may have come before the contact
			c.unheard.addWrite(leaseHolder{name, identity})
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

// addWrite counts the time since the same process last wrote. So one that dies as it starts has done no work.
func (w *unheardWork) addWrite(holder leaseHolder) {
	now := time.Now()
	last, known := w.wroteAt[holder]
	if known {
		w.total += min(now.Sub(last), now.Sub(w.countedUntil), longestRenewalGap)
		w.countedUntil = now
	}
	if w.wroteAt == nil {
		w.wroteAt = map[leaseHolder]time.Time{}
	}
	w.wroteAt[holder], w.encrypted = now, w.encrypted || holder.identity == ""
	w.wroteAt[leaseHolder{lease: holder.lease}] = now // in case its next write is encrypted
}

// fault says why the findings no longer count for a resource. While the store cannot show the Leases, an apiserver is taken to run.
func (c *cutoff) fault(resource Resource) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	away := time.Since(c.contactAt)
	unseen := min(away, time.Since(c.readAt))
	allowed := leastWork
	if resource == Leases {
		allowed = renewalsStopAfter
	}
	switch {
	case away < eventsStopAfter:
		return nil
	case resource == Leases && c.unheard.encrypted && c.unheard.total >= leastWork:
		return errLeasesEncrypted
	case c.unheard.total >= allowed:
		return errCutOff
	case unseen >= allowed:
		return errMayBeCutOff
	default:
		return nil
	}
}
