package gateway

import "time"

// leaveIfStranded has callers connect again while the gateway can renew no Lease, so that the load balancer gives them one that can.
// Overloaded apiservers may fail their checks and still renew. Then nobody is moved, since they would also have to open every watch again.
func (b *balancer) leaveIfStranded() {
	served := b.handler.renewed.Swap(false) || b.apiservers.Ready() || b.handler.direct.Renews()
	if !b.stranding.Round(time.Now(), served) {
		return
	}
	peers := b.front.Movable()
	b.options.Log.Error("the gateway has no apiserver and can renew no Lease, so it asks its callers to connect again", "connections", len(peers))
	for _, peer := range peers {
		peer.SendAway()
		b.handler.metrics.sentAway.Inc()
	}
}
