package gateway

import (
	"context"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"example.com/keyspace.git/internal/gateway/balance"
	"example.com/keyspace.git/internal/gateway/store"
)

// An isolatedWatch is what a balancer keeps while the gateway has no apiserver.
type isolatedWatch struct {
	balance.Isolation
	revision int64 // at which the gateways' Leases were last read, or 0
}

// leaveIfIsolated sends callers to the other gateways, and asks load balancers for no more, while only those have an apiserver.
func (b *balancer) leaveIfIsolated(ctx context.Context) {
	isolated := false
	if b.deaf && !b.apiservers.Ready() && b.handler.direct.Renews() {
		isolated = b.isolation.Round(time.Now(), b.othersWrote(ctx))
	} else {
		b.isolation = isolatedWatch{}
	}
	was := b.handler.isolated.Swap(isolated)
	if !isolated {
		return
	}
	if !was {
		b.options.Log.Error("other gateways have an apiserver and this one has none, so it sends its callers to them")
	}
	// A caller that comes straight back has no other gateway, and is left alone for this long.
	const settleTime, roundsToEmpty = 10 * time.Second, 8
	peers := b.front.Movable()
	quota := 1 + len(peers)/roundsToEmpty
	for _, peer := range peers {
		if quota > 0 && time.Since(peer.Since) > settleTime {
			quota--
			peer.SendAway()
			b.handler.metrics.sentAway.Inc()
		}
	}
}

// othersWrote reports whether another gateway's Lease has changed since the last call.
func (b *balancer) othersWrote(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	since := b.isolation.revision
	changes, err := b.handler.direct.LeaseChanges(ctx, metav1.NamespacePublic, balance.LeasePrefix, since)
	if err != nil {
		return false
	}
	b.isolation.revision = changes.Revision
	return since > 0 && hasOthersWrite(changes, since, b.roster.LeaseName())
}

// hasOthersWrite leaves the gateway's own Lease out, since an overloaded apiserver may store that and answer too late.
func hasOthersWrite(changes store.Changes, since int64, ownLease string) bool {
	for suffix, lease := range changes.Written {
		if lease.Revision > since && balance.LeasePrefix+suffix != ownLease {
			return true
		}
	}
	return false
}
